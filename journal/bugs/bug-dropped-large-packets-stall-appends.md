# Appends stall if the path to their owner drops large packets

- **Found by** an independent model tester of the clients.
- **Symptom.** Plaintext appends to one node were still pending after 45 s, and no other node forwarded them. With TLS, they were forwarded within 5 s.
- **Cause,** from the code. The small ping on a new connection succeeds, so `OwnerPath` only ever replaces the stalled connection.
- **Tried.** Padding the ping and its response. With 9 KiB in every probe (810246cd), a client on 100 kbit/s missed the probe's timeout, and reported a healthy node.
  With 2 KiB, and only after a stall (ea6b4d07), the appends were forwarded within about 5 s. But an independent model tester's client on 200 to 500 kbit/s
  then got healthy nodes excluded in 5 of 9 runs, against none before. Both were undone. Reporting a node only after a failed small probe is untried.
- **Test.** `OwnerPathTest.forwardsCallsIfThePathToTheOwnerDropsLargePackets`.

## Closed

The padding of 2 KiB is back, for the probes of relays too. A report no longer excludes a node that its peers reach, which was why it had been undone.
