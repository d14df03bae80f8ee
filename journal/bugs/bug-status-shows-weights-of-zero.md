# `cluster status` showed all weights as 0% during an upgrade

- **Found by** the [independent check](../experiments/independent-check-0.3.md), which also saw the first new node as unreachable directly after its start.
- **Cause.** The topology came from a node of a release that sends no weight, and the command printed the field's default.
- **Fix.** It prints `-`. Only an excluded or failed node has a weight of 0.
- **The unreachable node was not reproduced.** In an upgrade from 1519fd35, which sends weights, nine calls from the start of the new process on showed it as absent and then as up. The state means that a node has not answered in 2 s,
  which we infer was true of a starting JVM.
- **Test.** `ClusterStatusFormatterTest.nodeOfAServerThatSendsNoWeightsHasNone`.
