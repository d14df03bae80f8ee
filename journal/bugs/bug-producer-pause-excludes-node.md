# A producer's pauses excluded healthy nodes

Found by an independent model tester. The only producer of a hot segment, whose container had a node to itself, stopped for 4.5 s every 25 s. Two of four nodes were excluded without any fault.

**Cause.** The controller hands off a container whose steady appends have stopped. It took any later append as proof that clients could not reach the old owner.

**Fix.** The node's other containers are the control. It is excluded only if it keeps one whose appends had stopped too, and they have not resumed 1 s after those of the moved one. Without such a container an exclusion rescues nothing, and the node only enters its backoff.

**Rejected.** Handing the container back for a second observation is sound for every trigger, but would double the 5 s for which clients without forwarding wait, which an existing test bounds.

**Cost.** A real fault is acted on 1 s later. A pause still moves one container. Two producers that stop together, are a node's only ones, and resume over 1 s apart still exclude it.

**Test.** `ContainerProgressTest.pauseOfTheOnlyProducerOfAMemberExcludesNobody`.
