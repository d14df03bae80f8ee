# A few prefix subscriptions filled a node, and then delivered nothing

- **Found by** an independent model tester (R53).
- **Symptom.** One client had 18 prefix subscriptions on three default nodes with 256 containers. After a crash, some segments delivered nothing for the 90 s observed, without an error.
  With more memory, the 17th subscription to one node never started.
- **Cause.** A subscription had a call for each container, and each was charged 36 KiB, whatever it followed. The client repeated `OVERLOADED` without a report. All calls shared one connection,
  on which gRPC queues those beyond 4,096 without a timeout.
- **Fix.** A subscription has [one call for each node](../decisions/prefix-sessions.md), and a container costs 384 bytes. The client opens a further connection for each 256 calls, and reports a refusal that lasts 5 s to the listener.
- **Remains.** A released client still makes a call for each container, now charged about 4.5 KiB, and still queues those beyond 4,096. So does a new client, beyond a node's `max-streams-per-connection` below 256.
- **Test.** `PrefixCapacityTest`. `ConnectionCallLimitTest` makes the released client's calls, and is an expected failure: call 4,097 gets no answer, while the same call on another connection delivers.
  A refusal by the node would not help, since that client repeats `OVERLOADED` without a report.
