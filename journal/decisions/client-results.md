# Every client call gets its true result

Each fault was first reproduced on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| 50 of 100 acknowledged appends were not stored | Two openings of one writer id shared a batch, and so its token | The openings of one id run one after another |
| 6 of 8 `close` calls ended before their appends had a result | `flush` waited for the application's future | It waits for a sequence number |
| `client.close()` blocked for as long as a thread appended | It waited for an empty buffer that still accepted appends | The buffer closes first |
| A subscription missed 100 of 1,000 bytes | A checked exception ended a batch of callbacks | Each callback catches `Throwable` |
| One underscore in a host name stopped all appends and timeouts | gRPC's resolver threw in the task that drains appends | Another resolver for such names; a call that cannot start ends like a refused connection |

## An exception in a loop task

| Option | Assessment |
|---|---|
| Log and continue | The old behavior. A half-finished task can lose an append, which then has no timeout |
| Retry only the call whose handler threw | The handler may already have removed an append from its queue |
| Close the client | One malformed response would disable a long-lived process |
| **Fail all pending work, and stay usable** | Chosen. It needs a list of active writers, because an append in a writer's backlog is in no queue |

## An aborted handoff

A queue stops sending at a redirect, and nothing resumed it if the route returned to the same node. The first fix resumed it in the route
listener. That misses the case in which the target fails, because the route then reverts without notifying listeners. Now a queue waits only
while replies are outstanding, and the last reply always resumes it.

## Read errors on the node

The node rereads a missing object for a few seconds, and a store can answer 404 for longer. Making `DATA_CORRUPTED` retryable in the
container's queue would stall every writer behind one damaged row, because that queue uses go-back-N. The affected writer instead withdraws
its appends and resends them alone. The cost is that real damage fails an append only at the request timeout.

## Removing a writer's row

Removing an anonymous writer's row in `close` is unsafe: `getWriterId` may follow, and a resend with that id would apply twice. Throwing
from `getWriterId` would break working programs. The removal therefore waits until the writer is unreachable, or for `closeAndRemove`.

## Closed standard descriptors

The JVM opens its module image on the lowest free descriptor, so Java cannot tell that standard input was closed. The launcher occupies
closed descriptors first. `/dev/null` as input would make the command succeed with 0 bytes, so it uses a directory, which cannot be read.
