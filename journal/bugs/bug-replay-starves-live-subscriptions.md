# A replay starved the live subscriptions of its client

Found by an independent model tester of the clients.
On 100 Mbit/s, 20 live subscriptions lagged by up to 60 s behind 16 replays.

**Cause.** A live subscription paused whenever the stream was full. Replays, which have their bytes loaded, refilled the stream before its catch-up had finished a lookup.

**Fix.** Subscriptions within 256 KiB of the tail have a second buffer on the stream. [Starvation among replays](bug-replay-starves-other-replays.md) was fixed later.

**Cost.** Up to 4 MiB more for each stream, within the `deliveries` budget.

**Test.** `TailTest.subscriptionNearTheTailPassesAReplayOnAFullStream`.
