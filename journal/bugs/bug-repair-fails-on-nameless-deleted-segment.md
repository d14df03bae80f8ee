# `repair` failed on a deleted segment without a row, and its container never opened

- **Found by** an independent model tester, in a random workload with a lost chunk bucket.
- **Symptom.** Every `repair` ended the history and then exited with `No value present`.
- **Cause.** A segment in its grace period can have lost ranges, whose report needs its name. With its rows lost, only the logged deletion had the name, and the replay ignored it.
- **Fix.** The replay takes that name. Every other segment that keeps bytes gets a substitute, as live ones did.
- **Test.** `RecoverableBytesRepairTest.lostRangeOfADeletedSegmentWithoutARowHasTheNameFromItsDeletion`.
- **Cost.** None.
