# The backlog of a burst lasts, and containers keep moving

- **Found by** `testing/harness/congested-network burst`, in [a later run](../decisions/congestion.md#a-later-run).
- **Symptom.** Six nodes can each send 12 MB/s. They are offered 18 MB/s in total, and 63 MB/s for 20 s. Two minutes later, the p99 is still rising, and requests time out.
- **Wrong guesses.** Neither moves, evictions nor page loads cause the backlog alone: it grows without moves, without page loads, and on 0.2.0, which evicts nothing.

Each row is one run. All 13 processes shared four cores, which were 80 to 95% busy, whereas [the run that drained](../experiments/figures-of-0.1.0.md#congested-network) had twelve. So the processor may contribute.
The clients offer 3,600 MB. Only the first row ran until all requests had ended, so its last three columns cover a longer time.

| Build | MB acknowledged in 150 s | Highest p99, s | Handoffs | Takeovers after the cold start | Evicted logs |
|---|---:|---:|---:|---:|---:|
| 2cb2fb7e | 3,114 | 119 | 46 | 14 | 53 |
| The same, without saturation and balancing | 3,142 | 97 | 0 | 0 | 16 |
| 0.2.0 | 2,780 | 112 | 4 | 3 | 0 |
| bb7cccca | 3,022 | 116 | 10 | 8 | 33 |
| The same, with page loads only from the initial credit | 2,945 | 125 | 7 | 22 | 4 |

## The links

The router's counters, from second 45 on, show that the links are nearly full although the nodes acknowledge only about 20 MB/s.

- With page loads, the store sent 57 to 86 MB/s to the nodes, while clients read about 17 MB/s. Up to three inbound links were at their limit of 20 MB/s, which the appends share.
  `TransferLimit` hardly notices that, because it measures log PUTs.
- Without them, the store sent 51 to 64 MB/s, and the nodes sent it 47 to 60 MB/s of a possible 72. That is close to three times the acknowledged bytes, as for a log chunk, a pack and a segment chunk.
  The bytes were not attributed to request classes. At that ratio the cluster can carry 24 MB/s, and needs 150 s for the backlog even if the load is even.

The next thing to try is a transfer limit that also reacts to the inbound link, and defers compaction and page loads while appends wait.

## The moves

The fluid model of `SaturationTest` reproduces them with 15 equal members and the same burst. The members that finish their backlogs last count as saturated. Placement then permits 1.25 to 1.4 times the mean load on the others,
which with the cost of a move exceeds their capacity, so they are saturated in turn. Each cell says whether containers still move ten minutes after the burst. A cost is the multiple of its load that a moved container takes for 15 s.

| Capacity, as a multiple of the mean load | Cost 0 | Cost 1 | Cost 2 |
|---|---|---|---|
| 1.2 | No | **Yes** | **Yes** |
| 1.33 | No | No | **Yes** |
| 1.6 | No | No | No. Yes before [a node could be spare during its catch-up](../decisions/measured-capacity.md#relief-waited-for-catch-ups-that-delayed-nothing) |

- **Rejected.** A member counts as saturated only if its throughput is below the mean load. The moves continued at 1.2 with cost 1 and at 1.33 with cost 2. At 1.2 with cost 2 they ended, and a backlog grew without bound.

## The fix of the moves

An independent model tester reproduced them on processes, with four equal nodes that can each send 12 MB/s. A node whose link was busy with a pack seemed to have no capacity. The changes are in
[one-overload-verdict.md](../decisions/one-overload-verdict.md). An ideal system drains 35 s after the burst.

| Rules | Drained after | Moves |
|---|---|---|
| 1519fd35 | 60 s, 88 s, and twice not in 155 s | 13 to 59 |
| One verdict over 15 s | Not in 165 s. Stalls excluded two of the four nodes at once | 44 |
| A node that waits or queues is not spare, and makes no stall local. A shared queue raises the threshold | 68 and 79 s | 17, 15 |
| That queue is remembered for a minute | 38 and 43 s | 5, 9 |

The thresholds changed once more afterwards, without another run. Before the last two rows, `congested-network burst` still moved containers from second 85 on; it was not repeated for this fix.

**Tests.** `SaturationTest.movesEndAfterABurstOnMembersWithLittleSpareCapacity` and `UnevenFleetTest.equalMembersMoveNothingAfterABurst`. The model has no append memory, so only the runs on processes show the last two changes.
