# Design review of the append path

| Finding | Change |
|---|---|
| `core.segment` had six jobs, and `GroupCommit` and `StateMachine` called each other | `command` calls `commit`, which calls `segment`; `epoch` holds what all share. `PendingRequest` is the part of a command that group commit needs |
| `StateMachine` also cached and loaded rows | `CachedRows` |
| `CommandProcessor` also deferred appends, with a second copy of the rule for when a chunk is due | `DeferredAppends`, `GroupCommit.computeMaxWaitNanos` |
| `WriterState` served requests and built rows; `Snapshot` also wrote checkpoints | `WriterRowBuilder`, `ChangedRows` |
| Callers passed each operation's charge | `Charges` |
| `Publisher` also flushed rows and ran merges | `Level0Writer`, `TableMerger` |
| `AppendCall` also split and copied requests | `ContainerBatch` |
| The client's `Transport` also pooled channels, and chose a connection by the RPC method | `ChannelPool`; `RangeRead` names its connection |
| Heap outside the budgets | [heap-bounds.md](../decisions/heap-bounds.md) |

## A hang that the review missed

On real machines, appends on one connection hung until their timeout after a node's power loss. gRPC has no handshake timeout, so a
channel to a node that accepts the TCP connection and stays silent remains `CONNECTING`. After 15 s, `ChannelPool` now
calls `enterIdle`, which connects again without failing the waiting calls. Calls between nodes have a deadline or a silence check.

## Left as it is

- The client is one package. A split would make about 30 internal classes and the exceptions' constructors public, and add a cycle.
- `SegmentStore` has overloads without a version, one of which only tests call.
