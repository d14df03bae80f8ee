# A call that had applied was reported as refused

**Found by** a model's review, after which the documents and checks were narrowed to fit. An independent model tester reproduced it.

**Symptom.** A create or a seal applied, its reply was lost, and another client used and deleted the segment. The retry failed with
`RequestRefusedException`.

**Cause.** The client took `SEGMENT_EXISTS`, `SEGMENT_NOT_FOUND` and `INVALID_ARGUMENT` as a verdict on all earlier attempts.

**Fix.** `UnaryOperation` and `WriterOpener` apply an error only to its own attempt. The verifier's exemptions in `Call.mayHaveEffect` and
`CreatesApplyAtMostOnce` are removed.

**Cost.** After a lost reply, some true refusals become `OutcomeUnknownException`, whose cause is the refusal.

**Tests.** The `...WithLostReplyIsUnknown...` cases of `RetrySafetyTest`; `CheckReportTest.detectsRefusedCreateThatApplied` and
`detectsRefusedSealThatApplied`.
