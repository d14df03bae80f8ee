# Refused annotations exhausted the heap

Found by an independent model tester.
75 requests, each with a valid append and one with 130,000 conditions, ended a node.

**Cause.** Invalid metadata was charged nothing, but the batch kept its 6 MB of objects until the commit.

**Fix.** Validation drops the metadata of each refused append.

**Test.** `LimitHeapTest.refusedAppendsDoNotRetainTheirMetadata`.

**Cost.** None.
