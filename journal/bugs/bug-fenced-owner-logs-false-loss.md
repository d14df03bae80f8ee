# A fenced owner logged a false loss

**Found by** an independent model tester that checked clients' histories.

**Symptom.** A resumed owner logged `the store may have lost a log chunk` on an intact store. The runbook then says to resend.

**Cause.** It logged when it applied an append whose acknowledged sequence it lacked. A successor had acknowledged that sequence. Only the
reply waited for a proof of ownership.

**Fix.** The log line waits for an ownership probe too.

**Cost.** At most one probe in an epoch.

**Test.** `LossReportTest`.
