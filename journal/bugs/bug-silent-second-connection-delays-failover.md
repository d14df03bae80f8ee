# A silent second connection to ZooKeeper delays a failover by 6 s

Open. It is a regression of a646110d, which [moved all writes to the second connection](bug-slow-zookeeper-repeats-failovers.md#the-rest-reads-waited-behind-writes).

- **Found by** an independent model tester, who dropped the packets of the controller's second connection, as a lost NAT entry does, and killed another node.
- **Symptom.** The longest append took 8.0 and 7.1 s, against 1.5 s without the dropped packets, and 1.4 and 1.7 s on 7e32b771. No data is lost, and the bound of 30 s holds.
  The crash must come within 6 s of the first dropped packet, because the silent connection closes then.
- **Cause.** `CuratorSession.setData` waits for the write of the assignment until `TransactionConnection` times out after 6 s, and blocks the request executor meanwhile.
  The pings on the first connection succeed, so the controller does not resign.
- **Test.** `TransactionConnectionTest.writeOnASilentConnectionIsRepeated` is expected to fail.

## Options

With syncs of 1.9 s, a healthy connection is silent for 3.8 s during a write, so the duration alone does not distinguish the two faults. These options were judged from the code. None was built or measured.

| Option | Risk with a slow ZooKeeper |
|---|---|
| Time out after 1 s | Every write fails, and each controller resigns during its first one |
| Repeat the write in the session after 1 s | Reads, watches and pings wait behind the repeated write, which caused the repeated failovers |
| After 1 s, open a third connection, and repeat the write if that is established first | Each slow write creates a session, which needs a sync of its own and can delay the takeover's next write |

The third is the most promising: a server commits the new session after a write that it has already received, so a slow write should complete first.
It must be measured with slow syncs, and a conflict of the repeated write must count as an unknown outcome, because the original may have been applied.
