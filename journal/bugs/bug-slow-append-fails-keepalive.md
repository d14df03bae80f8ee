# A forwarded append on a slow link failed its keepalive

- **Found by** an independent model tester of [the relay's keepalive](bug-relay-keeps-silent-connection.md), which had caused it.
- **Symptom.** With 200 kbit/s from the relay to the owner, an append of 2 MB failed after 20 s with `Keepalive failed`.
- **Cause.** The relay's PING waited behind the payload, and the owner sent nothing meanwhile.
- **Fix.** While a gRPC request arrives, a node sends a PING every second, as it does on a frame connection. Any frame satisfies gRPC's keepalive,
  and a silent connection still fails it. The same append on real nodes succeeded in 84 s.
- **Cost.** 17 bytes a second in each direction. One DATA frame of 16 KiB must still arrive within 20 s.
- **Test.** `ProtocolTest.slowRequestIsAnsweredWithKeepalives`.
