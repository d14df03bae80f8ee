# Thread handoffs, and a complete account

## The problem

fleet-slice stood at 1.14 times 9b870776, against a target of 2. The features since that commit had taken back part of the gain of the commit tick.

## The account

async-profiler sampled `cpu-clock` each millisecond with kernel stacks, on the two nodes of half a fleet-slice with its moves (71e84674), from the start of the load to the end of settling.
The machine was busy, and the run stored 123 MB per CPU-second. Figures are CPU-milliseconds per GB; 8% of the process's time had no samples.

| Cause | Load | Settling | Kernel's part |
|---|---:|---:|---:|
| Sockets: log PUTs | 379 | 0 | 379 |
| Sockets: other store requests | 350 | 222 | 572 |
| Sockets: receiving | 208 | 130 | 338 |
| Sockets: acknowledgements, tails, gRPC | 215 | 12 | 227 |
| Sleeping and waking | 683 | 77 | 664 |
| Store client and scheduler, with the checksum of log PUTs | 536 | 133 | 50 |
| JIT: C2; C1 | 338; 125 | 117; 45 | 46 |
| Witness and ZooKeeper's client | 561 | 33 | 235 |
| Event loops, unattributed | 445 | 74 | 28 |
| Checkpoints; other table work | 289; 110 | 79; 18 | 14 |
| Commits and acknowledgements; tails | 323; 95 | 0 | 20 |
| Decoding and admission; applying; log assembly | 189; 161; 188 | 0 | 12 |
| gRPC: the benchmark's status calls and reads, and heartbeats | 268 | 22 | 23 |
| Cluster agent and probes | 220 | 18 | 25 |
| Virtual threads, unattributed | 197 | 26 | 5 |
| Compaction; collection, audit and retention | 16; 57 | 174; 33 | 9 |
| Container lifecycle and takeovers | 171 | 14 | 3 |
| Garbage collector; page faults | 60; 12 | 25; 13 | 41 |
| Total | 6,198 | 1,264 | 2,689 |

By thread, the loops had 59%, the carriers 22%, the compilers 7%, ZooKeeper's send thread 4%, the agent 3%, and the collector and the JDK's helpers of virtual threads 1% each.
All passes of CRC32C together take 3%, copies in user space 3%, and the sampling of compression 0.5%.

**A busy machine distorts this.** On an idle one, a quarter slice takes 10 s in the load and 4.5 s in settling, with 39% in the kernel. On the busy one, the load takes nearly twice as long, and settling hardly longer:
only code that runs briefly after a sleep suffers. There, a stream pipeline over one bucket took 20 µs, and interface dispatch alone 3% of all samples.

## Changes

Nine variants of a quarter slice ran at the same time on an idle 32-core machine, in each of two rounds. All were valid, without violations.

| Variant | MB per CPU-second | Gain | Context switches beside the loops' | p50; p99 |
|---|---|---|---|---|
| Before (64486aba) | 181, 171 | | 21,000 | 215, 221; 326, 330 |
| **Fence probes and witness batches without tasks, and fewer streams** | 189, 180 | 5% | 19,000 | 217, 215; 326, 330 |
| **The same, and the witness on the loop** | 194, 192 | 5% more | 9,000 | 219, 213; 325, 327 |
| Each of the following is added to that row alone | | | | |
| **Client sockets wake their loop at 8 MiB, not 2** | 197, 201 | 3% | | 214, 219; 330, 326 |
| Log PUT responses are read only on the next tick | 204, 189 | 2% | | 237, 237; 340, 337 |
| A cycle of 180 ms | 199, 188 | 0% | | 231, 229; 345, 346 |
| Hot containers commit more often from 5 MB, not 2.5 | 208, 188 | 3% | | 216, 213; 321, 332 |
| The serial collector | 197, 189 | 0% | | 214, 215; 322, 321 |

Runs of one variant differ by up to 10%, so only the sum of the first two changes is certain: two other rounds gave 166 and 195 against 150 and 181. The row for 5 MB changed no PUT count, so it shows the noise.
The later reading and the longer cycle were rejected, because they add 15 to 20 ms to the median.

Two further changes follow from profiles, and have no comparison: the witness's connection stays on the first loop, and it uses the native TLS engine.

An eighth of the wake-ups in a trace only moved another thread's timer into the loop's queue. 47059859 omitted those, and was reverted: a loop that wakes late then runs such a timer before earlier ones, and no gain was measured.

### The witness on the loop

