# Safety review of stored format 3

An independent reading of the changes since e1a485d, for lost bytes, wrong or stale answers, deleted references, wrong expiry and leaks.

## Method

The code was read against the design's rules for placement, the log on three buckets, the handoff and damage. Each suspicion became a
test in simulated time, and each fault below failed a test before its fix. `RepairSimulationTest`, which had only ever used one bucket,
was then run with several (`-Depochstore.repair.buckets=3 -Depochstore.repair.logBuckets=3`), and found the last fault.

## Faults

All are fixed, all need several buckets, and `LogCopyDamageTest` covers them.

| Condition | Result | Cause |
|---|---|---|
| One of three log copies has a corrupt payload | `repair` declared the bytes lost | It read only the copy that gave the header |
| An epoch record is lost, and a fenced owner's copy lies beside two seals | After `repair`, unacknowledged bytes replaced acknowledged ones | It stopped at the first copy with content |
| The latest epoch record is lost among several format buckets | A contender without evidence created that record again | The probe for journal slot 1 lacked its bucket |
| One copy is corrupt, and the bucket of the other answers 403 | A checkpoint recorded damage and marked the intact copy | A refusal counted as an answer |
| A checkpoint collects slots during a read-only recovery | An uncommitted slot with one copy was included | Copies were counted only below the first hole |
| One copy is corrupt | `export` could fail although another was intact | It read one copy |
| One copy is corrupt | `fsck` and `repair` reported it at random | They verified the copy that answered first |

The common cause: a log header's key names *one* copy, and the tools took it for *the* chunk. The container simulation does not run
`repair` or `export`, and its `fsck` does not know the buckets.

Reading found no fault in the sealing and claim of a takeover, the handoff, the audit's classifier and cursors, retirement, reads confirmed
by a slot, hedged and abandoned requests, `ConsumableBuffer`, `PageCache`, pack pages, the retention queue and its backfill, or `RowTable`.

The simulation now writes packs with several pages: 20 in 100 seeds. A first attempt with up to 64 independent writers wrote none, since
the small random limits split their appends over many checkpoints. One batch to all segments does it. The new draw changes every seed's run;
seeds 1 to 100 and 2001 to 2200 pass.

## Changed checks

| Check | Judgement |
|---|---|
| `GarbageIsDeleted` | **Was looser:** an epoch whose seals were all deleted passed as a handoff. It now requires the seals that the next record names |
| `LossFaults` skipped each epoch with a journal seal | **Was wider than its reason,** a claim in flight, which `wasClaimSent` tests exactly. Removed |
| `LossFaults` skips an epoch whose successor's claim was sent | Sound: that contender cannot have the evidence of the loss |
| `RequestContext.damagedAtStart` | Accepts one more case, rightly: a refusal by a container that was `DAMAGED` at the request. But a fault of any age explained it, which [hid a bug](../bugs/bug-damage-error-outlasts-repair.md). Its age is now limited |
| `StoreMonitor` accepts a claim without seals | As strict: only from the previous owner, and any later content at the granted ends fails |
| One more permanent object in six tests | As strict: the counts stay exact, and the design makes journal slot 1 permanent |
| `AssignmentObserver` | Exempts only a restored, older entry whose target is the present owner. The next write is still compared |
| `BackpressureTest.fastCheckpointIsSplitIntoParallelChunks` | Narrower: it forces packs, since direct chunks are no longer split for speed. No safety property |
| `SimulatedObjectStore` with consumable content | It cannot compare released bytes, so it checks less for those uploads. Their checksums still cover a change |
| `ThreeYears` | Same limits over longer windows, so more sensitive to a trend. The hottest container now shows that years 4 to 6 are flat, not year 3 |
| `AuditTest` waits for each rotation step | Stricter: exactly 28 LISTs in place of at most 30, and a new case interrupts a step |
| `ReadFaults` let an error name only a log copy that was never written | **Was looser.** Removed: the message must list a written copy, so reads now list all copies |
| `QueryLimiterTest`, `StalledReaderTest` | The budgets changed; both still test the exact boundary |
| `CommitScheduleTest`, wrong 404s for epoch records, `MemoryIsReleased`, `ExactlyGarbageIsDeleted`, `RequestsCompleteInBoundedTime`, `hasDamagedContainer` | Stricter |

## Open

With three format and three log buckets, `losesOnlyWhatTheDamagedObjectHeld` passes seeds 0, 1 and 4, and **fails seeds 2 and 3**. After the loss of a
table chunk, a deleted segment returns: empty, sealed and reported as uncertain. The checker calls that excess, since the lost chunk had no row of it. No live
chunk had one, so the likely source is an uncollected obsolete table, whose rows `TableSalvage` uses throughout a lost key range. A first guess, that the
checker's pack key lacked its bucket, changed nothing. Those two seeds stop there, so their later objects are untested.

From reading only:

- When a damaged extent is truncated, only the log copy that it names is marked. The audit finds the others, within its rotation.
- `repair`, `export` and the retirement check consider only that named copy of a damaged extent.
- With a lost epoch record *and* a log bucket down, `repair` can see one seal and one fenced copy, and then took the copy. It now stops until that bucket answers.
- After a lost epoch record, `repair` keeps the previous epoch's seals, but not its journal slot 1.

## Not covered

Races between real threads, the HTTP client beyond `RequestWriter`, `SplitDeletion`, table merges, tails and catch-up, the resumption of
`fsck`, the controller and its deleted tests, and the Spin models. The fixes were tested in simulated time. Only `GarbageIsDeleted`
ran on real processes, in `verify zombie`, without a violation.
