# Design review of the takeover path

A model that wrote none of this code followed a failover and a handoff: `heartbeat`, `controller`, `placement`, `assignment` and `host` in
the server, then `container`, `takeover` and `journal` in the core. Reading found no difference between `core.takeover`,
[takeover.md](../../docs/takeover.md) and `model/takeover.pml`.

## Bugs

| Bug | Fix and test |
|---|---|
| The retention pause was only in ZooKeeper, so its loss resumed truncation | [Below](#the-retention-pause). `RetentionPauseTest` |
| An epoch began unpaused, and relied on a forked task to pause it within 250 ms. Two such tasks had no order | Retention reads one flag of the instance. `LifecycleTest` |
| Elections could lengthen a failover, or repeat without end | [congestion.md](../decisions/congestion.md#the-slow-failover-of-a-silent-controller). `ElectionTest` |
| The embedded ZooKeeper did not start after a power loss. A truncated first snapshot, which it never syncs, gives the same error | That snapshot is the empty tree, and is written again. `snapshot.trust.empty` was rejected, since it also accepts a purged log. `EmbeddedZooKeeperTest` |

## The retention pause

An update goes to ZooKeeper first, which orders it, and to the store before it is acknowledged. In the other order, a crash could leave a
stored resumption that the operator never saw take effect. Every node copies the newer setting over the older, which also migrates a
pause of an earlier release. A node reads the store before it joins, and its view never returns to an older setting.

The first version missed that an owner which cannot reach ZooKeeper keeps serving, and so kept truncating. Such a member now polls the store
every 2 s. Pausing whenever ZooKeeper is unreachable was rejected, because its outage would then stop all retention.

Remaining: if an earlier release loses ZooKeeper's data after a
rollback, its update count restarts, and a stored resumption can supersede its pause at the next upgrade.

## Structure

- `server.cluster` had three jobs, and is now `heartbeat`, `controller` and `assignment`. `storehealth` left `host`.
- Seven maps by container became `ContainerHistory`, which removed `ContainerTimers` and `ContainerLoads`. `ProbationPolicy` left `MembershipPolicy`.
- `IncomingHandoff` and `RoleWatch` left `ContainerSupervisor`. `InstanceResources` replaced four parameters of `EpochOwner`.
- `ControllerTest` became three tests and a fixture.

## Left as it is

- `ContainerLifecycle` is one state machine, and a split would scatter its transitions.
- No Curator recipe fits. `LeaderLatch` waits for a session to expire. `CuratorCache` gives no read after a sync or a compare-and-set, and
  `PersistentNode` would replace four lines.
- A live member whose new connections all fail, as with an expired certificate, still claims once, and may then fail over all other nodes.
  Applying the minority rule to refusals would prevent that, but would delay the failover of a real mass crash by 6 s.
