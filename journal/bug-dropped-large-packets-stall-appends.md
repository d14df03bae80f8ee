# Appends stall if the path to their owner drops large packets (open)

- **Found by** an independent model tester of the clients.
- **Symptom.** Plaintext appends to one node were still pending after 45 s, and no other node forwarded them. With TLS, they were forwarded within 5 s.
- **Cause,** from the code. The small ping on a new connection succeeds, so `OwnerPath` only ever replaces the stalled connection.
- **Tried.** No fix yet. The ping and its response could be padded beyond one packet, which needs new fields.
- **Test.** `OwnerPathTest.forwardsCallsIfThePathToTheOwnerDropsLargePackets`, an expected failure.
