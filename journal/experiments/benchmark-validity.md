# Invalid benchmark runs

On an idle machine, about one `fleet-slice` run in three and every full-size `s3-express` run had a generator that was 80 to 400 ms
late, and every `zombie` run had a saturated emulator. Both statistics were right. No limit, statistic or profile changed.

## The generator wrote every payload to new pages

`/proc` showed 49,000 page faults a second in the sender thread at 187.5 MB/s: one for each 4 KB of payload. With a maximum heap
of 31 GB, ZGC collected at 2.9, 5.8, 8.7 and 10.6 GB, although about 300 MB was live. These virtual machines return free pages
to their host, and a first touch cost between 0.9 and 4.4 s per GiB. At the higher cost, page faults take most of the sender's time.

The generator now touches its initial heap at start-up, never uncommits it, and collects the young generation each second. The
three options were not measured separately. `SoftMaxHeapSize` was rejected without a run: it needs an absolute size.

| `fleet-slice` on `s3-express` | `sendLagP99Ms` | `ackP99Ms` |
|---|---|---|
| Before, on another machine of the same kind | 80, 378 | 118, 414 |
| With the options, on eb8712b | 1.1, 1.1 | 64, 63 |

## A lock convoy in the emulator

Nearly all late responses of `zombie` were GETs in four or five bursts of thousands of requests. Timers around each stage of a
request put the delay in its execution, and not in the sleeps or the socket write. That stage took the monitor of the bucket's map.
The map is now lock-free, and a reader that loses the race with a deletion finds the reference count at zero.

| `zombie` on 32 cores, one run each | `emulatorLatePercent` |
|---|---|
| eb8712b | 1.51 |
| With the generator's options and a pre-touched emulator heap | 1.55 |
| Lock-free (0cb26fc) | 0.014 |
| On a machine whose virtual CPUs waited more than they ran: with the monitor; without it for GETs | 13.1; 5.7 |

The last row shows that a starved emulator is still flagged. It also had delays in execution without the GETs' monitor, probably
at the monitors that PUTs and DELETEs take. Those of `BlockPool` and `EventLog` remain.

Wrong guesses: a paused node's socket (the writes of the late GETs in a burst took under 1 ms on average), and the emulator's garbage collection
(four pauses of 11 to 25 ms in a run). A closed loop of GETs on 400 connections did not reproduce the convoy on 8 cores: 108, 47
and 682 of 120,400 responses were late with the monitor, and 182, 163 and 201 without, all but one in the first 5 s.
