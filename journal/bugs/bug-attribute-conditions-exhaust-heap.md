# One append request with many conditions ended every node

Found by an independent model tester.
A valid request had 64,000 conditions on attributes of 4 KiB. The client resent it to each next owner.

**Cause.** The owner loaded all values at once, and held each twice: 524 MB. The charge was 2 GB, but a budget without charges grants any request.

**Fix.** A condition needs only equality, so rows are reduced to a SHA-256 digest as they arrive, and the cache holds only that. The heap of a request now depends on its own size alone, and no request needs splitting. See [the inventory](../decisions/heap-inventory.md).

**Test.** `LimitHeapTest.conditionsDoNotRetainTheStoredValues`, `AttributeTest.conditionComparesEveryByteOfCachedAndLoadedValues`.

**Cost.** One SHA-256 for each put and each condition of 32 bytes or more, on the executor. Not measured.
