# A takeover reported a log chunk as lost while its bucket was down

**Found by** the container simulation (`DamageIsContained`, 1 of 2,000 seeds). A slot had two copies. One bucket had lost its copy, and
the other was down. The container became `DAMAGED`, and reads failed with `DATA_CORRUPTED`, which invites a repair that loses data.

**Cause.** A takeover waits if the missing key is in an unreachable bucket. For the latest epoch's own slots the error always named the
first copy. Only inherited slots named the unreachable one.

**Fix.** Both use `LogQuorum.selectMissingCopy`.

**Cost.** The loss of all copies of a slot is reported only once each log bucket answers or is retired.

**Test.** `LogCopyDamageTest.takeoverWaitsForTheUnreachableBucketOfTheOnlyCopy`.
