# With a slow ZooKeeper, one crash caused repeated failovers

- **Found by** an independent model tester, who delayed each sync of three ZooKeeper servers by 1.9 s, and killed one of three nodes.
- **Symptom.** The controller changed every few seconds, new owners lost their containers again, and appends still stalled 70 s after the crash.
- **Causes.** A server answers a session in order, so a node received nothing during its own write, and counted ZooKeeper as lost after 1.8 s. A takeover also needs two or three writes, which exceeded the 6 s of a stall.
- **Fix.** For 30 s after a request has taken 0.8 s, only a closed connection or 6 s of silence count (`ResponseMonitor`), and a takeover may take three times as long.
- **Result.** With the first change alone, the script's stalls ended after 23 and 38 s. With both, they ended after 11 to 15 s in four crashes, and after 34 s in a fifth.
- **Rejected.** Leaving a container on any node that reports it as opening. A target without ZooKeeper would then succeed a failed owner.
- **Tests.** `FailoverScenarioTest.crashWithSlowZooKeeperWritesCausesOneFailover` and `takeoverThatWaitsForSlowZooKeeperWritesIsNoStall`.

## The rest: reads waited behind writes

The fifth crash, and a later run of 38 s, had one cause. The second connection was opened only for 16 transactions in 4 s, which a slow ensemble never completes. So the witness always had a write in the node's
session, and each read waited for up to two syncs. A poll has two reads and a write, and blocked the thread that writes the assignment. The client's timeout of 4 s also closed the connection.

| Change | Removes |
|---|---|
| Every transaction uses the second connection, which stays open and is replaced at once | Reads, watches and pings behind writes |
| The writes of a poll and of its answer do not block the request executor | Failovers behind polls |
| A ping runs beside a write of the assignment | A chain of controllers, each of which resigns during its first slow write |
| ZooKeeper counts as slow until a write is fast | The same chain after 30 idle seconds, with a standalone server or a single connection |

| Build | Last stall after each crash, s |
|---|---|
| 7e32b771 | 38; the script stops at the first failure |
| With the first two changes | 8, 8, 8, 13 |
| With all four | 8, 12, 12, 8 |

The minimum is two writes in a row, the assignment and the revocation, which is 7.6 s. The last two changes came from a simulated trace, and were not timed alone.

- **Cost.** An idle node keeps a second session, with a ping every 2 s. A controller whose writes hang while its reads succeed resigns after 6 s instead of 1.8 s.
- **The simulation** kept delaying all of a session's responses behind its writes, as with one connection. Its two tests then failed for 11 of 48 seeds, and passed only with their own three.
  It now delays only the transaction's response, and they pass for all 48. The earlier model still describes a standalone server.
- **Remains.** [A standalone server](bug-slow-standalone-zookeeper-delays-failover.md) queues reads behind every sync, so they stay slow there. With that model and syncs of 2.5 and 3.5 s, 11 of 48 simulated runs repeat a failover or are not final after 20 s, against 14 before.
- **Tests.** In `TransactionConnectionTest`: `pendingWritesDelayNoRead`, `writesThatBreakTheirConnectionLeaveTheSessionConnected` and `memberIsNotStaleWhileItsFirstWriteOfTheAssignmentIsPending`.
