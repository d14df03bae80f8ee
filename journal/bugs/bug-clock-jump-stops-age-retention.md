# A jump of both clocks of one node stopped age retention for its length

Found by an independent model tester. The owner's wall clock and monotonic clock jumped by a year while it committed. Commit times never decrease, so nothing in that container expired any more, and lookups by time returned 0.

**Cause.** The estimate of the store's clock extrapolated the last `Date` without a limit. It agreed with the node's clock, which was therefore followed.

**Fix.** Ten minutes after the start of the latest answered request, the estimate is that response's `Date`. The clocks then disagree, and the existing suspect interval applies. Counting from the response would fail for one that is read after the jump. Signatures still use the extrapolation. A limit of 30 s would pause retention on an idle node, which reads from one bucket every 2 s.

**Remains.** A jump of under 10 minutes can delay expiry by its length.

**Test.** `StoreClockTest.jumpOfTheMonotonicClockDoesNotMoveTheEstimate`.