A batch passed from the loop to a carrier, to ZooKeeper's send thread, and after the response to the JDK's unblocker, a carrier and the loop. The client's asynchronous API would still use two threads of its own,
and its socket class is not public. `TransactionConnection` therefore speaks the three requests that it needs, with ZooKeeper's own record classes.

It decides nothing. It goes to the server of the main session, and closes when that session changes its state. Any failure other than a conflict repeats the batch in the session, where the versions make that safe.
A new connection ends the witness's session of leases, as a reconnection does, since its server may have been restored. The simulators have no sockets, and run the task-based path.

## The result

The whole of fleet-slice gave 204, 205 and 192 MB per CPU-second, alternating with 162, 168 and 165 at 9b870776. **The ratio is 1.23, and the target of 2 is missed.** The quarters had suggested about 1.3; they have no moves and no peers,
and the measured commit includes other changes. In a profile like the first, the witness fell from 594 to 180 ms a GB, and sleeping and waking from 759 to 378. [docs/performance.md](../../docs/performance.md#main-job) has the other workloads.

## The compiler, again

Each cell has two runs in the same setting; compare within a group. *Long* training lasts 40 to 50 s with a commit interval of 30 to 40 ms, and *medium* inlining is 120, 1000 and 9.

| Variant | MB per CPU-second | Compiler seconds in the window |
|---|---|---|
| Defaults | 166, 195 | 1.0, 0.9 |
| Long training | 174, 202 | 0.9, 0.8 |
| The same, with medium inlining | 174, 206 | 1.3, 1.2 |
| The same as the second, trained with lower thresholds for tier 4; for tier 3 | 183, 196; 179, 214 | 1.0, 0.9; 1.0, 0.8 |
| C1 only | 146, 170 | 0.1 |
| 20 times the tier 4 thresholds | 133, 159 | 0.6, 0.5 |
| No uncommon traps | 161, 197 | 0.9 |
| **Second group:** defaults | 213, 196 | 0.8 |
| Long training with lower thresholds for tier 3 | 212, 193 | 0.8, 1.0 |
| The same, and lambda classes inline nothing | 213, 194 | 0.7, 0.9 |
| The same, with medium inlining | 204, 207 | 1.2 |
| The same, and an eighth of the tier 4 thresholds in training and in the node | 218, 216 | 1.0 |

None was adopted: the best gains about the noise, for a longer training and start. About half of the methods that a node compiles in the window belong to lambda classes, which were compiled as if the cache had no profile of them.

**The queue of eager compilation is quadratic.** A node submits about 8,000 methods at once, and the compiler scans the queue for each. That scan was the largest single function in a profile of `saturation`, whose window opens early.
A `CompileCommand` that lowered the thresholds of lambda classes added up to 15 s to the window, probably because the scan then matches its pattern. A compiler directive that makes C1 synchronous cut the start from 32.6 to 23.8 CPU-seconds
in one local pair. It was not adopted, because an event loop would then wait for each compilation during its first takeovers, which was not measured.

## Not built

| Lever | Why not |
|---|---|
| The store copies ranges (`UploadPartCopy`) | Each part but the last needs 5 MiB, and a packed extent is nearly always smaller |
| The log is held until compaction, without packs | A slow segment's hour needs a sort in two passes. It would gain only in a run of a minute, and a takeover would read more log |
| More direct chunks | Estimated at 4% for a threshold of 2 MB, which leaves [four times the objects](../decisions/direct-chunks.md#a-bound-on-the-number-of-objects) |
| No copy into the log chunk | The copy is 1.7%, and a thousand components for each PUT would take back part of that |
| The log PUT's checksum from those of its appends | The pass is 0.5%, and combining would cost half of that |
| `vmsplice` with Reno | [Rejected before](../decisions/polling.md#sending-without-a-copy-again). A C program again gained most with both: 0.15 to 0.27 s a GB instead of 0.33 to 0.49 |

With TLS, encryption and its copies take 1.6 of 13.6 s a GB on the busy machine, and C2 twice its usual time, since the training has no TLS. With 32 clients, the sends of acknowledgements and tails rise from 0.3 to 0.9 s a GB.

## Wrong guesses

- **The loops' context switches are wake-ups.** They stayed near 23,000 in every variant. A trace on the busy machine showed only 180 sleeps a second; the rest is probably preemption by the receivers on the same machine.
- **The first profile was right.** It included the benchmark's unmeasured removal of retention limits, which made the audit log look like 5% of the node.
- **One large item remains.** Sockets take 1.5 s a GB, and the target allows 3.1 on an idle machine. Everything else is in parts of 0.5 to 3%, and would have to be halved as a whole.
