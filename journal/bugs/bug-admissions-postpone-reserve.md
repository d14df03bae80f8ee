# The takeover reserve opened one container every 3 s

- **Found by** an independent model tester of [the reserve](bug-takeover-waits-for-memory.md).
- **Symptom:** with 48 containers and a stalled budget, about 20 empty ones opened in 60 s, in 3 of 3 runs. Without the fault, all opened in 1.3 s.
- **Cause:** every grant counted as progress of the budget. A takeover that entered the reserve made the budget admit the next, so no other requested the reserve in that period.
- **Fix:** only a takeover that completes outside the reserve counts as progress.
- **Test:** `BlockedContainerTest.admissionsDoNotPostponeTheReserve`. Its first version, which opened all small containers at one instant after the large one, passed without the fix.
