# A restart of MinIO ended epochs

Found by an independent model tester of recorded histories.
Four restarts with SIGTERM caused 7 container failures, and none with SIGKILL. Clients saw only retryable errors.

**Cause.** MinIO answers 499 while it shuts down, which counted as a permanent refusal.

**Fix.** That status is transient.

**Cost.** None.

**Test.** `S3ResponsesTest`.
