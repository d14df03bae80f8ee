# Inherited logs that could not checkpoint blocked other takeovers

**Found by** a model's review, and reproduced by an independent model tester.

**Symptom.** Three containers with large logs could not checkpoint, and empty containers on their node did not open.

**Cause.** Their headers filled the takeover budget and its overdraft, and memory is granted in order of admission.

**Fix.** Once no takeover has completed within the budget for 2 s, the waiting takeovers pass through a reserve, one at a time. One that exceeds it is abandoned, as
after a crash, so that it cannot block the reserve. It queues again, and tries the reserve after twice the delay, up to 32 s.

**Rejected.** Letting small takeovers pass does not suffice, since no memory may be free. Exempting them would add their headers, for any number of containers, to the heap bound.

**Failed attempt.** One limit for headers and reads had to exceed a round of reads, and so let large logs in. `TakeoverMemoryTest` rejected that.
The first version also [took any grant for progress](bug-admissions-postpone-reserve.md). Each use of the reserve admitted another takeover, so an independent model tester saw only one container open every 3 s.

**Cost.** While the budget is stalled, the heap holds up to an eighth more headers (6 MiB by default), and one round of reads.
Memory is finite, so a container whose headers exceed what is left of that still waits for a checkpoint, or for a move to another node.

**Test.** `BlockedContainerTest.inheritedLogsThatCannotCheckpointStopNoOtherTakeover`.

## A takeover whose PUTs failed held the reserve

**Found by** independent model testers of that fix. On real nodes, 7 to 9 healthy, empty containers stayed closed for all 60 s of the fault.

**Cause.** A takeover left the reserve only when it ended, and it retries its requests without a limit.

**Fix.** A takeover that queues for the reserve preempts the one in it, if the store has answered none of that one's requests for the waiter's own delay. The preempted
one is abandoned, and its delay doubles. So on a slow store the delays grow until they exceed its latency. The queue is ordered by delay, so a new takeover precedes those that keep failing.

**Rejected.** A limit on the time in the reserve: a takeover that needs longer would never finish while others wait.

**Cost.** Each failing takeover delays those that started with it by 2 to 4 s. Requests of over 2 s can cost a takeover in the reserve a few restarts.

**Tests.** In `BlockedContainerTest`: `takeoverWhosePutsFailReleasesTheReserve`, `repeatedlyFailingTakeoversDoNotPrecedeANewOneInTheReserve` and `takeoversWithSlowPutsAllPassThroughTheReserve`.

## Left open by those fixes

While the budget is stalled, **a log that exceeds the reserve** waits without a bound. Its headers need heap that only a checkpoint of another container can free;
a fix would have to drop the headers of served containers and read them back. Test: `BlockedContainerTest.largeLogIsTakenOverWhileOthersCannotCheckpoint`.

## Closed

[Eviction](../decisions/evictable-log.md) replaced the rules above, and the expected failure is an ordinary test.
