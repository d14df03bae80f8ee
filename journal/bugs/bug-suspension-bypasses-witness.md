# A suspended owner bypassed a healthy witness

Found by an independent model tester. A machine was suspended for 12 s with both of its clocks stopped, and the store lost the log seal and both fences of its epoch. It then acknowledged an append at an offset that the new owner had used, although ZooKeeper had the revocation.

**Cause.** The first request on the expired session failed at once. A failure permits a commit without the witness unless the node has just paused, and only its own clocks could show a pause.

**Fix.** The response to the commit's PUT precedes the request to the witness, and its `Date` shows the suspension. A rise of the store's time by over 2 s between two ticks now counts as a pause. Waiting for a failed reconnection instead would need no clock, but delays every fallback after a lost connection.

**Cost.** If the store's clock steps forward while ZooKeeper is down, commits wait for 4 s, once.

**My first version caused a new bug**, which a model reviewer found on real processes. With one of ten store servers 5 s ahead, the estimate rose again and again, and appends stalled for 17 s without ZooKeeper. Only one rise now counts in each outage (`repeatedRisesOfTheStoreClockDelayTheFallbackOnlyOnce`).

**Remains.** A read asks the witness beside its probe of the store, so its first failure can precede that response. It would also need the loss of the next epoch's record.

**Test.** `NodeWitnessTest.failuresThatFollowAPauseDoNotPermitTheFallback`, with both clocks stopped.
