# A relay keeps a silent connection to the owner

- **Found by** an independent model tester of the client, in the code.
- **Symptom.** Two clients reached one of two real nodes only through the other. When the packets of the relay's one connection were dropped, their appends
  stalled for 49 s, although new connections worked.
- **Cause.** `RelayChannels` closes a channel after its last call, and the clients' calls and pings overlapped. The channel had no keepalive.
- **Fix.** It sends a keepalive after 10 s without data, and closes the connection if that or any TCP segment gets no answer in 10 s. The same case stalled for 11 s.
  The channels for heartbeats and handoffs are unchanged.
- **Cost.** Clients repeat the forwarded calls of a connection that stalls for that long.
- **Test.** `RelayKeepaliveTest`.
- **Regression, open and without a test.** An independent model tester found that at 100 to 200 kbit/s from relay to owner, the ping waits behind an append of
  0.5 to 2 MB, which then fails after 20 s. The fix stays, since a silent connection is the more common fault.
