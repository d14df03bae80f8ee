# With a slow ZooKeeper, one crash caused repeated failovers

- **Found by** an independent model tester, who delayed each sync of three ZooKeeper servers by 1.9 s, and killed one of three nodes.
- **Symptom.** The controller changed every few seconds, new owners lost their containers again, and appends still stalled 70 s after the crash.
- **Causes.** A server answers a session in order, so a node received nothing during its own write, and counted ZooKeeper as lost after 1.8 s. A takeover also needs two or three writes, which exceeded the 6 s of a stall.
- **Fix.** For 30 s after a request has taken 0.8 s, only a closed connection or 6 s of silence count (`ResponseMonitor`), and a takeover may take three times as long.
- **Result.** With the first change alone, the script's stalls ended after 23 and 38 s. With both, they ended after 11 to 15 s in four crashes, and after 34 s in a fifth.
- **Rejected.** Leaving a container on any node that reports it as opening. A target without ZooKeeper would then succeed a failed owner.
- **Open.** The fifth crash was the controller's. Its successor needed 21 s for its polls and its claim, each of which is a write. And an idle node learns only from its first write that ZooKeeper is slow, so it can lose a container once.
- **Tests.** `FailoverScenarioTest.crashWithSlowZooKeeperWritesCausesOneFailover` and `takeoverThatWaitsForSlowZooKeeperWritesIsNoStall`.
