# A hanging log PUT got no copy on a limited link

Found in the trace of a run on 15 machines, whose longest stall of 10.6 s had been attributed to a move.
Two seconds after that move, one log PUT of 1.3 MB got no answer for 7.5 s, until the container failed over. The 15 later slots were answered within 150 to 500 ms by the same bucket.

**Cause.** The trace does not show copies, so this follows from the code. For three minutes after a queue on the link, large copies share a balance of 2 MiB. A few wasted copies of large chunks keep it negative,
and each refusal doubles the wait for the next attempt.

**Fix.** The first copy of a log PUT that eight later ones of its session have overtaken ignores that balance, and is still charged to it. Such a PUT waits in no queue that its copy would lengthen.
The fix has not run on a real congested link.

**Test.** `OvertakenLogPutTest`.
