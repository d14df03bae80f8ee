# One replay can starve another on the same stream (open)

- **Found by** a model, as the rest of [the starvation of live subscriptions](bug-replay-starves-live-subscriptions.md).
- **Symptom.** On a slow link, a replay can receive nothing until another has ended. A replay of thousands of short segments also starves live subscriptions.
- **Cause,** from the code. A drained stream goes to whichever catch-up finishes its step first. One that needs a lookup can find the stream full again, and end.
  Segments of up to 256 KiB count as near the tail, so they fill the buffer of the live subscriptions.
- **Tried.** No fix was built. Keeping the lookup's result is not enough, since the first read is asynchronous too. The stream must reserve its
  buffer for waiting subscriptions in order, across containers.
- **Test.** `TailTest.replayOfShortSegmentsDoesNotStarveALiveSubscription`, an expected failure. Starvation among long replays has no test:
  in three attempts with 2 and 64 replays of one container, the simulation served all of them. Its lookups take no time.
