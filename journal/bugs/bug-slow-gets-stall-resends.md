# Correct resends delay a container's replies for 40 s while GETs are slow (fixed)

- **Found by** an independent model tester, on real processes. It was a regression of the [comparison of bytes](bug-resend-with-equal-checksum.md).
- **Symptom.** A restarted application resent one append for each of 4,000 segments while GETs were 20 times slower. The resends took 39 s, and so did an unrelated writer of that client, which processes a container's replies in order.
- **Cause.** Each read had a timeout of 3 s, but the batch had none, and needed 63 rounds of 64 reads.
- **Fix.** A batch has one deadline, 5 s after its commit. Flow control can make batches consecutive, so those of one stream also share a `VerificationBudget` of 10 s, which regains 1 s in each 5 s without a verification.
  Their waits thus total less than 14 s in any 30 s. A budget for the whole node was not built, because one client could then disable the comparison for all.
- **Cost.** After the deadline, the length and CRC32C decide, also on a healthy store if a batch needs more than 5 s. In an outage of a chunk bucket, a batch with several originals now waits up to 5 s instead of 3 s.
- **Test.** `ResendComparisonTest.slowReadsDelayABatchAndTheBatchesOfAStreamForALimitedTime`. Without the fix, its first batch takes 12 s. With the deadline but no budget, its ten batches take 55 s. It does not cover the budget's assignment in `AppendStream`.

Each figure is a single run of the tester's script, on four cores of a loaded machine.

| Run | Resends | Unrelated writer | GETs |
|---|---|---|---|
| 4,000 writers and slow GETs, before | 38.6 s | 38.4 s | 4,183 |
| The same, after | 6.4 s | 6.2 s | 729 |
| 40,000 writers, slow GETs and no restart of the node, after | 10.5 s | 8.3 s | 3,865 |
| 4,000 writers and no fault, after | 3.3 s | 3.1 s | 4,010 |

Before the comparison of bytes existed, the tester measured 1.3 s for the first row.
