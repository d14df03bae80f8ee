# Appends stall if the path to their owner drops large packets (partly open)

- **Found by** an independent model tester of the clients.
- **Symptom.** Plaintext appends to one node were still pending after 45 s, and no other node forwarded them. With TLS, they were forwarded within 5 s.
- **Cause.** The small ping on a new connection succeeded, so `OwnerPath` only ever replaced the stalled connection.
- **Fix.** After a stall, that ping has 2 KiB of padding, which the node returns. In the same case on real nodes, the longest append took about 5 s.
  The ping through a relay stays small, since it shares a connection with the route watch.
- **Failed attempt.** With 9 KiB in every probe, a client on 100 kbit/s missed the probe's timeout after a connection reset, and reported a healthy node, which lost its containers.
- **Still open.** A path that carries the padding, and drops only larger jumbo frames.
- **Cost.** One optional field in `PingRequest` and in `PingResponse`. With an older node, only the direction of the request is checked.
  After a stall, a plaintext probe needs about as much bandwidth as a TLS handshake.
- **Tests.** `OwnerPathTest.forwardsCallsIfThePathToTheOwnerDropsLargePackets` and `ProtocolTest.pingReturnsItsPadding`.
  `forwardsCallsIfThePathToTheOwnerDropsOnlyJumboFrames` is an expected failure.
