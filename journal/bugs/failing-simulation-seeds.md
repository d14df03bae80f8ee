# Failing seeds of the container simulation

A search of about 15,000 seeds with one and three log buckets, and 497,000 takeovers, had eight failures. No invariant of acknowledged data failed.
Every change of the core shifts the seeds, so none is a lasting test. The second and the last two causes are fixed, and the others are open.

| Failure | Count | Analysis |
|---|---:|---|
| The event limit | 3 | In the traced run, background work filled the small journal every 2 s, and the owner renewed its epoch for 200 s. It was no livelock: it passed with 7.6 million events. Over half were quarantine lookups of `fsck` for unreferenced keys. `KeyClassifier` now skips them if the quarantine is empty, which cut the mean events by 8%. One seed reached the limit afterwards |
| `fsck` finds content in journal slot 1, which the next record names as a seal | 2 | A fault of the injector. It had removed the whole epoch, a delayed PUT re-created the record, and a contender sealed slot 1. `LostObjects` then restored the slot over that seal. It now restores only absent objects, and both seeds pass |
| An audit is unanswered after 10 minutes | 1 | The owner renewed its epoch every 5 to 20 s, up to epoch 154. The cause is unknown |
| A corrupt log chunk is reported as missing | 1 | [Fixed](bug-corrupt-log-chunk-reported-missing.md) |
| A leaked table chunk in the final check | 1 | A zombie's PUT executed between the check that ends the wait for background collection and the final check. The test gave the audit no time for it. A first change repeated the wait for any new leak of a fenced epoch. A review found it looser, since each repetition restarted the timeout. The wait now ends only with a check during which no fenced epoch got a PUT, within the one original timeout, and the final check has no exception |

A later search of 4,750 seeds had two failures, and neither the event limit nor the unanswered audit recurred.

| Failure | Analysis |
|---|---|
| "Its GETs fail while its bucket answers others" | [Fixed](bug-prefix-outage-taken-for-damage.md) |
| A takeover takes 3.1 s | Open. A small budget runs three takeovers without hints one after another, each with about 240 requests on 12 connections. With those settings forced, 10 of 200 seeds failed, and the median was 2.70 s. A takeover now frees its admission before its claim, which gives 6 of 200 and 2.64 s (`LifecycleTest.pendingClaimHoldsNoTakeoverAdmission`). Most other requests detect lost slots or records, so they stay. In a trial, not promoting the collector's slot reads removed the slowest runs, but only 2 of the 10 failures |

In one more seed, a container stayed `DAMAGED`, and rightly. The injector had removed a whole epoch, and the delayed PUT of a contender that had lost the claim then created
the record. Since the change in the first table, the simulated operator no longer replaced that record. It does so again, and still keeps a seal in slot 1. No invariant changed.

At 1acd9e17, 5,500 seeds with one log bucket had 151,666 takeovers, and 5,500 with three had 155,508. One seed of each failed. The second is not traced.

| Seed | Log buckets | Failure |
|---|---:|---|
| 1903182 | 1 | `fsck` reported journal slot 2 of an epoch as missing, because of an unreferenced table chunk of that epoch. It was right: a replay at that commit shows that the injector had removed `c0/E9/journal/O2`, the last record, after the owner had uploaded the chunk of its intent. The checker expected a report only if the next slot proves the loss. It now also accepts one for exactly the key that the injector removed, restores that record in its copy, and checks again. |
| 3904235 | 3 | An append got a retryable error for a corrupt epoch record 12.7 s after that fault, against a limit of 10 s |

At a4f16386, seed 567 reported a corrupt epoch record 12 s after its fault had ended. The container rechecks such a key while its next takeover waits for memory, but that
loop belonged to one attempt, and the new eviction of stalled takeovers replaces the attempt. The loop now belongs to the reported damage, and the seed passes with only that change.
No scenario test covers it.

At 0d8c32d0, seed 1013 of 3,000 had a fault-free takeover of 3.43 s. This is open. Traces of other seeds show that the wait for a lease holds no admission, but that the log's end is probed both before and after it,
with about 80 to 120 GETs each time, and that the last of three serial takeovers has nothing to overlap its wait with. The table has the slowest fault-free takeover of each of 150 seeds, with three containers,
three log buckets, a witness, 16 to 18 connections for each bucket and a takeover budget of 0.3 to 2 MB. Both changes lower the median, but neither removes the tail, so neither was kept. The outliers are not explained.

