# A client's report excluded a working node

- **Found by** a review of the failover rules, and by an independent model tester with an expired client certificate.
- **Symptom.** A principal that could only read an unused prefix called `ReportUnusableNode`. The idle node handed off its containers and failed `/readyz`.
- **Cause.** A report and 2 s without a direct append sufficed. A report also kept containers away from a node.
- **Fix.** A report counts only if forwarding may fail too: a monitor has lost the node, or the node lacks a credential. A cluster administrator, who could
  drain the node anyway, is also believed if no call reaches the node.
- **Rejected.** Counting only writers, or only nodes that receive forwarded appends: one writer could still exclude any idle node.
- **Cost.** If only clients below `admin` cannot reach a node, their calls are forwarded for as long as the fault lasts.
- **Test.** `ProgressPolicyTest.reportAloneNeitherExcludesMemberNorKeepsItEmpty`, and `ForwardingAuthorizationTest`.
