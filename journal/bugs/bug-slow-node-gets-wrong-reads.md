# A node with CPU steal was excluded for wrong reads

- **Found by** a run on 60 machines, without any injected corruption.
- **Cause.** The comparison with a peer counted a pending read as wrong, unless a commit took over 1 s at that instant. [An earlier fix](bug-lost-get-excludes-node.md) gave the read 15 s, which a node with a queue can still exceed, since the comparison has a low priority.
- **Fix.** A pending read gives no verdict if the node's commit delay has exceeded 500 ms at any time during the comparison.
- **Test.** `FailoverScenarioTest.slowReadOfAnOwnerWhoseCommitsQueueIsNoWrongRead`, with commits of 700 ms. The fault was not reproduced on processes.
