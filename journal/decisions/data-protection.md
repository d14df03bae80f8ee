# Holds, undo and erasure

**Problem.** In an operator's trial, a mistaken `--max-age` emptied segments in 20 s with no way back, nothing could preserve a segment, a deleted name survived
`compact` and `collect` in a table chunk, and `gc status` showed zero while deleted bytes were stored. Nothing below was built twice, so the rejected options have reasons and no figures.

## Holds

| Option | Verdict |
|---|---|
| A pin, as the design of backups proposed | Pins keep chunks from the collector. The segment would still be truncated and lose its rows |
| A flag in each segment row | Setting it for a prefix is not atomic, and omits future segments |
| One record for the cluster, like the retention pause | Every client deletion would need a GET or a lease, and backups and repairs would have to learn a new object |
| **A log operation and a table in each container** | The state machine orders it against every removal. Backups, restores and repairs carry it as rows |

The price is that a prefix is set container by container. The client succeeds only after all have committed, and the listing compares them.

- The rules are one cached row that only removals and creations load. Loading them with the counters would have let a damaged block of rules stop all appends.
- A rule's row key is a number. A name, or its hash, could become a chunk's bound, and bounds go into permanent epoch records.
- A request that changes nothing is logged too. Otherwise a delayed copy of an earlier release still has the current version, and ends a hold that was just confirmed (`UNSAFE_UNCHANGED_RULE_KEEPS_VERSION`).
- A held segment whose limit has passed stays in the retention queue, and costs a cached lookup every 5 s. Rescheduling would have needed a second queue for the release.
- Expiry of empty segments is a sweep of 4,000 rows a pass, only in containers that have such a rule. A queue would have needed a backfill whenever a rule is set.

## Undo

| Option | Verdict |
|---|---|
| Pin a version at each removal | A pin keeps everything that compaction replaces meanwhile: a day of ingest, for one deleted byte |
| Undelete in place | Needs no copy, but breaks the guarantee that deletions and truncations are final, on which readers, repair and the verifier rely |
| **Delay marking, and copy into a new segment** | The segment row gets a second, lower start offset. No extent or pack row changes |

- **The end of a period is a log operation.** The first plan let the marker compare times and read the holds from the tables. Those lag the log by a checkpoint, so it could
  have purged a segment after its hold was acknowledged (`MUTANT_GRACE_END_IGNORES_HOLD`).
- **A shortened limit starts its period at the first truncation**, not at the change. Under a pause or a hold of over a day, the period would otherwise have ended before anything was removed.
- A removal has the commit time of its log chunk, so the suspect intervals and clock checks of retention apply unchanged.
- A consumer that truncates every second would grow its row without bound. Removals in the same sixteenth of a period are joined. Joining with the last entry whenever the list is full would never let that entry expire.
- Compaction must move recoverable bytes. Otherwise one deleted segment keeps its packs for a day, and blocks every erasure in its container.
- The copy of a prefix of a segment cannot simply drop the later entries of the event time index: a later append deletes the entries that it supersedes. They are moved to the copy's end instead.

## Erasure

Tracking the objects that hold a segment fails for packs, whose rows forget a released extent, and for a retry, which no longer finds the segment's id. The scrub therefore knows no segment: it removes
every dead pack byte and every dead table row of the container. That makes it repeatable by any owner, and makes it cover segments that were deleted long ago. Its cost is that of the container, whatever is erased.

- Deleting the name is not enough: its tombstone has the name as its key. Each level descends, and the deepest is rewritten in place.
- The first version restarted at each renewal of the epoch. It was changed before it ran, since the simulation's epochs can be shorter than one rewrite. Progress now lasts as long as the request, and advances only after a merge is durable.
- The pins to wait for are listed after the rewrite (`UNSAFE_PINS_LISTED_BEFORE_REWRITE`). Waiting until there is no pin would never end beside `backup create --follow`.
- Under the pin of a repair or a promotion the scrub fails. Rewriting those objects would destroy what the pin exists to keep.
- A request that a fenced owner sends later can still create an object. No protocol on a store without leases excludes that, so the manual states it.

The audit line of an erasure has the id and no name. A name can identify a person, and logs are shipped to systems that no scrub reaches. A hash was rejected: the names of a fleet can be enumerated.

## Totals on the status page

Counters in the tables would need a read for each blind write of an extent, a backfill of every old store, and a rebuild in `repair`. Owners instead run the query of `segment usage` while the page is open,
and then pause for 20 times its duration. A cluster that nobody watches pays nothing.

## Measurements

Single runs of the commands against two nodes and 8 containers on emulated S3 Standard, on a few cores of a loaded machine. Each includes 2 to 3 s of JVM start.

| Command | Seconds |
|---|---|
| `segment append` of 1 GB, and `recover` of it | 11.1 and 24.5 |
| The same with reads that confirm no ownership | 9.4 and 14.9 |
| `recover --prefix` of 2,000 segments of 2 KB: 64 at a time, and 512 | 96.6 and 26.8 |
| `erase` of two segments of 1 GB; of 4,000 small ones in all containers | 5.1; 7.3 |
| `hold set --prefix`; `segment usage` of 2,000 segments; `gc status` | 3.3; 3.1; 2.8 |

**The unconfirmed reads were reverted.** Bytes at an offset never change, so the confirmation seemed needless. Seed 379 of the container simulation then failed `FencedEpochsHaveNoEffect`,
and such an owner could also return bytes whose erasure has begun. Recovery is thus about half as fast as an append; more or larger reads in flight are untried.
A small segment costs about a dozen serial commits and checkpoints. Erasure is not measured on a large container, where the audit's listing should dominate.

## What the tests found

`RepairSimulationTest` was run once with a grace period of 40 s. Its checker does not expect lost ranges below a start offset, so `RecoverableBytesRepairTest` covers those.
That run also showed that `repair adopt` failed with "is reserved" whenever it had to repeat its own attempt. It now continues; no test in the tree covers that.
