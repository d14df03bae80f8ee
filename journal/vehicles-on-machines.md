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
