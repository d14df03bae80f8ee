# Slow catch-ups keep their permits (open)

- **Found by** a model, during the fixes of subscriptions.
- **Symptom.** Of one tenant's 600 subscriptions that each raise their limit once a second, 152 receive nothing in 60 simulated seconds.
- **Cause.** A node has 512 permits, of which one tenant gets 448. A catch-up yields its permit only after 16 MiB, after 2 s without a delivery,
  or if its limit is at the end of a loaded buffer.
- **Tried.** No fix was built. Yielding after a fixed time discards the loaded buffer, so each turn would cost a GET for a few small windows.
  A fix should also limit a catch-up's reads to its window.
- **Test.** `TailTest.slowCatchUpsDoNotExcludeLaterOnes`, an expected failure.
