# Placing chunks in buckets

With every key hashed over all buckets, one slow bucket of 13 cost a cluster on real machines 95% of its throughput, and four healthy nodes
were failed over. The current rules are in [buckets.md](../../docs/buckets.md). Unless noted, the runs were single ones on a shared machine, at a load
average of 30 to 75 on 32 cores.

## Where the bucket is recorded

The options were compared by reasoning; only the last was built.

| Option | Drawback |
|---|---|
| A field beside the key in each intent, row and mark | Seven stored structures and all their users change |
| A field in the key type that is not in the object's name | Listings, damage reports and `inspect` pass keys as text, and would each need the bucket as well |
| A suffix of the object's name (chosen) | Three more bytes a key |

Routing is then a function of the key's text, and the audit, `fsck` and the collector needed no change to cover all buckets. The simulator holds
all buckets in one store. A cluster of one bucket writes the same keys as before.

## Judging a bucket

Probing every bucket once a second would cost a fleet of 60 nodes and 13 buckets 780 PUTs a second. So health comes from ordinary requests,
and probes run only for a suspect bucket. A mean follows one timeout for too long; the median of seven samples ignores three.

An idle bucket's samples are old. When the whole store slows down or stops, the busy buckets show it first, and their containers would move to
idle ones that are no better. A suspicion therefore starts probes of all peers, and a peer counts with its worst recent figure. Probing the peers of a
*stalled* bucket from 1.2 s on was wrong: their answers delayed the node's own verdict from 2.2 to 6 s. They now start at 2.2 s.

| `slow-bucket` | `steadyAckP99Ms` | `ackMaxMs` | Failovers |
|---|---|---|---|
| Seed 1, before a claim waited for journal slot 1 | 318 | 4,088 | 0 |
| Seed 2 | 272 | 4,020 | 0 |
| Seeds 3 to 5, shortened to 20 s, on a machine that ran nothing else | 234, 235, 238 | 3,901, 4,223, 4,911 | 0 |

Health, the repeated uploads and the owner's handoff to itself were not measured separately.

## A bucket that is down for 60 s

Containers in the other three buckets carried 158 of 187 MB/s, until the stalled ones had filled a node's append budget after 35 s. The limit of
three quarters applied to each container, and several stalled together. The rate then fell to about 145 MB/s, with stalls of up to 21 s.
Now a container that has released nothing for 5 s may hold a quarter of what is free: the rate stayed at 149 to 170 MB/s, and the p99 of each second below 330 ms.
The stalled containers acknowledged again within 2 s of the bucket's return. Their backlog, now held by the clients, took 8 s to drain instead of 6.

## `zonal-log`

With one of three log buckets down, a commit takes about 16 ms, and the first commit policy then lengthened the period. The p99 of a typical second was 50 ms
before the outage and 75 during it; with a fixed period of 20 ms it was 43 and 61. A log that fast now gets the minimum period.

| Run | `ackP50Ms` | `steadyAckP99Ms` | `crashStallMaxMs` | Dollars a TB |
|---|---|---|---|---|
| First policy | 32 | 114 | 1,191 | 34 |
| The same at a load average of 70, with the bucket lost for good | 68 | 285 | 2,941 | 23 |
| New policy, shortened to 30 s, on a virtual machine that ran nothing else. Its CPUs waited 308 s for the host (`valid: false`) | 31 | 148 | 1,386 | 38 |
| The same; 191 s | 29 | 107 | 1,004 | 39 |
| The same; 63 s | 27 | 60 | 587 | 40 |

No run had a violation or used AOT caches. About every fourth second has a p99 of 70 to 100 ms even before the outage; the cause is unknown.

## Abandoned uploads

A slow PUT can end after its key was collected, and the orphan then waits for an audit. A fixed delay of the mark would have delayed settling, and
skipping slow buckets would never collect one that is always slow. Instead a DELETE waits for the node's own PUTs of that key. This also covers
hedges and the third copy of a log slot.

## Added buckets in a copy of the store

A bucket record holds URIs, so a test cluster on a copy of the format buckets would seal and collect in production's added buckets. Overriding
the URIs in `store` was rejected: two nodes could then use different copies of one log bucket, and the join check cannot cover a bucket that may be down.
The record names the first format bucket and its creation times, and a copy must record new URIs before any node starts.

## What the simulation found

- A retired bucket first refused requests. In about 20 of 300 seeds, a stale owner or contender then failed, reported damage or waited for good. Every key there
  now acts as sealed and collected, which the protocol already takes for fencing.
- A listing that began before a log bucket was lost was retried for good, and blocked the audit.
- A requested audit reported success while its marks waited for a chunk bucket. Only background collection skips those now.
- The index row of a damaged extent named no bucket. A retirement missed the copy that it keeps, and `fsck` took the other two for referenced.
