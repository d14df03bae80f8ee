# Concurrent range reads exhausted the heap

- **Found by** an independent model tester of the storage layer.
- **Symptom.** 6,000 concurrent reads of a segment with 130 extents ended the node with `OutOfMemoryError`. No fault was injected.
- **Cause.** A reader located 128 extents, with their time indexes, before it waited for the read budget. Its call is charged 8 KiB.
  A reader of the live log likewise kept a list of all the segment's sections.
- **Fix.** A reader keeps two located fragments, and one more for each request that the budget has granted.
- **Rejected.** Dropping the time index from a fragment: 128 small fragments still exceed the charge.
- **Cost.** A long read starts with several small table scans instead of one large one.
- **Test.** `WaitingQueryHeapTest.readDoesNotHoldTheLocationsOfItsRange` measured 67 kB (extents) and 40 kB (log) for each read before
  the fix, and permits 16 KiB.
