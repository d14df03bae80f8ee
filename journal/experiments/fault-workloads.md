# Fault workloads on real processes

**Goal.** `zombie.json` and `takeover-storm.json` pass with five seeds each, and so does `all-faults.json`, which uses
every workload field and fault type. A pass has no violation, no leaked object and no missing object.

These are all runs of `bin/epochstore bench workloads/NAME.json --seed N` in this series, in order. They shared 16 cores
with builds and other benchmarks, at load averages of up to 196. Most were therefore flagged invalid: the checks apply,
the latencies do not. In the first zombie run the cluster fell two minutes behind its load, and still passed.

| Workload | Seed | Commit | Result | Takeovers | Verified GB | Valid timing | `steadyAckP99Ms` |
|---|---|---|---|---|---|---|---|
| all-faults | 1 | f8b451a | **2 violations** (refused moves) | 134 | 9.9 | No | 17,203 |
| zombie | 1 | 5208b2a | Pass | 218 | 14.2 | No | 85,721 |
| takeover-storm | 1 | ba46324 | Pass | 200 | 16.1 | No | 33,849 |
| zombie | 2 | 1b27b72 | Pass | 80 | 11.8 | No | 303 |
| takeover-storm | 2 | f78b94e | Pass | 200 | 14.4 | Yes | 290 |
| zombie | 3 | de44623 | Pass | 70 | 11.4 | No | 312 |
| takeover-storm | 3 | e5e6a23 | **Aborted** before the read-back (port in use) | | | | |
| zombie | 4 | e5e6a23 | **Aborted** before the read-back (port in use) | | | | |
| takeover-storm | 4 | 552700d | Pass | 200 | 15.0 | No | 5,198 |
| zombie | 5 | c6952a3 | Pass | 85 | 11.4 | No | 3,766 |
| takeover-storm | 5 | a4042b3 | Pass | 200 | 15.9 | No | 38,142 |
| all-faults | 1 | 832e6d9 | Pass | 92 | 12.2 | Yes | 233 |
| takeover-storm | 3 | 631b999 | Pass | 200 | 14.7 | No | 1,646 |
| zombie | 4 | 72622e7 | Pass | 75 | 10.8 | No | 11,772 |
| all-faults | 2 | ac509b1 | Pass | 108 | 12.6 | Yes | 232 |

## Failures

Both causes were in the harness.

**Refused moves.** The driver gave each move three attempts. With overlapping faults, the target of an attempt can be
killed or not yet readmitted, and the cluster's correct answer, "no live node has the id node-4", became a violation.
Since 9208262 an attempt counts only if no fault held its target during it or in the preceding 5 s. The workload also
gained `store-throttle` between its first two runs.

**Port in use.** Nodes, ZooKeeper and the peer proxies first bound port 0 and later restarted on the same port. That port
was in the ephemeral range, so an outgoing connection could take it in between. They now use ports below that range.
The first fix, c6952a3, missed the proxies, whose port had aborted the zombie run; 350a45d covers them.

## Coverage

No byte near a takeover or fault expired unread in the zombie and storm runs. The all-faults runs report 326, 128
and 213 MB of `expiredUnreadBytes`. Their mass truncation removes recent bytes at once, which is the probable cause;
that was not confirmed.
