# An upload timed out while it was being acknowledged

Found by an independent model tester of the clients.
200 MB over 10 Mbit/s ended with exit code 6 after 162 MB.

**Cause.** An append's timeout runs from its submission, and an upload submitted up to 256 MiB at once.

**Fix.** `SegmentOutputStream` and `segment append` keep a window of appends, which grows only while they are acknowledged within a quarter of the timeout.

**Failed attempt.** Restarting the timeout at each acknowledgement let requests outlast it, which failed `EveryCallGetsAResult` in 7 of 4,000 cluster seeds. The first window also waited on the threads of the client, where an independent model tester saw writes fail; there it now paces nothing. It did not count appends during their linger time either, so another tester's upload over 640 kbit/s still timed out.

**Cost.** An upload starts with 4 MiB in flight, and needs several round trips to reach its full rate. It blocks earlier in an outage. A link that suddenly slows by more than half can still cause a timeout.

**Test.** `UploadWindowTest`, `ConcurrentUseTest.uploadWindowCountsAppendsThatStillLinger`, and `CongestionTest.streamWaitsForAcknowledgementsInsteadOfFillingTheBuffer`.
