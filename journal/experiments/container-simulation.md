# What the container simulation found

The method is in [testing.md](../../docs/testing.md#container-simulation). No run lost an acknowledged byte or returned a wrong one. After the fixes below,
the unused seeds 2,001 to 4,000 passed at commit 96e0ee2, with 42,964 takeovers.

## Defects in the product

| Symptom | Seeds | Cause | Fix |
|---|---|---|---|
| A zombie stopped as failed, and its clients got `DATA_CORRUPTED` in place of a retryable error. | 4 of 100 | A publication or table merge read a table chunk that the successor had collected. Only queries probed the next epoch after a 404. | `EpochContext.runWithPinnedInputs` |
| The same, for a log chunk. | 7 of 500 | The first fix missed the checkpoint's reads of an inherited log. | The same |
| Collection never finished, and the journal's garbage list grew. | 5 of 100 (one examined) | With a batch size of 2, recording a batch created more garbage than the batch removed. The default size was not affected. | A batch takes at least 1,000 journal keys. |
| A request to collect returned success with nothing collected. | 2 of 1,500 (one traced) | It reached a zombie, which had no backlog and so made no write that would have found a seal. | Maintenance requests confirm ownership before they answer. |

## Defects in the test

- It treated the response to a retried creation as the segment's current state. A retry returns the original result, as a retried
  append does. Such a response is now checked for fencing and for order against deletions, but not for length.
- A handoff target never opened if its source was killed, so requests to it waited forever. It now opens after a timeout.
- It expected one requested audit to find a chunk that a zombie wrote after the listing. Those runs now close their zombies first.
  The runs that rely on background audits keep them.

## Mutants of the product

One-line changes, each run with seeds 1 to 100. The unchanged code failed none.

| Mutant | Failing seeds |
|---|---|
| The audit deletes permanent seals | 100 |
| Reads skip the ownership confirmation | 97 |
| Merges drop every tombstone | 92 |
| The audit ignores intents | 77 |
| A reader does not resolve again after a 404 | 24 |
| Age retention is 5 s early | 18 |
| Compaction publishes without checking its inputs | 8 |
| Marking is one byte ahead of the truncation | 3 |
| Appends skip the generation check | 1 |
| The audit marks chunks of a newer epoch | 0 |

The last mutant cannot lose data: a newer epoch exists only after the auditor's journal is sealed, so the mark never commits.
The two before it show that 100 seeds are too few to rely on.

## Independent review

A second engineer, who had written neither the product nor the test, reviewed the three corrections above.

| Correction | As strict as before? | Change |
|---|---|---|
| Retried creation | No. Every creation with a token lost its state check, not only retries. | `SegmentsAreCreatedOnce` |
| Handoff timeout | No. It also hid a prefetch or handoff that hangs on a running node. | They count as requests that must be answered. |
| Closing zombies | No. It hid a zombie that never stops. | Each zombie gets a query and must terminate by itself. |

Other gaps were closed too. Unanswered requests were counted only after `close`, which answers them all. A takeover followed
the faults at once, which hid blocked owners. Rejections were not checked for fencing. Retention was not checked on deleted
segments, and a replaced policy could explain any truncation. `fsck` shares `KeyClassifier` with the audit, so `StoreMonitor`
now checks permanent objects without it.

### Defects in the product

None lost data. The first three need deletions to fail or lag for seconds, which independent faults per request never caused.

| Symptom | Evidence | Cause | Fix |
|---|---|---|---|
| Epoch records grew without bound. | 10,258 bytes after 150 takeovers with all deletions refused; now below 4,096 | Ranges of different epochs never coalesce, and only a deletion removed one. | `GarbageSpill` moves marks into the tables. |
| A request to collect stopped the container. | 8 of 300 seeds | The collector's `ObjectStoreException` was treated as fatal to the epoch. | The request fails as `OVERLOADED`. |
| The garbage backlog grew while the collector was behind. | 1 of 3,300 seeds: about 1,900 marks for 500 objects | The audit saw marks in the journal but not in the tables, so each pass marked the backlog again. | It scans the garbage table first. That seed's samples now peak at 242 marks. |
| A handoff of a fenced instance logged a container failure. | 92 such log entries in one test run | The refusal was reported as a failure after termination. | It is ignored then. |

A wrong guess about the third: that spilled marks starved under the small batch size. Exempting them from it made the seed
pass, but the backlog still took 279 simulated seconds to drain, so that change was discarded.

### Defects in the new checks

- 3 of 300 seeds: an epoch that starts while the store's clock is behind also follows that clock when it next steps back. The
  documented exemption now lasts for the epoch. Dating commits by the later of the two clocks would remove the exemption, but
  then one node with a fast clock would suspend a container's retention and lookups by time for as long as the skew.
- A delayed append of a generation that its own writer had replaced was taken for evidence of expiry.
- 2 of 3,300 seeds: so was the refusal of a duplicate of an answered open. A row that expires while the writer's first append is
  in flight is rebuilt from that append, without its open token. The refusal names the current generation, so nothing is fenced.

The first version of the mutant `audit-own-seal` also marked the owner's record in flight, and was caught for that. It now
marks only seals.

### Review of the corrections to the new checks

A third engineer, who had written none of the three, reviewed them.

| Correction | As strict as before? | Change |
|---|---|---|
| The clock exemption lasts for the epoch | No. It excused early deletion, and any backward step disabled the check of a writer's open time for the whole run. | The [product is fixed](../decisions/commit-clock.md), and the exemption is removed. |
| A fenced append of a replaced generation is no expiry | Yes. It applies only after the writer began another open, whose result is checked. | None |
| A refused duplicate of an open is no expiry | No. It excused every loss of an open token: the mutant `append-drops-open-token` survived 400 seeds. | The open must be older than the idle timeout. The mutant now fails at seed 16. |

## Paths reached in two years of takeovers

Two years at 200 takeovers a day are 146,000 takeovers. This run had more, and violated no invariant:

    mvn -pl core -am test -Dtest=ContainerSimulationTest -Dsimulation.seedCount=3600

It took 31 CPU-minutes, or 6 minutes with 8 threads on a shared 32-core machine. Any change to `core` changes the counts.

| Path reached | Count |
|---|---:|
| Completed takeover | 162,360 |
| Owner sealed its epoch for a planned handoff | 23,135 |
| Owner renewed its epoch at the journal limit | 6,335 |
| Contender lost the claim | 90,403 |
| Live log inherited from several epochs | 5,980 |
| Further seal directly above the log seal | 3,611 |
| Further seal directly above the journal seal | 31,872 |
| Log chunk directly above the seal at the claim | 1,120 |
| Claim that marks a segment chunk's intent | 14,920 |
| Chunk created by a fenced epoch | 56,848 |
| Collected chunk created again | 13,481 |
| Collected slot sealed by a slow contender | 21,482 |
| Read of a collected pack, table or segment chunk | 103,063 |
| Delete request from a fenced owner | 29,991 |
| Claim with more than 128 garbage ranges | 381 |
| Append acknowledged again by a later epoch | 18,905 |
| Request ended with an unknown outcome | 40,024 |
| Request refused as overloaded | 98,331 |
| Writer fenced by a delayed unconditional open | 197 |
| Response that showed a writer's expiry | 2,705 |
| Retention seen paused by clock skew | 6,108 |
| Takeover on a node with another container | 81,544 |

## Mutants

In one run of `mutants/check`, these 19 mutants were all caught within 425 seeds.

| Mutant | Model | First invariant to fail |
|---|---|---|
| `ack-out-of-order` | fencing | `FencedEpochsHaveNoEffect` |
| `append-drops-open-token` | none | `OnlyIdleWritersExpire` |
| `audit-keeps-lowest-seal` | takeover | `FencedEpochsHaveNoEffect` |
| `audit-own-seal` | takeover | `ExactlyGarbageIsDeleted` |
| `audit-two-reads` | intents | `ExactlyGarbageIsDeleted` |
| `collect-from-memtable` | intents | `ExactlyGarbageIsDeleted` |
| `commit-time-steps-back` | none | `ReadsAreContiguous` in that run. From format 11 on, `mutants/check` requires `AcknowledgedAppendsAreDurable` to fail in `StoreClockSimulationTest` |
| `create-ignores-token` | none | `SegmentsAreCreatedOnce` |
| `delete-before-mark` | fencing | `ExactlyGarbageIsDeleted` |
| `delete-seal` | fencing | `AcknowledgedAppendsAreDurable` |
| `duplicate-confirmed-by-404` | takeover | `AcknowledgedAppendsAreDurable` |
| `expiry-ignores-node-clock` | none | `AcknowledgedAppendsAreDurable` |
| `journal-assumed-dense` | takeover | `FencedEpochsHaveNoEffect` |
| `prefetched-log-end` | takeover | `ExactlyGarbageIsDeleted` |
| `retention-uses-replaced-policy` | none | `AcknowledgedAppendsAreDurable` |
| `skip-journal-seal` | fencing | `FencedEpochsHaveNoEffect` |
| `skip-log-seal` | fencing | `AcknowledgedAppendsAreDurable` |
| `skip-suspect-interval` | none | `ReadsAreContiguous` |
| `writer-expires-before-truncation` | none | `OnlyIdleWritersExpire` |
