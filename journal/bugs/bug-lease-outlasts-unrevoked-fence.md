# An owner whose clocks had stopped trusted its lease after a repair or an import

- **Found by** the [fault matrix](../decisions/fence-leases-and-write-sets.md#fault-matrix). A [model's review](claimed-impossible-review.md) refuted that it had no fix.
- **Symptom.** A suspended owner acknowledged an append after a repair or an import had fenced it, or after a takeover whose revocation had failed and whose seal was lost.
- **Cause.** Only its own clocks and a revocation ended a lease.
- **Fix.** The response to the log PUT has the bucket's time, which now ends the lease too. Its resolution is 1 s, so whoever fences without a recorded revocation waits 1.5 s longer.

| Option | Verdict |
|---|---|
| `repair` and imports revoke | `repair` would need ZooKeeper, and an import follows the loss of its data |
| A contender waits for its revocation | It undoes [a failover with an unstable ensemble](bug-no-failover-with-unstable-zookeeper.md) |
| A setting that turns leases off | The default would stay unsafe |
| **The bucket's time** | Chosen. It adds no request, and no wait to an ordinary takeover |

- **First attempt.** The owner tolerated a rise of 1 s, which saved only a rare probe, and made the wait 2.5 s. A repair also dated the last appends from the end of that wait, which failed `LateCommitTest`.
- **Cost.** 1.5 s for each repaired or imported container, and for a takeover whose revocation fails. A commit reads the estimate of the bucket's time once more.
- **Limit.** Owners of earlier versions do not apply the rule. It needs a `Date` header that advances.
- **Tests.** `FenceLeaseTest.ownerWhoseClocksHaveStoppedAcknowledgesNothingAfterFencesWithoutARevocation`; `model/lease_timing.pml`, with the mutants `lease-ignores-store-clock` and `unrevoked-epoch-gets-short-wait`.
