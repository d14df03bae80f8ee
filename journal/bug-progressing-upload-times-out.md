# An upload timed out while it was being acknowledged

Found by an independent model tester of the clients.
200 MB over 10 Mbit/s ended with exit code 6 after 162 MB.

**Cause.** An append's timeout ran from its submission, behind up to 256 MiB of its own writer.

**Fix.** Each acknowledgement restarts the timeout of the writer's later appends. That of a resend does not: a first version counted it, and failed the check that a wait for resends is bounded.

**Cost.** An append can take longer than the request timeout while its writer progresses.

**Test.** `CongestionTest.acknowledgementRestartsTimeoutOfLaterAppends`.
