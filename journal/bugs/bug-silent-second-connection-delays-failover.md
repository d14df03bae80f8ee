# A silent second connection to ZooKeeper delayed a failover by 6 s

It was a regression of a646110d, which [moved all writes to the second connection](bug-slow-zookeeper-repeats-failovers.md#the-rest-reads-waited-behind-writes).

- **Found by** an independent model tester, who dropped the packets of the controller's second connection, as a lost NAT entry does, and killed another node.
- **Symptom.** The longest append took 8.0 and 7.1 s, against 1.5 s without the dropped packets, and 1.4 and 1.7 s on 7e32b771. No data was lost.
- **Cause.** The write of the assignment waited until `TransactionConnection` timed out after 6 s. The pings on the first connection succeeded, so the controller did not resign.
- **Fix.** After any transaction without a response for 1 s, the node opens a third connection. A server commits that session after the writes that it has already received, so a slow write completes first.
  Otherwise the new connection replaces the silent one, and the transaction is repeated. A conflict of the repetition is an unknown outcome.
- **Cost.** One surplus session for each node when ZooKeeper becomes slow, and none while consecutive writes stay slow. A server with local sessions establishes it at once, so that first slow write then has an unknown outcome.
- **Remains.** A connection that falls silent directly after a slow write, or a replacement that does so before its first response, still takes 6 s.
- **Tests.** In `TransactionConnectionTest`: `writeOnASilentConnectionIsRepeated`, `conflictOfARepeatedWriteIsAnUnknownOutcome` and `consecutiveSlowWritesReplaceTheConnectionOnlyOnce`.

## Measurements

Real processes on five cores, at a load average of 80 to 150. The builds ran alternately.

| Scenario | 748fda27 | With the third connection |
|---|---|---|
| Dropped packets and a crash: the longest append, s | 8.1, 8.0, 7.9 | 3.1, 2.5, 2.3; 1.9 without dropped packets |
| Syncs of 1.9 s: the last stall after each of four crashes, s | 8, 8, 13, 15 | 8, 8, 8, 8 in both of two runs |

## Other options

With syncs of 1.9 s, a healthy connection is silent for 3.8 s during a write, so the duration alone does not distinguish the two faults. These options were judged from the code, and not built.

| Option | Risk |
|---|---|
| Time out after 1 s | With slow syncs every write fails, and each controller resigns during its first one |
| Repeat the write in the session after 1 s | Reads, watches and pings wait behind the repeated write, which caused the repeated failovers |
| `TCP_USER_TIMEOUT` | A proxy or load balancer acknowledges the packets that it then loses |
