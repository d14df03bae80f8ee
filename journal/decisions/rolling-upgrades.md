# Rolling upgrades of the stored format

The current rules are in [cluster.md](../../docs/cluster.md#upgrades).

## Problem

Every raised format stopped the whole cluster: a newer controller failed all older nodes over, so the first upgraded node received every container. The nodes of formats 5 and 6
are released or deployed, so the fix could not change them.

## Decisions

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Who knows a container's format? | Its entry in the assignment. Older nodes keep the unknown field | The epoch record: the controller does no I/O |
| When does it rise? | In the write that names a newer owner or target | At the new owner's report: a target that crashes after its claim has upgraded the container unreported |
| How does an older owner hand off? | It seals its epoch, since the request has no offer | The usual handoff, in which it would write its own version into the record of an epoch with newer objects. An older node would then not refuse that container |
| Does balancing load the first newer node? | No. Its containers would have no failover, and the node could not be rolled back | |
| How is an older node kept from the controller's role? | Only by order: newer members come first, so older ones wait a tick or two | Marking older members as draining or excluded, which fails their readiness and stops failovers among them. Making their compare-and-set fail, which also stops their drains |
| Who decides `cluster check`? | The command, from the status | A new call, which no old node answers at the start of an upgrade |
| How is a batch drained? | Each node's request names the batch, which a new node drains in one write | One request for all: an old node would ignore the list, and report success |

**One guarantee is weaker than planned.** After a newer controller has stopped, a node of format 5 or 6 can succeed it, and assign an upgraded container to an older node.
That node refuses the container before it seals anything. From format 7 on, any controller respects the formats.

## What the real processes showed

- Format 5 lacks the peer probe's method. By the code, the first new node would have failed its probe, so it now probes only nodes of format 6 or later.
- The third node of two runs was "excluded as slow" while it exited, with no probe results. A draining member without a heartbeat had the score 0. Under a new controller,
  which has no heartbeats yet, that would have turned a drain into a failover. The cause is older than this change.

## Measurements

`testing/harness/rolling-upgrade`, with 3 nodes and 12 containers, at 5 MB/s beside the verifier. All processes shared four cores with other work, at load averages of 45 to 130 on 32 cores,
and the new nodes had no AOT cache. The harness marked the timings invalid, so they only bound the stalls.

| From | Appends of the benchmark | Violations, failed appends | Takeovers | p99, maximum | Verifier |
|---|---:|---:|---:|---|---|
| Format 5 | 123,765 | 0 | 24, all planned | 874, 2,435 ms | 0 violations |
| Format 6 | 136,018 | 0 | 26, all planned | 703, 2,214 ms | 0 violations |

A run with six nodes in batches of two ended before its first drain: the command's JVM did not connect within its 5 s. Batches have run only in the simulation.
`rolling-restart` was not measured.

## An old controller on real processes

With `FAIL_NEW_NODES=1`, two of three nodes are upgraded from format 5 to 8, and then both pause, and later crash. The old node becomes the controller, and assigns itself their containers. The machine was heavily loaded.

| Fault | Refused opens | Result |
|---|---:|---|
| Pause of 4 s | 60 | The new nodes reclaimed the role and the containers |
| Crash; the restart took 22 s | 126 | The same |

The benchmark's 167,117 appends had no violation and no failure, and neither the verifier nor `fsck` found anything. The refusals are retryable, but the upgraded containers are unavailable while no new node runs: the slowest append took 27 s,
and a restart of over 30 s would have timed appends out.

An earlier run showed a defect. A resumed node still resigned for 2 s after a failed write to ZooKeeper, so the old node claimed the role, and the new one claimed it back as the newer: 18 claims in 1.1 s. A successful write now ends the
resignation, which left 3. No automated test covers that.

## Format 10

These additions needed no new tag, and were first written under version 9. A build of format 9 opened the first two without an error, and its `fsck` found no problem. Its other behavior below was read from its code.

| Addition | A build of format 9 |
|---|---|
| Pin 2 of an unproved import | Lists it, but `fsck` does not report the copy. An erasure is refused, and a restore releases the pin |
| Namespace -4, the origins of a copy | Keeps and exports them. It records none, and its erasure searches for no copy |
| `sources/V<n>` of a repository | Ignores it, and a prune applies only the holds of the latest backup |
| Generation 999,999,999 of a promotion | Would choose another generation if it repeated that promotion |
| Leader epoch in an entry of Kafka's catalog | Takes it for the number of changes, and states no epoch to consumers |
| Namespace 3 of Kafka's catalog | Neither reads nor writes it |

Each of these silently drops a protection, so they have a version of their own. That build now refuses the container before it writes anything. A repository has no such version, so its tools must still be upgraded.
`rolling-upgrade` from formats 5 and 9 passed, in a single run each, on a loaded machine.
