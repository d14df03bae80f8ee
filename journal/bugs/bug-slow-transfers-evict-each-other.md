# Transfers on a saturated link evicted each other

- **Found by** an independent model tester of the clients.
- **Symptom.** Over a shared link of 100 Mbit/s, none of 40 concurrent appends of 16 MiB was acknowledged in 120 s, and a third to a half of
  11,000 concurrent reads timed out.
- **Cause.** `EvictingBudget` took a holder for stalled if it transferred under 1/32 of its size in the stall timeout, and evicted the largest, which
  was nearest to completion. A request that did not fit was refused, and its resend took the link from the others. Thousands of HTTP/2 streams share
  a connection in turn, so each had no frame for longer than the stall timeout.
- **Fix.** On the frame transport, a request reserves its whole size once 1/256 has arrived, and its socket is not read until that fits. Streams with an
  open window share the progress of their connection. A holder is stalled only if its rate would need over 2 minutes, the default request timeout.
- **Result.** One run each, with all three changes: the appends took 54 s and the reads 95 s, without an eviction. The link needs 54 and 88 s.
- **Not built.** A limit on a client's concurrent reads: those of one slow container would block the others. Waiting at each growth of a
  request's buffer: partly received requests would fill the budget and deadlock.
- **Cost.** An authorized client keeps 16 MiB of `requests` with 140 kB/s instead of 1 MB/s. Waiting requests poll every 100 ms, in no order.
  Refused reads are still fetched again, 57,542 times in that run.
- **gRPC.** A stream had a window of 8 MiB before the node knew the size of its message, and a window cannot be revoked. It now starts at 128 KiB, and grows with the bytes of small messages in the last 0.5 s.
  A message above 512 KiB gets window only for a reservation, and only while gRPC reads it. That costs it one round trip. A stream that changes from fast small messages to large ones can still be refused once.
- **Limits that remain.** From the code, ten appends of 16 MiB that share less than about 11 Mbit/s are evicted, and so is a subscriber on the
  frame transport that receives under 256 KiB/s while `deliveries` is full. The node cannot tell them from clients that hold memory on purpose.
- **Tests.** `FrameConnectionTest.largeRequestsOnASaturatedLinkWaitForMemory`, `EvictingBudgetTest` and
  `ListenerMemoryTest.progressOfAConnectionProtectsOnlyItsStreamsWithAnOpenWindow`. `ListenerMemoryTest.largeGrpcAppendsWaitForMemory` covers gRPC.
- **Regression.** An independent model tester's 14 slow uploads filled the budget, and delayed other appends of 1 MiB or more by 75 s. With ten, the delay was 64 s
  instead of 0.4 s. The fix stays, since 60 slow clients now all succeed, of which 33 failed before. This delay was [fixed later](bug-slow-uploads-delay-large-appends.md).
