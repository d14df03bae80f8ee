# The audit deleted the seals that a replaced epoch record omitted

**Found by** a model's review, and reproduced in a model and a simulated test.

**Symptom.** With three log buckets, an epoch record was lost and a paused contender created it again. The audit deleted the seals that fenced
the previous owner, which could then store three copies and acknowledge.

**Cause.** Two contenders can end such a log at different slots, and the audit kept only the seals that the stored record named.

**Fix.** Unless journal slot 1 confirms the record's attempt id, the audit keeps every seal of that log.

**Cost.** A slow contender's seals remain if the next epoch's claimant never served. The audit reads two more objects for an epoch with log orphans.

**Tests.** `LogLossTest.auditKeepsTheSealsThatAReplacedEpochRecordOmits`, `model/bucket_loss.pml`, and the mutant `audit-trusts-replaced-record`.
