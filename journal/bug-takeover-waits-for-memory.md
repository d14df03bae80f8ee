# Inherited logs that could not checkpoint blocked other takeovers (partly open)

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

## Still open

Both cases need a stalled budget. Their tests are expected failures in `BlockedContainerTest`.

- **A log that exceeds the reserve** waits without a bound, as described under the cost. Test: `logThatExceedsTheReserveIsTakenOverWhileOthersCannotCheckpoint`.
- **A takeover whose PUTs fail holds the reserve,** because it leaves only when it ends, and retries its PUTs without a limit. Independent model testers of the fix found this:
  on real nodes, 7 to 9 healthy, empty containers stayed closed for all 60 s of the fault. No fix was tried. One could abandon a takeover that has held the reserve for
  some seconds while others queue for it. Test: `takeoverWhosePutsFailReleasesTheReserve`.
