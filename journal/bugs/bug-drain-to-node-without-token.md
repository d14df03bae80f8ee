# A drain moved containers to a node that refused their writers

Found by a model reviewer, and reproduced by an independent model tester of the recorded bugs.
About half of the writers of a 0.1.0 client failed, since it does not retry a refusal.

**Cause.** A node that lacked a token or grant only got a penalty in drains and failovers.

**Fix.** It receives containers only if no other node can.

**Failed attempt.** The first version ranked such a node with the degraded ones even if it was the only other node, so a stalled container did not move. An independent model tester found that; `ProgressPolicyTest` covers it.

**Cost.** During a rolling change of credentials, up to half of the nodes take no share of a drain, and balancing does not relieve them.

**Test.** `ControllerTest.drainAvoidsMemberThatLacksCredential`.
