# Structure review of version 0.3.0

A language model that wrote none of the code followed the four paths of [the architecture guide](../../docs/architecture.md) at bb7cccca, by reading. It read the
server's and the container's classes of each path. Of the client and of the classes below `SegmentReader`, it read only the class comments.
The comparison is with an earlier model review of version 0.2.0 (9b870776).

| Path | One direction? | Against 0.2.0 |
|---|---|---|
| Append | Down to `GroupCommit`. `EpochLog` pulls from it, and a commit resumes the queue | Better: one class decides a commit, where four shared the rule |
| Read | Yes, apart from retries | Unchanged: six layers retry, without a shared deadline |
| Takeover | Down to `EpochRecovery`, with four callbacks upward | Better in `ContainerLifecycle`; still three nested retry loops |
| Failover | Between the classes, yes. Inside a plan, no | About the same: the policies still share one mutable builder |

| Lines of product code, without test tools | 0.2.0 | 0.3.0 |
|---|---:|---:|
| All modules | 83,599 | 128,768 |
| `ContainerLifecycle` | 652 | 513, and 302 in `TakeoverLoop` |
| `BucketEditor` | 579 | 299 |
| `Takeover` | 525 | 592 |
| `EpochLog` | 358 | 582 |
| `EpochOwner` | 410 | 488 |
| `ClusterAgent` and `Controller` | 577 | 671 |

## An append

`AppendStream` → `SegmentContainer` → `ContainerLifecycle` → `EpochOwner` → `CommandProcessor` → `StateMachine` → `GroupCommit` ⇄ `EpochLog`.

Control turns back in three places:

- `EpochLog` pulls each chunk through `EpochLog.Source`, so that operations wait unencoded. The flag `pulling` guards the reentry.
- `EpochOwner.onCommitted` calls `CommandProcessor.processQueue`, which can write the next chunk, all inside the loop of `EpochLog.commitStoredChunks`.
- `EpochLog` reaches the fences, the journal and the witness through `GroupCommit`, whose five methods for that only forward to `CommitProtocol`. `EpochLog` could take the protocol directly.

Shared rules:

- **When a chunk is written.** `CommitPolicy` has the period, `CommitSchedule` the tick, and `GroupCommit` the hold, the overdue requests and the size. `HandoffPoller` and the Kafka writer expedite it from outside.
- **Whether a log is fast** has two definitions: `FenceLease.isLogFast` (GETs, with the median of `RequestTracker`) and `CommitPolicy.FAST_LOG_LATENCY` (commits). The first is in a fencing class, and also sets the commit rate.
- **When the live log is full.** `GroupCommit.isLiveLogFull` and `EpochOwner.getLiveLogFraction` each compare the same two limits.

`EpochOwner` still does wiring, memory policy and bucket health.

## A read

`RangeReadCall` → `SegmentContainer` → `ContainerLifecycle` → `SegmentQueries` → `SegmentReader` → `SegmentSource` → `ExtentReader` → `ChunkReader`.

- Control turns back only after a renewal of the epoch. `SegmentContainer.startAttempt` repeats the open, and `ResumingRangeRead` a running read, so two classes implement that rule.
- The layers that retry are the same as in 0.2.0: `RoutedOperation`, `ResumingRangeRead`, `SegmentContainer`, `Rereader`, `OwnerObjectStore` and `StoreScheduler`.
- `SegmentQueries.readLinearizably` is the one place that confirms a query. Each kind of subscription calls `OwnershipConfirmer` itself.
- `SegmentContainer` translates ids, and also has the rule for a read below a fork.
- `RangeReadCall` verifies receipts itself, as `RequestRouter` does for unary calls. The principal is now a parameter, and no longer thread-local state.

## A takeover

`ContainerSupervisor` → `ContainerLifecycle` → `TakeoverLoop` → `EpochTransition` → `Takeover` → `EpochRecovery`.

Control turns back through four callbacks:

- `TakeoverLoop.Listener` has six methods. One of them, `onClaimed`, must call the loop again (`adoptClaimedScope`), and `evictEpoch` ends a *serving* epoch.
- `Takeover.setStateCheck` and `setPositionCheck` run code of `EpochTransition` inside a claim.
- `EpochRecovery.seal` calls `Takeover.revokeEpoch`, up to twice.

Shared rules:

- **Retries** are in three loops: `ContainerSupervisor.followRole` (a new instance), `TakeoverLoop` (a new attempt) and `Takeover.runUnlessSuperseded` (an unanswered log copy).
- **Damage** is two fields that must agree: the phase `DAMAGED` in `ContainerLifecycle`, and `blockedTakeover` in `TakeoverLoop`.
- **The current attempt** is used by `ContainerLifecycle` and `EpochRenewal` too, through `getTransition`, and `ContainerLifecycle` has its own check for an outdated one.
- **Confirming a claim** is in `EpochTransition.forkClaim`, in the package `container`, although it is a rule of fencing.
- **The order of fences** is written three times: in `EpochRecovery`, in `HistoryBoundary` and in repair's `SurvivingSlots`.

`Takeover` still serves failover, handoff and inspection. Restores and repairs have left it for `HistoryBoundary`.

## A failover

`FailureDetector` → `ClusterAgent` → `Controller` → `Coordinator` → `ContainerHost` → `ContainerSupervisor`. `Controller` does no I/O.

- `Controller.planAssignment` passes one builder to `MembershipPolicy`, `UpgradePolicy`, `StallPolicy`, `ClientPathCheck` and `LiveMembers`, so their order matters. It updates the members twice, because the check for a settled cluster changes them.
- `StallPolicy` and `ClientPathCheck` call back into `LiveMembers`, as `ProgressPolicy` did in 0.2.0, and that changes the state of `MembershipPolicy`. Planning thus has effects even if its write fails.
- `ClusterAgent.publishHeartbeat` evaluates the cluster, and `evaluateCluster` can schedule a heartbeat.
- **Who may be the controller** is decided in `Election`, `Succession` and `ClusterAgent` (`pollControl`, `prefersOtherController`).
- **Whether a member gets load** is decided in `LiveMembers`, `HealthPolicy` and `CapacityEstimator`.

## Corrections

| Where | Said | In fact |
|---|---|---|
| Guide, append | A chunk commits when it is stored, unfenced and witnessed | Two of three copies also need a journal record, and an unavailable witness is not awaited |
| Guide, state | `VersionSet` writes the journal | `JournalWriter` does, and the journal also holds the log's confirmed end |
| Guide, read | Nothing of a renewal | `ResumingRangeRead` opens the read again |
| Guide, takeover | `TakeoverLoop` owns all retries | The supervisor retries every other failure |
| Guide, handoff | It replaces steps 3 and 4 | Also the creation of the record in step 5 |
| `OwnershipConfirmer` | Its 300 ms exceeds the longest commit interval, as the earlier review had reported | A cycle takes up to 1.28 s, and reads then probe at once |
