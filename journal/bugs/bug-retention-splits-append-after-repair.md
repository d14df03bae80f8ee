# Retention split an append after a repair

Found by an independent model tester of the operator's tools.
A size limit truncated a repaired segment in the middle of an append.

**Cause.** Retention truncates at the end of an extent, and a repair ended its copies and lost ranges at checksum blocks.

**Fix.** A copy ends only where its source does, and retention skips the ends of lost ranges.

**Cost.** A repair copies a large chunk whole, so it writes those one at a time.

**Test.** `RepairTest.retentionSplitsNoAppendAfterARepair`.
