# A slow replay blocked other clients of its principal

Found by an independent model tester of the clients.
While one client replayed 1,000 segments on 100 Mbit/s, another received nothing for 60 s.

**Cause.** Paused catch-ups kept their permits and memory, because each drain of their stream restarted their timeout although they delivered nothing.

**Fix.** Only a delivery restarts the timeout.

**Cost.** A catch-up that waits over 2 s for its stream reads its bytes again.

**Test.** `TailTest.resumptionsWithoutADeliveryDoNotKeepTheReadAhead`.
