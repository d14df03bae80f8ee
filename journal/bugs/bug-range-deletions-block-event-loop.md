# Range deletions blocked the event loop

Found by an independent model tester.
Requests with 32,000 deletions of empty ranges delayed another container by 4 to 13 s.

**Cause.** Each deletion scanned all cached attributes of its container. Each uncached condition also scanned all uncommitted deletions.

**Fix.** The cache keeps both in ordered indexes.

**Test.** `AttributeCacheTest`.

**Cost.** A tree insertion for each put, and 48 bytes for each cached attribute.
