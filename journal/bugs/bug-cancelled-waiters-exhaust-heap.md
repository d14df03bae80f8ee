# Retried appends exhausted the heap during a store outage

- **Found by** an independent model tester of the node.
- **Symptom.** While the store answered 503, 2,000 writers retried with one `Append` call for each attempt. After 77 s and 196,000 calls
  the node exited with `OutOfMemoryError`.
- **Cause.** `MemoryBudget` discarded a cancelled waiter only at the head of its tenant's queue. Behind one live waiter they accumulated,
  each with an exception and its stack trace.
- **Fix.** Cancellation removes the waiter, in every budget. The lazy removal is deleted.
- **Cost.** A hash set entry and a callback for each waiter.
- **Test.** `MemoryBudgetTest.cancelledWaitersBehindALiveOneAreNotRetained` measured 110 MB for 50,000 waiters before the fix.
