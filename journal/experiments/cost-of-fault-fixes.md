# The cost of the fault fixes after 29861ca

Since `29861ca`, the listener meters and copies each inbound DATA frame, writer rows hold fingerprints, and the client, the
controller and the takeover have changed. None of that had been measured.

On `fleet-slice`, a node now stores 8% less per CPU-second, and sends 0.9% more PUTs and 10% more GETs. The slowest takeover is 12%
longer. **None of this has been recovered.**

## Runs

`29861ca` and `f620bc6` ran alternately on an idle 32-core machine, without a warm-up run. After `bin/epochstore train`, the command was
`bin/epochstore bench workloads/fleet-slice.json --report r.json`. All six runs were valid and sustained 187.5 MB/s, with 0 violations
and 0 unexplained takeovers.

| Field | `29861ca` | `f620bc6` | Change of the median | In the old range |
|---|---|---|---|---|
| `mbPerCpuSecond` | 182.3, 204.8, 194.2 | 182.4, 178.9, 162.0 | -7.9% | **No** |
| `ackP50Ms` | 133.2, 132.5, 133.1 | 133.4, 133.5, 134.7 | +0.3% | No, by 0.3 ms |
| `ackP99Ms` | 242.8, 241.0, 242.9 | 242.8, 243.3, 244.9 | +0.2% | No, by 0.4 ms |
| `ackMaxMs` | 401, 442, 512 | 435, 450, 410 | -1.4% | Yes |
| `tailDeliveryP99Ms` | 239.7, 238.6, 241.4 | 242.6, 240.6, 243.7 | +1.2% | No, by 1.2 ms |
| `putsPerGB` | 2,357, 2,357, 2,356 | 2,379, 2,379, 2,377 | +0.9% | **No** |
| `getsPerGB` | 325, 312, 306 | 343, 352, 344 | +10.2% | **No** |
| `peakNodeRssMB` | 1,861, 1,800, 1,439 | 1,860, 1,449, 1,685 | -6.4% | Yes |
| `plannedStallP99Ms` | 357, 442, 512 | 397, 450, 410 | -7.1% | Yes |
| `takeoverP99Ms` | 452, 509, 550 | 611, 571, 540 | +12.2% | **No** |
| `generatorCpuSeconds` | 45.2, 42.1, 45.5 | 42.9, 43.4, 49.4 | -4.1% | Yes |

Each commit's CPU figures span 11 to 12%, so the size of that loss is uncertain.

## Profiles

Each variant ran once with JFR, without AOT caches, on 12 cores of a busy machine. All three runs were valid, with 0 violations. The other
load differed between them, so only shares are comparable, and roughly. The samples are those of the four nodes' Java code, start-up included.

| | `29861ca` | `f620bc6` | Deferred copy |
|---|---|---|---|
| `mbPerCpuSecond`; `ackP99Ms` | 119; 243 | 106; 249 | 93; 254 |
| `putsPerGB`; `getsPerGB` | 2,354; 298 | 2,386; 386 | 2,374; 373 |
| `takeovers`; `takeoverMaxRequests` | 9; 134 | 12; 161 | 13; 146 |
| `maxGarbageAgeSeconds` | 15 | 25 | 28 |
| Samples | 6,102 | 7,572 | 8,808 |
| Inbound HTTP/2, with the handlers that it calls | 17.0% | 20.9% | 19.6% |
| Of that: allocating and copying DATA frames | 0 | 2.6% | 1.7% |
| Of that: joining incomplete frames | 0.7% | 1.0% | 0.9% |
| Any `CompositeByteBuf` method | 0.8% | 1.4% | 2.3% |

- **The listener** is the largest identified part: about 4% of the samples, mostly the copy. `EvictingBudget` takes 1.0%, in both directions together.
- **The cluster agent's thread** rose from 3.0% to 4.1%, spread over many methods.
- **Fingerprints** were a wrong guess: methods named for them have 1 sample, and `core.command` fell from 15.0% to 13.7%.
- **PUTs.** The 250 additional PUTs of a run are consistent with the record that confirms garbage marks
  ([journal-loss.md](../decisions/journal-loss.md)), at most one for each collection. They were not counted by key.
- **GETs and takeover time** are unexplained. The profiled runs had more takeovers for the same 8 injected moves, which could account for much of
  the 360 additional GETs of a run. The idle runs' takeover counts were not recorded.

## The deferred copy

The commit "Copy a DATA frame only if it outlives its socket read" passes gRPC a view of each frame of at least 4 KiB. When the socket
read ends, it replaces the memory of each view that is still referenced with a copy, so the bounds of [client-memory.md](../decisions/client-memory.md) hold.

The guess was that most requests arrive within one read. But two thirds of the copy's cost remained, and the views have a cost of their own.
About 1% of the samples does not justify replacing the memory of buffers that gRPC holds, so the next commit removes it. It was not timed on the idle machine.

An untried option is to keep the slices, charge each socket buffer's capacity once to its connection, and copy only the frames of a mostly consumed buffer.
