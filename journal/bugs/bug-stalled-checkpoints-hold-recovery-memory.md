# Stalled checkpoints held the recovery budget

- **Found by** an independent model tester of the core.
- **Symptom.** A container whose pack and segment PUTs failed moved with 240 MB of live log. A healthy container that the same node took over later served
  until its live log had 512 chunks. Its appends then stopped until the fault ended, 47 s later.
- **Cause.** A checkpoint keeps the inherited chunks that it has read until its uploads end. Two checkpoints of one container held the node's whole budget for that.
- **Fix.** The inherited chunks of one container may hold half of the budget, or those of one checkpoint if that is more.
- **Cost.** By default, a container checkpoints 64 MB of inherited log at a time instead of 128 MB, so a larger log can take twice as long. This was not measured.
- **Left open by that fix.** Two such containers fill the budget. By the code, so can one if the budget is below its default, or with its copies of appends under 4 KiB.
  A stalled checkpoint would have to release its bytes and read them again. That was not built: a second read can find other damage, and a key whose upload
  is in doubt must get the same content.
- **Tests.** In `BlockedContainerTest`: `stalledCheckpointsOfOneInheritedLogLeaveRecoveryMemory`, and `stalledCheckpointsOfSeveralInheritedLogsLeaveRecoveryMemory`.

## Closed

[Eviction](../decisions/evictable-log.md) replaced the rules above, and the expected failure is an ordinary test.
