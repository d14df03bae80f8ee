# A continued upload stored bytes twice

**Found by** an independent model tester of the clients.

**Symptom.** A partition failed `segment append`. The documented continuation exited with 0. Seconds later the kernel retransmitted the
first process's socket buffer, and the node appended its last 800 bytes again.

**Cause.** The first command's appends were unconditional, and nothing fenced its random writer id.

**Fix.** `InputAppender` makes each append conditional, counting from the length at the start, so a delayed one can apply only at its own
offset. `OFFSET_MISMATCH` proves a concurrent writer. Without `--expected-offset`, the command then reopens its writer, resends the
refused payloads and continues unconditionally. The documented continuation never applied to such a segment, whose length is no position in the file.

Rejected without building: one writer id for all commands makes concurrent commands fence each other, and retrying conditionally at the
new length starves beside a busy writer.

**Cost.** Beside another writer, one more `OpenWriter` and one resend of the appends in flight, once per command.

**Tests.** `CommandEndToEndTest.delayedAppendOfFailedUploadDoesNotFollowItsContinuation` and `appendContinuesAfterAnotherWritersAppend`.
