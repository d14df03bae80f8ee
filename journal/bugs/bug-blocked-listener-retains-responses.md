# One blocked listener exhausted the heap of its client

Found by an independent model tester of the clients.
With 404 kB undelivered, 422 MB were live.

**Cause.** Each queued event was a slice of a response that all subscriptions share.

**Fix.** An event of less than half its response is copied.

**Cost.** One copy of such events.

**Test.** `SegmentReadTest.smallEventDoesNotRetainItsResponse`.
