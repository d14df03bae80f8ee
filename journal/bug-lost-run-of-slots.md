# A run of lost slots passed for the end of a log or journal

**Found by** a model's review of the takeover, and reproduced by an independent model tester.

**Symptom.** With 26 lost log slots and 4 later ones, the takeover reused the offsets, the collector deleted the 4, and `fsck` exited with 0.

**Cause.** A takeover read 16 slots above the end, but marked 32. Neither the collector nor `fsck` read a slot above an end.

**Fix.** A takeover reads all 32. The collector reads each marked slot above a seal, and quarantines one that proves a loss (`SlotInspector`). The check is at
the deletion, so it also covers the audit's marks and those of older versions. `fsck` reports the loss before and after a takeover (`TailCheck`), and `repair` seals the segments.

**Still open.** A takeover misses an unreported run of more than 32 log or 8 journal slots if no distant probe hits a survivor, and reuses offsets until the repair.
Detecting every run needs a listing, which a takeover must not make, or 544 GETs for each log copy and 4,096 for the journal: over a million for 256 containers. Neither was built.

**Cost.** 16 more GETs for each log copy in a takeover, in the same round, and 31 in the background. Four or more listings for each container in `fsck`.

**Failed attempt.** The first version made container seed 537 exceed the simulator's event limit. There, 200 contenders wait for an outage and then claim an epoch
each, and `fsck` made two table lookups for each of their marks. It now makes none for a slot, which cut a check from 240,000 events to 50,000.

It also took a 403 for the next epoch record as damage, and then deleted the proofs; an independent model tester saw that in the code. Those slots now stay marked.

**Tests.** `LostTailTest`, with an expected failure for the open part; `model/lost_run.pml`; the mutant `collect-loss-proof`.
