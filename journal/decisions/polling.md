# Reading responses in passes

## The problem

Rough patches on 9b870776 had gained 34% by letting an idle loop poll every 20 ms, and 21% by running virtual threads on the loops.
The plan was therefore one loop that does all of a node's work in a fixed number of passes a second. **Most of that gain turned out to belong to
the fence GETs**, which leases remove anyway.

## The account

Two nodes with half of fleet-slice ran under `perf`, both commits at the same time, on 8 cores of a busy machine. Figures are CPU-seconds per GB.

| Part | 9b870776 | c51a673a |
|---|---|---|
| Total | 9.24 | 11.43 |
| Virtual threads, unattributed: mostly the witness's write task and its timed waits | 0.46 | 1.12 |
| Cluster agent and the ZooKeeper client's threads | 0.27 | 0.75 |
| Sleeping and waking | 0.83 | 1.02 |
| Event loops, unattributed | 0.72 | 0.92 |
| Store client | 0.94 | 1.12 |
| Page faults | 0.34 | 0.63 |
| All the rest | 5.68 | 5.87 |

The witness explains about 1.6 of the 2.2: ZooKeeper's send thread (0.57), the write task (0.47), the JDK's timer thread (0.18), and their wake-ups. The
probes take about 0.05, the sampling of compression 0.03, and the checksums of responses 0.01. Page faults varied as much between runs of one commit.

## Options

Ten quarters of fleet-slice (40 s) ran at the same time on an idle 32-core machine, three times. All were valid, without violations. The commit
"Add switches that compare polling and tasks on the event loops" has the variants. *Lean* anticipates the later commit path with a throwaway patch: no fence GETs,
no witness, and one tick of 160 ms.

| Variant | MB per CPU-second | p50 | p99 | Context switches of the loops |
|---|---|---|---|---|
| 9b870776 | 148, 161, 152 | 171 | 280 to 286 | 41,000 |
| 042dbd73 | 119, 132, 127 | 175 | 288 to 291 | 44,000 |
| 042dbd73, **responses in passes** | 126, 135, 131 | 187 | 290 to 295 | 38,000 |
| Lean | 180, 190, 183 | 184 | 321 to 322 | 18,000 |
| Lean, **responses in passes** | 190, 198, 193 | 217 | 323 to 330 | 15,000 |
| Lean, the whole loop polls every 20 ms | 192, 199, 194 | 195 | 328 to 335 | 8,500 |
| Lean, tasks on the loops | 182, 191, 190 | 184 | 319 to 324 | 17,000 |
| Lean, responses in passes, tasks on the loops | 188, 196, 192 | 218 | 327 to 335 | 14,500 |
| Lean, the whole loop polls, tasks on the loops | 197, 201, 196 | 195 | 330 to 337 | 9,500 |

**Responses in passes** gain 3% on the old commit path and 5% on the lean one, and cost 12 and 33 ms of the median latency.

**A loop that polls as a whole** gains as much, with a better median. It was rejected, because it delays everything alike: each round trip of a takeover or a read,
each heartbeat, and each refill of an upload's socket buffer, which bounds a connection at one buffer for each pass. Deferring by socket needs no rule to exempt those.
`SO_RCVLOWAT` does it, as for the clients' sockets.

**Tasks on the loops** gain 0 to 2%, and were rejected, so `CarrierPool` stays. A virtual thread cannot be preempted. On a busy machine, checkpoints, publications,
table merges and compaction each held a loop for over 100 ms, and all its connections with it.

## Why tasks on the loops had deadlocked

The earlier patch ran every continuation on a loop. A loop's own code also takes locks. When a contended lock is released, the JVM wakes one waiter. If that is a virtual thread,
its continuation is queued on a loop; and if that loop is the next waiter for the same lock, neither ever runs. This follows from the JDK's source; the old hang was not reproduced.

The variant above removes the cause. A task returns to a loop only from a wait in `Scheduler`, where it holds no lock, and from any other wait to a worker thread. None of its 14 runs hung.

## What a deferred response must not change

- **Measured latency.** The delay follows the median latency, so it would feed on itself, and would postpone hedges. `TCP_INFO` tells how long ago the last byte arrived,
  and the scheduler subtracts that. The request metrics include the wait.
- **Hedges.** The first version delayed small log PUTs beyond their hedge delay. The delay now ends one pass before it.
- **Commands.** Their creates have the class of a log PUT, and their throughput depends on latency. A standalone session defers nothing.

## Sending without a copy, again

These are three more rounds of the lean slice with responses in passes. The patch was throwaway code, and is not in the history.

| Variant | MB per CPU-second |
|---|---|
| Unchanged | 178, 195, 207 |
| `vmsplice` and `splice` for bodies from 64 KiB, with the machine's BBR | 176, 197, 194 |
| Reno on the store's connections | 171, 199, 209 |
| Both | 196, 217, 216 |
| 900 MiB of the region touched at the start | 184, 189, 197 |

Both together gain about 9%, and were rejected. They do nothing for TLS, override the operator's congestion control, and let the kernel read a buffer after a failed request has released it.

## Smaller changes

| Change | Evidence |
|---|---|
| TLS copies a slice of over 8 components before it encrypts | In a test of the transport alone, uploads cost 0.86 instead of 2.8 CPU-seconds a GB with components of about 1 kB, and 0.67 instead of 0.9 at 8 kB. Flushing every 128 to 512 KiB gained nothing |
| The frames of one wake-up share a write | A trace had shown one `sendto` for each container and subscriber in a pass |
| Virtual threads allocate from the region | Netty's pool built a cache for each thread: 5% of a profile of catch-ups |

**No gain of these is shown for a whole node.** One simultaneous pair of quarters on an overloaded machine gave 122 without and 123 with all three under TLS, and 156 and 149 with 32 clients.

On compressible telemetry, zstd itself takes 4.0 s a GB, and the code around it 0.2. That workload cannot return to the score of an uncompressed store.

## The result

With leases, one commit tick and all of the above, d35af15e stores 181, 190 and 176 MB per CPU-second on the whole of fleet-slice. Alternating runs of 9b870776 gave 148, 159 and 164.
**The ratio is 1.14, and the target of 2 is missed.** Each byte is still written 2.7 times, and the copy into the log chunk remains; neither was attempted.

## Wrong guesses

- **Wake-ups are the largest cost.** Once commits share a tick, halving the context switches again gains about 1%. What remains is work: of 5.2 s a GB, the kernel has 1.8.
- **More compiled code helps.** See [JVM options](jvm-options.md#more-compilation-in-advance).
