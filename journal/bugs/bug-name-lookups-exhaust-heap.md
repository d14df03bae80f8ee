# Concurrent lookups by name exhausted the heap

- **Found by** an independent model tester of the storage layer.
- **Symptom.** After 20,000 creates in one container, 1,000 concurrent lookups by name ended the owner with `OutOfMemoryError`. The
  client's retries then ended both successors. No fault was injected.
- **Cause.** Each lookup built a map of every name in the live log, and held it while it waited for a table block. It is charged 4 KiB.
  A listing did the same, and also loaded a row for every name that the log had created or deleted.
- **Fix.** A lookup collects only its own names, after the table read. A listing keeps at most its page size of the log's names, and
  merges them with a lazy scan of the table.
- **Rejected.** One shared map for each snapshot: every commit makes a snapshot, so slow table reads would still retain hundreds.
- **Cost.** A listing searches the log's headers once for each stored name that it passes. No further request.
- **Test.** `WaitingQueryHeapTest.queryByNameDoesNotHoldTheNamesOfTheLog` measured 186 kB for each query before the fix, and permits 16 KiB.
