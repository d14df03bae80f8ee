# A run of lost slots passed for the end of a log or journal

**Found by** a model's review of the takeover, and reproduced by an independent model tester.

**Symptom.** With 26 lost log slots and 4 later ones, the takeover reused the offsets, the collector deleted the 4, and `fsck` exited with 0.

**Cause.** A takeover read 16 slots above the end, but marked 32. Neither the collector nor `fsck` read a slot above an end.

**Fix.** A takeover reads all 32. The collector reads each marked slot above a seal, and quarantines one that proves a loss (`SlotInspector`). The check is at
the deletion, so it also covers the audit's marks and those of older versions. `fsck` reports the loss before and after a takeover (`TailCheck`), and `repair` seals the segments.

**Second fix.** A takeover still missed an unreported run of more than 32 log or 8 journal slots. The owner now records its progress outside each sequence, at
least once within the distance that a contender probes. A contender thus finds either that record above the end, or every committed survivor.

- *Log.* The journal gets the committed offset after every 24 slots. A log of one copy commits at most 32 slots beyond it. Three log buckets do not wait, since they must append
  through an outage of the journal's bucket. A run there takes a loss in two buckets.
- *Journal.* A progress marker precedes every eighth record. One marker would vanish in a loss of everything from one period of time. So the owner repeats up to 8 earlier ones,
  one of which every contender with a lower end reads.

A lost tail without any survivor is now detected too, from 33 log or 10 journal slots on.

**Rejected.** Denser probes miss a survivor between two of them. The log cannot record the journal's progress, since an outdated journal leads to collected log slots.

**Third fix.** A run was still missed if the store also lost its progress records: the journal from the first such record on, or the markers.
[The witness](../decisions/witness.md) gives the exact ends of both sequences. The proof below holds only for a contender that asks nothing but the store.

**Proof that only a full scan closes that.** Suppose a contender reads fewer than all keys that the owner may have written. Let the owner write up to an unread one, and let the store
lose all else from some time on. Each response then equals that of a history in which the owner crashed at that time, and in which the contender must serve. So it must list, or
send 544 GETs for each log copy and 4,096 for the journal: over a million for 256 containers. `fsck` lists.

**Cost.** 16 more GETs for each log copy in a takeover, in the same round, and 31 in the background. Four or more listings for each container in `fsck`.
The second fix adds a journal record for every 24 commits. By calculation, at 10 commits a second that is 0.42 records a second, which alone renew an epoch
every 2.7 hours; at 50, every 32 minutes. It also adds 1 to 9 small PUTs, in one round, for every 8 records; and up to 9 GETs in a takeover.
With one log copy, appends stop after 32 commits instead of 512 while journal PUTs fail.

**Failed attempt.** The first version made container seed 537 exceed the simulator's event limit. There, 200 contenders wait for an outage and then claim an epoch
each, and `fsck` made two table lookups for each of their marks. It now makes none for a slot, which cut a check from 240,000 events to 50,000.

It also took a 403 for the next epoch record as damage, and then deleted the proofs; an independent model tester saw that in the code. Those slots now stay marked.

**Tests.** `LostTailTest`; `WitnessedTakeoverTest`; `JournalProgressTest`; `JournalLossTest`; `model/lost_run.pml` and `model/run_detection.pml`;
the mutants `collect-loss-proof`, `log-ignores-recorded-offset` and `skip-progress-markers`.
