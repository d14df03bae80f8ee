# Appends stalled if the path to their owner dropped large packets

- **Found by** an independent model tester of the clients.
- **Symptom.** Plaintext appends to one node were still pending after 45 s, and no other node forwarded them. With TLS, they were forwarded within 5 s.
- **Cause.** The small ping on a new connection succeeded, so `OwnerPath` only ever replaced the stalled connection.
- **Fix.** That ping has 9 KiB of padding, which the node returns. In the same case on real nodes, the longest append took 5.1 s.
  The ping through a relay stays small, since it shares a connection with the route watch.
- **Cost.** One optional field in `PingRequest` and in `PingResponse`. With an older node, only the direction of the request is checked.
  Below about 100 kbit/s the ping can miss its 2 s, and the client then reports a healthy owner and uses a relay.
- **Tests.** `OwnerPathTest.forwardsCallsIfThePathToTheOwnerDropsLargePackets` and `ProtocolTest.pingReturnsItsPadding`.
