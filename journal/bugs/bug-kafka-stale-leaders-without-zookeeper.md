# A node without ZooKeeper kept naming a crashed leader

- **Found by** an independent model tester.
- **Symptom.** Producers that were connected only to that node never found the new leader.
- **Cause.** `ClusterMap` answered from the node's own copy of the assignment.
- **Fix.** While ZooKeeper is silent, `PeerAssignmentMonitor` asks a peer for its copy each second, through the new call `GetAssignment`. The copy with more writes counts.
- **Cost.** A peer of version 0.3 does not answer that call.
- **Test.** `KafkaLeaderDiscoveryTest`.
