# Slow uploads delay the large appends of other clients (open)

- **Found as** a regression of the fix of [transfers that evicted each other](bug-slow-transfers-evict-each-other.md).
- **Symptom.** While 14 appends of 16 MiB each arrive at 256 KiB/s, another one on a fast link waits for 65 s, against the bound of 30 s for a call. On a real node, ten such uploads delayed appends of 1 MiB by 64 s.
- **Cause.** A request reserves its whole size in the budget `requests`, and keeps it while its rate would complete it within 2 minutes. Later requests wait for that memory. Small ones use the reserve.
- **Tried.** No fix. The earlier rule evicted the slow uploads, of which 33 of 60 then failed.
- **Workaround.** Send smaller appends on slow links.
- **Tests.** `FrameConnectionTest.slowUploadsThatFillTheBudgetDelayNoRequestBeyondTheBoundOfACall`, an expected failure for one tenant on the frame transport. With four slow uploads, `fewSlowUploadsDelayNoRequestOnAFastLink` passes.
