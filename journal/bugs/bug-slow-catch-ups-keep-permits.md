# Slow catch-ups kept their permits

- **Found by** a model, during the fixes of subscriptions.
- **Symptom.** Of one tenant's 600 subscriptions that each raised their limit once a second, 152 received nothing in 60 simulated seconds.
- **Cause.** A node has 512 permits, of which one tenant gets 448. A catch-up yielded its permit only after 16 MiB, after 2 s without a delivery,
  or if its limit was at the end of a loaded buffer. It kept that buffer's share of the read budget in the same way.
- **Fix.** While any reader waits for a permit or for memory, a catch-up that stops at its limit yields 10 s after it first did so. That discards its buffer, so
  the next one reads only what this one delivered, and at least 64 KiB. Each catch-up that delivers all of that doubles it, or removes the bound if nobody waits.
- **Cost.** Under contention, a slow subscription needs a GET for each turn. A later one waits about 10 s for each 448 before it, or each 50 with buffers of 4 MiB.
- **Test.** `TailTest.slowCatchUpsDoNotExcludeLaterOnes`.

## The turns were too long

- **Found by** an independent model tester of that fix.
- **Symptom.** Of 300 slow replays on a real node, 49 more received their first byte every 10 s, the last after 66 s. The bound of 30 s thus failed from about 150.
- **Cause.** Each turn took 10 s however many waited, and the first one held a full buffer. Also, once a catch-up had yielded its permit, the others saw no
  waiter until the next request for one, so only a few of them yielded for each batch of new limits.
- **Fix.** A turn lasts 5 s divided by the number of waiters for each holder, and at least 0.9 s. Queued subscriptions count as waiters.
  While readers wait for memory, a catch-up of unknown rate reads only up to its limit, and at least 64 KiB.
- **Result.** One run each on a real node: the last first byte came after 12 s for 300 replays of 8 MB, after 33 s for 1,000, and after 19 s for 2,000 of 2 MB.
- **Cost.** Under contention, a slow subscription needs a GET about every 5 s.
- **Test.** `TailTest.subscriptionsBehindHundredsOfSlowCatchUpsStartWithin30Seconds`.

## Left open by those fixes

A node gives only a few hundred turns per second, and fewer while full buffers hold its memory, so the bound of 30 s still fails from about 1,000 slow replays.
Without a minimum turn, a replay with a small window would need a GET for each window; that was not built.
Test: `TailTest.subscriptionsBehindManyThousandsOfSlowCatchUpsStartWithin30Seconds`.

## Closed

A catch-up that has loaded its bytes now [returns its permit](../decisions/credits.md), and waits for credit with only its memory.
