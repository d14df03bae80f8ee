# The independent check

## Problem

A checker that is written with the system shares its assumptions. The `verifier` module was written against the documented
guarantees and the API, and uses none of the benchmark's load generation or checks.

## Method

- **Self-describing payloads.** Each 7-byte word holds a payload id and its index, so a read is recorded as a few runs of
  words. With a checksum for each read, the checker would have had to guess where appends of unknown outcome lie.
- **Linearizability by sorting.** Length, start offset, the sealed and deleted flags and a writer's last sequence never
  decrease. Each call gives an upper bound at its start and a lower bound at its end, and no lower bound may exceed a later
  upper bound. Each value is checked by itself: there is no search for one order of all calls.
- **Raw calls to every node.** The Java client cancels an attempt when the route changes, so it hides a stale owner's answer.
- **A proxy for uploads.** The emulator's faults begin after a request has arrived, and MinIO has no fault control. A proxy
  stalls a PUT within its body on both stores, and reports its key and final status.

## Runs

The machine was shared, with load averages of 45 to 170. Restarting a node or ZooKeeper took up to 30 s, so faults lasted
longer than scheduled. The runs are of successive commits. A history entry is a call or a fault.

| Run | History entries | Faults | Longest call | Violations |
|---|---|---|---|---|
| `faults`, seed 1, 45 s, 24 segments | 74,481 | 15 | 46.0 s | 79, all of the first latency check (see below) |
| Seed 2, 150 s, 12 segments | 194,265 | 70 | 13.7 s | 0 |
| Seed 3, 120 s | 60,283 | 34 | 23.9 s | 0 |
| Seed 4, 120 s | 70,663 | 35 | 29.1 s | 0 |
| Seed 5, 120 s | 92,885 | 40 | 13.4 s | 0 |
| Seed 6, 120 s, at 1b27b72 | 150,966 | 54 | 13.2 s | 0 |
| `zombie` on the emulator, at 1b27b72 | 37,918 | 1 | 4.1 s | 0; 8 fenced chunks deleted |
| `zombie` on MinIO, at 1b27b72 | 44,976 | 1 | 31.8 s | 0; 9 fenced chunks deleted |
| `zombie`, mutant without the ownership confirmation | | 1 | 10.7 s | 350 |
| `zombie`, mutant that takes a seal for its own write | | 1 | 10.8 s | 375 |

The two `zombie` runs took 93 s and 111 s in parallel. `record`, `read-back` and `check` passed as separate processes against a
local cluster with a restart; they have not been run across machines.

## Bugs found

**Every node exited during a store outage (fixed).** At 25 MB/s each, both nodes died with `OutOfMemoryError: Java heap space`.
An append that waited for a log slot kept its gRPC request, which is on the heap. The append budget is 704 MiB, and the heap
512 MiB. A request also carries appends of several containers, so a small waiting slice kept bytes that no budget counted;
a smaller budget would not have fixed that. An append that must wait was then copied to its own direct buffer. The simulator has
no heap limit, so its outage test passed. The last section describes the test that covers it now.

**Resident memory exceeds 2,048 MB after an outage (reduced since; see the last section).** It reached 2,334 MB. The JVM's heap and direct memory limits
leave 35 MB for everything else.

**Unexplained.** With seeds 1 and 4, ZooKeeper was up for 3 to 4 s between two outages, and a container without an owner was
not taken over in that interval. Each was served within 6 s of ZooKeeper's next return. The logs do not show the cause.

## Mistakes in the check

- The first latency check failed on a call whose owner was killed while ZooKeeper was down for 34 s. No failover is promised
  then. The check now subtracts recorded ZooKeeper downtime, and keeps its 30 s limit. ZooKeeper faults run one at a time, so
  nothing is subtracted twice.
- The first `zombie` scenario passed with the mutant that ignores seals: the resumed owner stopped as fenced before it
  acknowledged anything. It is now denied ZooKeeper, its peers and the epoch records for 10 s, and the mutant fails.
- The first overload run calibrated a cold JVM at 198 MB/s, which then served 367 MB/s. A warm-up narrowed that to 323 and
  447 MB/s. The client buffers were full in both runs, so the node was saturated.

## Repetition after the last fixes

Commit fcf5d9d, with unused seeds and all four runs in parallel on 32 shared cores. The engineer who ran them wrote the
[suspect intervals](commit-clock.md), and no other part of the product or the verifier. The verifier injects no clock faults.

| Run | History entries | Faults | Longest call | Violations |
|---|---|---|---|---|
| `faults`, seed 101, 120 s, 12 segments | 180,524 | 68 | 11.5 s | 0 |
| Seed 102 | 172,915 | 68 | 8.6 s | 0 |
| Seed 103 | 151,065 | 61 | 11.0 s | 0 |

`outage --seconds 60` passed. Its backlog of 2,799 MB drained in 10.0 s. Peak RSS was 2,017 MB, only 31 MB below the target.

**A removed test had no replacement.** Commit 45c6cf3 moved the copy of waiting payloads into `AppendCall`, and removed
`waitingAppendsReleaseTheirRequests`. Its own tests covered only the parser. `WaitingAppendMemoryTest` now measures a node's
buffers while an append waits for a log slot. The copy no longer depends on the kind of wait, so one kind is enough. The test
fails if the copy is on the heap, or if its buffer is as large as the whole request.

## A regression in the zombie scenario's set-up

From `49f0d38` on, `LocalCluster` fixed the nodes' store URI before the scenario could point it at its proxy. No upload
stalled, and the scenario failed with a timeout, as it is designed to. The URI is again read at each launch; the
scenario is unchanged.
