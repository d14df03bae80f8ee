# Bugs found by review and fuzzing

All of `core` was read against its safety argument after its own tests passed. Each suspicion became a test
that failed before the fix.

| Symptom | Cause | Fix |
|---|---|---|
| Age retention deleted an append 2 minutes old under a 5-minute policy | The commit clock ignores a store clock that steps back, but its reference point was the store's time at the takeover. A takeover during the skew froze commit times, and correcting the clock aged the appends | The reference point is at least the container's last commit time |
| After a clean handoff, the takeover succeeded although the last log chunk or journal record was lost | Only a later record proves a slot committed, and a seal proved nothing | The owner's seal states that all earlier slots are committed |
| A segment name stayed in the bucket forever | Epoch records embed table descriptors, whose bounds were whole row keys | Bounds in the names table are widened to the ends of that table |
| A fenced owner reported `DATA_CORRUPTED` for an intact store | Checkpoints, merges and publications did not probe for a later epoch after a 404. The simulation found this independently | They probe first |
| An owner kept running, with silent tails, after compaction had found it fenced | The maintenance loop treated fencing as a retryable refusal | It stops the epoch |
| A handoff's prefetch failed with "table chunk is missing" | The cache warm-up raced the live owner's merge and collection | A warm-up never fails |

The first fix leaves a bounded error: the time between the last commit and the takeover cannot be measured while the clocks
disagree. Trusting the later clock would remove it, but commit times never decrease, so one node whose clock is years ahead
would then stop retention in that container for years.

## Options for names in epoch records

| Option | Why not |
|---|---|
| Keep the first snapshot in a separate, deletable object | One more serial PUT in every takeover |
| Omit the bounds, and read them from the chunks' indexes | One more round trip, and the journal would depend on the tables |
| Key names by hash | Listing needs the order of names |
| **Widen the bounds** | Chosen. All names of a level must be in one chunk, which a merge builds in memory |

## Fuzzing

Four inputs with a valid checksum, all table blocks, threw an exception other than `CorruptObjectException`. In a query
that would stop the whole container. Random damage cannot reach them; only a defective writer can.

| Input | Exception |
|---|---|
| A restart point at the end of the rows | `NoSuchElementException` |
| A short key in the pending marks table | `IndexOutOfBoundsException` |
| A short key in a seek by time | `IndexOutOfBoundsException` |
| An extent row that is not a valid chunk location | `IllegalArgumentException`, at its first use |

After these fixes, 9,845,553 inputs in 241 s found nothing. The log decoder was then rewritten, and 851,191 more
inputs in 46 s, starting from that corpus, also found nothing.

A row with a valid checksum and invalid fields is reported under `c<container>/*/table/*` with its row key, because merged
rows do not carry their chunk.

## Open: classifying keys during a large deletion

The test that deletes 100,000 one-byte chunks first ran `fsck` halfway through, and did not finish in five minutes. Without
that step its class takes 14 s. The likely cause, not profiled: `findExtent` crosses all tombstones within 2^31 bytes, so
classifying each marked chunk is quadratic. That range holds 34 full chunks, so only very small chunks are affected.
[operator-tools.md](../decisions/operator-tools.md) has the fix.

## What found nothing

The tests derived from other systems' reports found no wrong answer. Nor did the damage matrix, apart from two errors in
the test itself: it assumed a second pack to swap with, and it forbade replacing a lost seal with a new one.

## Review of the changes since eb8712b

The review covered duplicate offsets, sliced publications, the commit clock, the stored retention pause, send budgets, the HTTP
transport, the controller, handoffs and name versions. It found no loss, wrong answer, leak or hang that they introduce, but it missed
one that the [independent check](../experiments/independent-check.md) then found. Commit 6b294a6 left the optional `expected_version` out of a create's
first attempt, so that attempt was unchecked. The review followed the node's rule, and assumed that an unset version arrives as 0.

### Seeds that CI does not run

| Commit | First seed | Seeds | Takeovers | Failures |
|---|---:|---:|---:|---:|
| f3bcb2c | 100,001 | 5,500 | 236,150 | 2 |
| 20ef888 | 110,001 | 9,750 | 423,845 | 0 |
| 36b0886 | 130,001 | 7,750 | 337,798 | 0 |
| 75f6da7 | 150,001 | 12,500 | 550,464 | 0 |
| 3c22bb5 | 200,001 | 15,500 | 671,379 | 0 |

The next two sections explain both failures. On 3c22bb5, a pause at each of the 2,967 store calls of seed 100,001 also passed.

### A stalled simulation

Seed 1218 of b027f78 and seed 104,896 of f3bcb2c never finished answering requests. The first guess, a read that keeps its budget,
was wrong: no request was unanswered and no task was blocked. A writer's row had expired while its owner cached it. Since 495433f
the cache holds no offsets, so a retry got `SEQUENCE_TOO_OLD`, and the simulated writer repeated it forever. That answer is true, and
the Java client takes it as success with an unknown offset. The simulated writer now does too, and `OnlyIdleWritersExpire` requires
such an append to be idle and truncated. That check fails at seed 1 if `DuplicateLookup` skips the log, the tables or a row's first offset.

### A requested collection that ended early

In seed 105,490 of f3bcb2c, a marked segment chunk outlived a requested collection and audit. This bug is older than the changes.
`collectAll` ended eight batches after it had deleted as many keys as were marked at its start. Each batch also makes table chunks
garbage, and those counted: of 151 rows, about 50 remained. Background collection would have deleted them. It now ends when the marks
that existed at its start are gone, in the journal and then in the tables. `requestedCollectionDeletesABacklogOfManyBatches` failed before the fix.

### Upgrade and rollback

Commits eb8712b and 20ef888 each ran 100 seeds, and copied their stores at sampled deletions: 338 and 300 copies. Both commits then
ran `fsck`, a takeover, reads, lookups by time, a checkpoint, compaction, collection and an audit on every copy. All segments and bytes
agreed, and no final `fsck` had a finding. One lookup by time differed before the checkpoint, by an earlier offset on the newer
commit, which skips nothing; its cause was not traced. A first run, whose clock started before the copies' commit times, had 48
differing series of lookups.

### Tests that fail without their fixes

| Removed | Failing tests |
|---|---:|
| Retries of the bucket checks | 1 |
| Refusal of an unreadable bucket setting | 1 |
| The versioning check | 5 |
| The check of `NewerNoncurrentVersions` | 1 |
| The check of archive tiers | 1 |
| The exit code after a failed write to standard output | 1 |

### Left as it is

Both were found by reading, and not reproduced.

- The stored retention pause is ordered by its update count. After a rollback to a build that does not store it, a loss of
  ZooKeeper's data restarts that count. A pause made then loses to an earlier, stored resumption at the next upgrade. Letting every
  pause win would let a member's outdated view undo a resumption.
- If all nodes fail and only nodes with other ids start, the election waits for the controller's session to expire, about 6 s.
