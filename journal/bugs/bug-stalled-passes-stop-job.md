# Hanging passes of 128 containers stop their job on the node

Known since [passes were limited](bug-many-containers-exhaust-heap.md), and reproduced in the simulator. Open.

**Symptom.** While the store requests of 128 containers hang in one background job, the node's other containers do not run that job. It resumes with the requests.

**Cause.** A pass holds one of 128 permits, and its reads are retried without a limit.

**What stands in the way.** The permits bound the heap of the passes. Three fixes were rejected by analysis, and none was built.

| Option | Objection |
|---|---|
| An overdue pass returns its permit | The heap again grows with the stalled containers |
| A separate limit for containers that are known to be stalled | All jobs of a container start within seconds, before the first is overdue |
| A pass is cancelled after a timeout | It may leave intents pending, and it shares its table GETs with appends |

**Test.** `TableOutageIsolationTest.jobRunsInOtherContainersWhileItHangsInMany`.
