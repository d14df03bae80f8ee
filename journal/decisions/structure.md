# The seams of the code

A design review of 9b870776 named eight seams that the features of 0.3.0 would need. Most were cut with those features. This entry
measures all eight, and records the refactorings that closed more of them before the release. None changes behavior.

## The table

The middle column is d2f7c6d8, which has all features of 0.3.0 and none of these refactorings. Counts are of `src/main`.

| Seam | 9b870776 | d2f7c6d8 | Afterwards | State |
|---|---|---|---|---|
| The commit rule | Four classes | `EpochLog` decides. It reaches the fences, journal and witness in `CommitProtocol` through five forwarding methods of `GroupCommit` | The same | Partly open |
| `ContainerLifecycle` | 26 fields, 6 timers, 652 lines | 30, 6, 754 | 20, 0, 513. `TakeoverLoop` has 13 fields and 5 timers, `EpochRenewal` 8 and 1 | Closed, with as many timers |
| Keys with a history; pins | No history | An epoch's number identifies its history, so no key changed. Two classes outside `format.layout` spell parts of chunk keys | None does, apart from two error messages | Closed |
| `repair` and `fsck` | 7,919 of the 43,825 lines of `core` | A module that nodes lack, but the tests of `core` compile its sources | Its tests are its own | Closed |
| `ExtentCodec` | One length | `ChunkExtent` has the logical length and an `ExtentEncoding` | The same | Closed |
| One transition function | Serving, `fsck` and `repair` each apply operations | All three call `SegmentTransition` | The same | Closed. Eight files still name the operation `SetRetention`, as before |
| Ambient call state in `server.rpc` | 11 files read it, 8 of them below a service method | 12 and 9 | 11 and none: nine entry points call `CallContext.capture` | Closed for the principal, memory and receipts. No deadline is passed on |
| Health and placement | 10 `Timer` fields and 23 time constants in `controller` and `placement` | 9 and 34, with `health`. `HealthPolicy.planHealth` and `Placement.planPlacement` are functions of immutable values | The same | Partly open |
| The root package of `client` | 66 files, 48 of them internal | 63 and 30 | 43 and 10 | Closed |

The words *probation* and *founder* were already gone. *Evidence* was in 29 files and remains in 6, in its statistical or ordinary sense.

## What remains open

- `EpochLog` (575 lines) both writes the copies of a slot and decides the commit, and both use one window of pending chunks. Its latency
  was being tuned at the same time, and a split would rewrite eight mutants of the safety rule. It was not attempted.
- `Controller` still passes one mutable `Assignment.Builder` through `MembershipPolicy`, `LiveMembers`, `StallPolicy` and
  `ClientPathCheck`, and the number of time constants has grown.
- `Takeover` (592 lines) still serves claims, prefetches and read-only recovery.
- The store scheduler's request class and tenant are still a scoped value (`RequestTag`).

## The packages of the client

The internals create the public exceptions, and the public classes use the internals, so a plain move makes a cycle.

| Option | Cost |
|---|---|
| Allow the cycle | It weakens `ArchitectureTest`, and the constructors of the exceptions become public |
| Public interfaces, with an implementation from `ServiceLoader` | `EpochstoreClient` and `SegmentWriter` change their kind, which breaks compiled programs |
| **The internals get an `ExceptionFactory`** | They hold failures as `RuntimeException` instead of the sealed class |

The same inversion gave `Transport`, `AppendFuture` and `TailSubscription.Listener`. Ten internal classes stay in the root package, because they
implement or call its public types: four for prefix subscriptions, and six adapters and helpers. The client has no `module-info.java`, so only the
documentation of its packages keeps applications from the others.

## The tests of repair

The first plan moved only the 23 test files of `repair`. That leaves the special case, because `TestCluster` and the container simulation check every
store with `fsck`: 135 further files depend on it. They are now the module `testing/containers`, and the fixtures of `core` are a test jar.
A dry run of JUnit finds 746 tests in 159 classes before, and 233, 90 and 423 in the same number of classes afterwards.

## Other changes

- `BucketEditor` (614 lines) became `BucketEditor` (299), `BucketRelocator` (198) and their shared `BucketEditSession` (189).
- A search for members that nothing names found four unused methods, which are deleted. The code for write sets stays: stores of
  earlier versions contain them, and a takeover must seal both members.
- A search for repeated runs of six lines in the code since 9b870776 found 542 pairs, 59 of them literal. One pair was shared logic, and is now
  `RequestRouter.serveUnaryCall`. The other literal pairs of product code that were examined are copies of records, option declarations, exhaustive switches and overrides of one interface.

## How the behavior was compared

The container simulation computes a fingerprint of each run. Seeds 1 to 100 had the same fingerprints before and after the splits of
`ContainerLifecycle` and `BucketEditor`. The changes to the client and the server have only their tests and the cluster simulation.
