# A partitioned zone kept its containers while no other node received appends

Found by an independent model tester. A zone that reached ZooKeeper and the store, but neither its peers nor the client, kept a third of the containers for as long as the client only read.

**Cause.** A reported node is excluded only if its fault is local: at least as many other nodes must be healthy as impaired. Only a node that received appends counted as healthy, so two reported nodes protected each other.

**Fix.** For a client's reports, every running node without a report counts as healthy, since a client reports each node that it cannot reach. My first version compared only the other nodes. It moved containers when a client reported two nodes of three, which an existing test caught. The reported node now counts among the impaired.

**Test.** `ContainerProgressTest.reportedZoneLosesItsContainersAlthoughNoMemberReceivesAppends`.
