# A slow table GET for a resend delays the other appends of its container

An independent model tester suspected it from the code, and the simulator reproduces it. Open.

**Symptom.** If the original of a resend is checkpointed and its block is not cached, all later mutations of the container wait for that GET.

**Cause.** A container applies requests in arrival order, and compares resends before it applies them. The load of any uncached row stops the queue in the same way.

**What stands in the way.** A request holds the appends of many segments, and all its operations go into one log chunk. Overtaking needs requests that are split by writer. Refusing the resend after a timeout would
make the client resend again, and each attempt would stop the queue. Neither was built.

**Test.** `TableOutageIsolationTest.appendDoesNotWaitForTheTableReadOfAnotherSegmentsResend`.
