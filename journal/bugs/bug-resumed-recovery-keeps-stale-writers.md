# A continued recovery kept the writers and attributes of its first run

- **Found by** an independent model tester.
- **How it showed.** The copy had an append that its writer's state lacked, so the resend was stored twice.
- **Cause.** The second run copied later bytes of the source, but an import changed no writer that existed, and deleted no attribute.
- **Fix.** An exclusive import replaces its writers. A continued run deletes the attributes that the source no longer has, by key, so that a delayed request cannot remove a current one.
- **Test.** `SegmentImportTest.continuedImportReplacesTheWritersOfItsFirstRun`, `ProtectionEndToEndTest`.
- **Cost.** A continued run lists the attributes of the copy, and those of the source a second time if there are any. A writer that the source has removed between the runs stays until it expires.
