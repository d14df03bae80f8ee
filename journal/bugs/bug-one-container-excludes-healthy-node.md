# Two stalls of one container excluded a healthy node

- **Found by** an independent model tester, who made one container's objects fail for all nodes, twice.
- **Symptom.** The container stalled on the same node both times, and the controller excluded that node because "two containers have stalled there".
- **Cause.** A container's count of stalls ends with its next append, and the node's history did not say which container had stalled.
- **Fix.** The node remembers that container, and only the stall of another one excludes it. A controller that is elected in between knows of no earlier stall, unless that had excluded the node.
- **Test.** `ContainerProgressTest.repeatedStallsOfOneContainerExcludeNoMember`.
