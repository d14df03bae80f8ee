# One replay could starve another on the same stream

- **Found by** a model, as the rest of [the starvation of live subscriptions](bug-replay-starves-live-subscriptions.md).
- **Symptom.** On a slow link, a replay received nothing until another had ended. A replay of thousands of short segments also starved live subscriptions.
- **Cause.** A drained stream went to whichever catch-up finished its step first. One that needed a lookup found the stream full again, and ended.
  Segments of up to 256 KiB count as near the tail, so they filled the buffer of the live subscriptions.
- **Fix.** At each drain, the stream reserves 2 MiB, divided among its containers. Each gives its part to its longest-waiting subscription, which may send that
  much whenever its read ends. Subscriptions that were live and are still near the tail have a third buffer.
- **Rejected.** Serving the subscriptions strictly in order: one whose bucket is down would stop the others.
- **Cost.** Up to 4 MiB more for each stream, within the `deliveries` budget. A reservation can cost a GET for part of a buffer. Every replay progresses, but not at the same rate.
- **Tests.** `TailTest.replayOfShortSegmentsDoesNotStarveALiveSubscription` and `replaysProgressInRotationAlthoughAnotherContainerRefillsTheStream`.
  The first one's listener had an unbounded third buffer until a model's review found that. `SubscriptionBufferTest` covers the node's third buffer, its bound and the reservation.

Single runs of 30 s with a real node, 4 containers, 20 live subscriptions and 100 Mbit/s. Each delivered 371 to 374 MB.

| Replays | Measure | Before | After |
|---|---|---|---|
| 16 of 40 MB | Longest time without a byte for one replay | The whole run | 5.5 s |
| 2,500 of 200 kB | Longest lag of a live subscription | The whole run | 2 s |
