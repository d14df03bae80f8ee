# Slow catch-ups kept their permits (partly open)

- **Found by** a model, during the fixes of subscriptions.
- **Symptom.** Of one tenant's 600 subscriptions that each raised their limit once a second, 152 received nothing in 60 simulated seconds.
- **Cause.** A node has 512 permits, of which one tenant gets 448. A catch-up yielded its permit only after 16 MiB, after 2 s without a delivery,
  or if its limit was at the end of a loaded buffer. It kept that buffer's share of the read budget in the same way.
- **Fix.** While any reader waits for a permit or for memory, a catch-up that stops at its limit yields 10 s after it first did so. That discards its buffer, so
  the next one reads only what this one delivered, and at least 64 KiB. Each catch-up that delivers all of that doubles it, or removes the bound if nobody waits.
- **Cost.** Under contention, a slow subscription needs a GET for each turn. A later one waits about 10 s for each 448 before it, or each 50 with buffers of 4 MiB.
- **Test.** `TailTest.slowCatchUpsDoNotExcludeLaterOnes`.

## Still open

- **Found by** an independent model tester of that fix.
- **Symptom.** Of 300 slow replays on a real node, 49 more received their first byte every 10 s, the last after 66 s. The bound of 30 s thus fails from about 150.
- **Cause.** The first turn of each catch-up holds a full buffer for `CatchUp.QUANTUM_DURATION`. No fix was tried.
- **Test.** `TailTest.subscriptionsBehindHundredsOfSlowCatchUpsStartWithin30Seconds`, an expected failure.