| Variant | p50, s | p90, s | Maximum, s | Over 3 s |
|---|---:|---:|---:|---:|
| Unchanged | 2.03 | 2.47 | 3.04 | 1 |
| Before the wait, read only slots that are proven committed | 1.73 | 2.31 | 3.33 | 2 |
| After the wait, read one slot unless the owner has written; this detects fewer losses | 1.87 | 2.28 | 3.95 | 1 |

At c89ac7a3, seed 212 threw in the check of a damaged log extent. The lookup of its copies assumed that only an inherited chunk can be damaged, but an epoch now reads its own
evicted chunks back too. Such a chunk is looked up in all buckets, and the seed passes with only that change. The five other failures of that run were not identified.

At e7916486, seeds 1547 and 1840 exceeded 3 s. Traces of their requests explain the outliers above: a member of the write set was down, and the new node waited about 2 s until its monitor called the bucket
unreachable, or was evicted as stalled meanwhile. The lease was a wrong guess. A contender now omits a member whose fence is 200 ms late, under the same condition as an unreachable one: the witness has the log's end.

A replay of c89ac7a3 identified those five failures. In seeds 388, 957, 1482 and 1930, a takeover of 3.2 to 3.8 s waited until a log bucket counted as unreachable, as above. In seed 609, a member of the write set
was lost for good, and the takeover [waited for it](../decisions/fence-leases-and-write-sets.md#a-lost-member-and-an-empty-zookeeper) without end.

At 71e84674, seeds 1 to 5,500 had 164,017 takeovers and no failure. About 3,600 further seeds on the commits after it had three:

| Seed | Failure | Cause |
|---|---|---|
| 100910 | `fsck` reported a missing journal record | It was right: the injector had removed that last record. The checker restores such a record in its copy, but not over the seal of a contender that had yet to claim. It now does |
| 101339 | A bucket was retired with live log chunks | The injector removed a whole epoch at the instant of the retirement, and the check then read the epoch before. It now reads a copy with the lost objects |
| 334 | An acknowledged append was lost | A real loss, caused by opening without a member of the write set. [Write sets are removed](../decisions/fence-leases-and-write-sets.md#write-sets-are-removed) |

The bound of 3 s had little margin, so the variant that reads only proven slots before the wait for a lease was tried again, now that its outliers had an explanation. The table has the slowest fault-free takeover
of each of 200 seeds with the forced settings above. The new variant also frees its admission while it waits for a member; the two changes were not measured separately.

| Variant | p50, s | p90, s | Maximum, s |
|---|---:|---:|---:|
| Before | 2.02 | 2.49 | 3.19 |
| After | 1.73 | 2.24 | 2.64 |

With these changes, write sets and a narrowed injector, 2,000 seeds with one log bucket had 58,740 takeovers, and 1,500 with three had 45,944. None failed.
Without write sets and with the original injector, seeds 1 to 1,000 pass with random layouts and with three log buckets, in 62,385 takeovers.

## The cluster simulation

At 3b4faa7b, seed 776 of 1,000 failed `StallsAreBounded` with a call of 11.4 s. A container had stalled for 6 s on a node whose log PUTs failed, and was failed over.
17 ms after it opened, it was moved back to that node, and stalled again. Placement avoids a suspect, so we infer that the simulated operator requested the move.
At 4fd9993c, seed 637 failed in the same way with 14 s, after a move back 3 ms later.

Both moves evidently had waited for the container to settle, and both calls opened a writer, which takes two attempts and did not fit in the 200 ms before the handoff.
A move that had waited then let the new owner serve for 1 s first, which only narrowed the race. The controller now marks a suspect, and a node that has returned from a store
failure, in the same write that takes its containers or readmits it, and a move checks that mark inside its compare-and-set. The wait is gone. Seeds 1 to 700 pass, and 250 more of `LOG_PUT_FAILURE`.

**Seed 1517 at 7681bf94** was a gap in `DamageIsContained`. The injector lost an epoch record, and a losing contender's PUT created it again. The takeover rightly reported that it replaces a lost record,
which the invariant accepted only in the wording "missing". It now accepts that report for a lost key, within the same limit on its age.

## Format 12

At 748fda27, 3,000 new seeds of the container simulation had 83,674 takeovers and no failure. At d5c75420, whose core is final, seeds 810001 to 815400 had 155,492 takeovers, and three failed `TakeoverIsBounded`:
812172, 812394 and 812778 had a fault-free takeover of 3.10, 3.04 and 3.28 s, with 232 to 284 requests. They resemble the serial takeovers above, but were not traced, and are open. No other seed failed.
