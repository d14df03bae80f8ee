# A new node and a survivor of the upgrade claimed the controller role in a loop

- **Found by** an independent model tester of [the fix that caused it](bug-old-node-blocks-containers.md).
- **Symptom.** A firewall rejected connections to the old node. The only new node became the controller over 5,000 times in 60 s.
- **Cause.** The new node resigned, since it heard its peer only through ZooKeeper. The old node then claimed the role, and the new one replaced it at once
  because of its format. The simulation showed the same loop without a firewall, for the 30 s for which a node resigns after a crash.
- **Fix.** While a member of an older format exists, a node resigns only if it cannot use ZooKeeper.
- **Rejected.** A delay before the claim only slows the loop, and leaves the old node time to take containers that it cannot open.
- **Cost.** Until the old node is killed, a controller without direct links to its peers keeps its role, and hears them through ZooKeeper.
- **Test.** `FailoverScenarioTest.onlyNodeOfTheNewestFormatStaysTheController`.
