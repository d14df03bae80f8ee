# `verifyReplay` never worked for appends with an event time or an attribute

Found by an independent model tester. The verification succeeded, but the first resend failed the writer with `SEQUENCE_EXPIRED`, at every restart.

**Cause.** The client compared a resend by the size of its payload and annotation. The digest has only the payload's size.

**Fix.** It uses the payload's size.

**Test.** `ApiEndToEndTest.verifiedReplayAcceptsAppendsWithEventTimes`.
