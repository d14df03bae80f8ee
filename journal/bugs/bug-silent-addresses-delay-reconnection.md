# Many silent addresses delay a client's reconnection

- **Found by** an independent model tester of the client, whose calls took 19 s after the loss of 18 nodes.
- **Symptom.** A client knew 60 addresses, of which 59 dropped all packets. A real node restarted at the last one and served after 13 s, but appends took 35 s.
- **Cause.** `RouteWatcher` tried two addresses at a time, and each unanswered attempt counted toward a longer timeout, of up to 10 s.
  One round over 60 silent addresses can then take three minutes.
- **Fix.** While no node answers, there is one further watch for each seven addresses, with a constant timeout, so a round takes under 9 s.
  The first answer ends all but two watches. The same case took 12 s, the time of the restart.
- **Cost.** A client that reaches no node attempts a connection to each address about every 9 s.
- **Test.** `SilentAddressesTest`.
