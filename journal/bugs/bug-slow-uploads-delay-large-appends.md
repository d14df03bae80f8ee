# Slow uploads delay the large appends of other clients

- **Found as** a regression of the fix of [transfers that evicted each other](bug-slow-transfers-evict-each-other.md).
- **Symptom.** While 14 appends of 16 MiB each arrive at 256 KiB/s, another one on a fast link waits for 65 s, against the bound of 30 s for a call. On a real node, ten such uploads delayed appends of 1 MiB by 64 s.
- **Cause.** A request reserves its whole size in the budget `requests`, and keeps it while its rate would complete it within 2 minutes. Later requests wait for that memory. Small ones use the reserve.
- **Fix.** A reservation must leave over half its size free. Nine uploads of 16 MiB then run at once instead of ten, and a request of up to 8 MiB passes them on both transports. On the frame transport, a request that does not fit is read
  for up to 300 ms more without a reservation. If 512 KiB arrive, it may use the rest.
- **Rejected.** Evicting the slow uploads, the earlier rule, failed 33 of 60. Taking a reservation back frees nothing after the first eighth, since the buffer has then grown to its full size.
- **Second fix.** A gRPC request above 8 MiB still waited, because its speed was not measured, and smaller slow uploads could fill the rest. A slow reservation now leaves 17 MiB, the largest message,
  and gRPC measures the speed within its initial window, which needs no further memory. Beside nine slow uploads of 16 MiB, another slow one now passes only up to 4 to 7 MiB.
- **Also rejected.** Leaving 17 MiB and half the size admits eight uploads instead of nine, and 25 on a saturated link then missed the bound of `largeRequestsOnASaturatedLinkWaitForMemory`.
- **Open.** Uploads that turn slow after their speed test can take those 17 MiB. Only their eviction would free them, which the first rule did, and which failed honest clients whose link had become saturated.
  By the code, so can many slow uploads of under 768 KiB. Each waiting upload also keeps about 120 KiB of them. `FrameConnectionTest.uploadsThatTurnSlowAfterTheirSpeedTestDelayNoRequestOnAFastLink` is an expected failure.
- **Tests.** `FrameConnectionTest.slowUploadsThatFillTheBudgetDelayNoRequestOnAFastLink`, in simulated time. `ListenerMemoryTest.appendEvictsClientsThatStoppedWithinTheirRequests` now fills the budget with 36 requests instead of 40.
  `slowUploadsOfMixedSizesDelayNoRequestOnAFastLink` and `ListenerMemoryTest.slowUploadsThatFillTheBudgetDelayNoFastGrpcAppend` cover the second fix.
