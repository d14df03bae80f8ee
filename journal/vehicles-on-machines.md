# The vehicles workload on separate machines

## The question

`vehicles-slice` meets its latency targets on one machine, with two nodes. That run cannot say whether the cluster survives
what only a larger one has:

1. When a third of the nodes, and a ZooKeeper server, are cut off at peak, do the survivors take 85 containers with 83,000 subscribed
   segments within 10 s, while each of them carries 2.25 times its usual load?
2. Does the witness keep its latency when ZooKeeper is an ensemble across a network, and has just lost a server?
3. Do the handoffs to a returning zone and to restarted nodes stay under 1 s, with 1,000 active segments in each container?
4. Do health probes leave a cluster alone whose machines differ in speed?

A quarter of the target, `workloads/vehicles-quarter.json`, is the smallest cluster that has the target's load on each node and
several nodes in each zone: 15 nodes, 256 containers, 250,000 segments, 500,000 writers and 1 GB/s. The nodes, emulators and
generators need about 100 busy cores, which one machine does not have.

## Machines

Nodes had 8 cores and default settings. 22 emulators, 20 generators, three ZooKeeper servers and the controller had 4 cores each, and a virtual machine of their own.
Traffic passed through user-space tunnels, which take about 0.25 cores for each 100 MB/s.

I selected the machines by their CPU steal under 15 s of spinning, which was at most 4% for the nodes. **That predicted nothing.** Under the real load, a third of all machines
had 25 to 60% steal, and they were different ones every few minutes. A tunnel with that much steal has a round trip of 30 to 160 ms, and sends 100 to 250 MB/s. A node's share needs 200 to 270.

## Run 1, at 4006c9d9

The run is invalid: one emulator was late, and so was a generator (69 ms against 50). It acknowledged 320 GB in 158 million appends, verified 474 GB, and had no violation, leaked or missing object.

| Figure | Target | Result |
|---|---:|---:|
| `steadyAckP99Ms` | 500 | 32,883 |
| `tailDeliveryP99Ms` | 1,000 | 34,767 |
| `plannedStallP99Ms` | 1,000 | 65,995 |
| `crashStallMaxMs` | 3,000 | 21,234 |
| `silentStallMaxMs` | 10,000 | 72,614 |
| `unexplainedTakeovers` | | 118 of 526 |

The failover itself worked: the survivors had replaced the controller and failed over the lost zone 2 s after the partition. The slow machines did the damage:

- A node whose backlog grew from the first second kept its load for 11 to 28 s, since only the lowest of four probes counts.
- An idle slow node passes its probes. It was readmitted, reached full weight in 21 s, fell behind and was excluded again: one node four times, two others three times.
- Containers with a backlog were handed to such a node, which gave the stalls of 70 s.
- 39 handoffs from saturated owners timed out, and balancing pauses after a slow handoff.

## Run 2: no faults, 100 s, with metrics

The mean time from an append's arrival to its commit was 120 to 150 ms on nodes with under 10% steal, 180 to 680 ms at 30 to 50%, and 1,400 to 1,800 ms at 55%. The witness added 7 to 15 ms on the first
group, and a generator's p99 of a second was 0.5 to 7 s.

**Nearly every PUT opened a connection.** After sending about 13 GB, the 100 open connections of a healthy node had carried 0.2 GB, and the median one a single log chunk.
The pool closed another event loop's idle connection to open one on the caller's loop. With one bucket and one active loop, as on every benchmark on one machine, that is rare. With 22 buckets, each pool
has a few connections, and they are mostly on another loop. Each such PUT paid a handshake and TCP's slow start, which loopback hides, and which would include a TLS handshake on S3.
Each loop now keeps its own connections, and borrows from 64 on. Nothing is replaced.
