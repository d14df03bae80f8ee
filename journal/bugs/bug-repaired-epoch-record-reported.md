# A repaired epoch record was reported as damaged again

Found by an independent model tester of the operator's tools.
`cluster status` listed it after each audit, while `fsck` and `repair` found nothing.

**Cause.** The audit read the placeholder of the repair before it looked at the quarantine.

**Fix.** It looks at the quarantine first.

**Cost.** None.

**Test.** `RepairTest.auditDoesNotReportARepairedEpochRecord`.
