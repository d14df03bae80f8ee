# A hung FailoverTest

## Problem

`FailoverTest` hung once for 300 s on an overloaded machine, and was killed without a thread dump. Thirteen later runs passed.

## Wrong guesses

The event loops and the warm-up had just changed, so they were suspected first.

| Suspect | Check | Result |
|---|---|---|
| Cyclic static initializers | A bytecode scan of the 1,068 classes of `server` and the modules that it needs, following direct calls only | No cycle |
| A lost wake-up, a task on a closed loop, or pinned carrier threads | 50 fresh JVMs on 2 or 3 loaded cores, each of which started, used and closed three 3-node clusters concurrently | All ended in 7 to 11 s |

## Cause

A killed JVM leaves its `@TempDir` behind. The only such directory from an unfinished ZooKeeper start had an empty
`data/version-2`. ZooKeeper creates that directory just before it binds its client port, and writes `snapshot.0` just after. So
that run never started a node. Three faults combine to such a hang:

1. `TestEnsemble` bound port 0, closed the socket, and passed on the port, 40913. `EmbeddedZooKeeper` probed the port in the same
   way. Any other socket could take it before the server did, and the machine was short of ports: 18 minutes later it had 33,870
   sockets in `TIME_WAIT`.
2. `ZooKeeperServerEmbedded.start` waits for a future that only a successful start completes. The server's thread logs an
   exception and ends, and the caller waits for the whole timeout, which was 10 minutes. `epochstore zookeeper` had the same
   fault, for example with a corrupt snapshot. The long timeout assumed that a member waits for a quorum, which it does not.
3. A class's `@Timeout` does not apply to `@BeforeEach`, where the cluster starts.

Binding the port between the probe and the server's bind reproduced the hang, and left the same files. The original log is lost,
so its `BindException` is an inference from those files.

## Fix

- `ServerRunner` runs ZooKeeper's main classes and passes any start-up failure to the caller. A shorter timeout was rejected: it
  still hides the cause, and fails a server that loads a large snapshot. The server binds port 0 itself, so the probe is gone. The
  two corrupt-snapshot cases of `EmbeddedZooKeeperTest` time out on the old code.
- `TestEnsemble` takes its ports from `LoopbackPorts`, below the ephemeral range, as the harness already did.
- Tests and lifecycle methods have [default timeouts](../../docs/testing.md#timeouts) with thread dumps. JUnit's default thread mode
  is unchanged, so every test keeps its thread, and Surefire's JVM timeout ends uninterruptible waits. Three tests that blocked on
  purpose, in `get()`, in `join()` and in `join()` on a separate thread, each produced a dump. The dumps omit virtual threads.

An ensemble member that cannot bind its election port still only logs the error: ZooKeeper binds it later, on another thread.
