# A takeover failed the subscriptions above the limit of a stream

Found by an independent model tester of the clients.
Of 140,000 subscriptions on two nodes, 8,928 failed permanently when one node stopped.

**Cause.** The client had one stream for each node.

**Fix.** It opens another stream when one is full.

**Cost.** None.

**Test.** `SegmentReadTest.subscriptionsAboveTheLimitOfAStreamUseAnother`.
