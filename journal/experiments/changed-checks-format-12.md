# Review of the changed checks since 748fda27

A model that wrote none of the changes read every changed or removed line of an existing test, checker, simulation, Spin model and mutant from 748fda27 to 832d177d.
No harness script or CI script has changed. It ran the restored tests, but no mutant and no Spin model. Tests that were only added have no entry, unless they depend on the machine's speed.

## Weaker, and restored

No restored check found a bug in the product.

| Check | Change | Restoration |
|---|---|---|
| `FailoverScenarioTest`, the standalone cases | Counted the passing seeds among 16, instead of requiring five specific ones | Both tests are back unchanged, beside the count. **All five seeds still pass.** Of the 16, seeds 3, 7, 8, 12 and 15 fail at 2.5 s, and 0, 3, 4, 5, 7, 11, 13 and 15 at 3.5 s. Among 0 to 11, those are the same as in format 11 |
| `BucketInspectorTest` | Compared only the start of the finding | Matches the whole text, with any eight hexadecimal digits in the marker |
| `BucketSafetyTest` | No longer ran the checks of a node's start on an accepted bucket | Runs them with the accepted rule |
| `LostChunkBucketTest`, the delayed deletion | Adopted lost+found between the DELETE and `fsck` | Also runs `fsck` before the adoption |
| `FenceLeaseTest`, the claim without a revocation | Counts every CREATE, but with a constant latency instead of random ones | A third case has the random latencies, and counts the first CREATE of each key, as before |

## Still weaker

| Check | Change | Verdict |
|---|---|---|
| `TransactionConnectionTest.writeOnASilentConnectionIsRepeated` | The expected failure had a limit of 3 s, and the passing test has 30 s | **Weaker.** It accepted any replacement before the timeout of 6 s. A new case requires 3 s of one write among three, since a slow machine can delay a single one |
| `TransactionConnectionTest`, the two cases with a pending write | The proxy refuses a third connection | **Slightly weaker.** The assertions are the same, but no replacement can occur. The proxy would let it overtake the held write, which a real server does not |
| `WriterLifetimeTest`, a corrected resend and a new append in one batch | The new append must get `UNAVAILABLE` and succeed when repeated, instead of succeeding at once | **Weaker**, since the product now compares the bytes first. The outcomes are exact, and the content is asserted too |
| `RoutingFailoverTest`, the return to an older route | Must pass and asserts the offset, but has no limit of 3 s. Later watches get the new members too | Stricter than the expected failure, **except for that limit** |
| Mutants `ignore-restored-object` and `merge-releases-unmoved-extents` | A named test must catch them, instead of the container simulation | **Weaker.** No invariant is known to detect either ([results](checks-of-format-11.md)) |
| Mutant `witness-ignores-reconnection` | `TransactionConnectionTest` must catch it, instead of `WitnessScenarioTest` | **Slightly weaker.** The mutation is the same, but no cluster scenario detects it |
| Mutant `commit-time-steps-back` | Changes a second line, and a simulation must catch it | **Weaker alone.** With `chunk-time-ignores-node-clock`, which is the earlier mutant, it is stricter |

## As strict, or stricter

| Check | Change | Verdict |
|---|---|---|
| `StoreIdentityTest` | Two more calls of `acceptRestore` are repeated after an unknown outcome | As strict as its other calls. Any other error fails, and a confirmation is required |
| `InjectedDamage`, `RepairChecker`, `RepairSimulationTest` | Only the damaged block's rows and bounds excuse a loss. Two seeds get a second kind of damage | Stricter. Only a comment of the checker has changed |
| `BucketSafetyTest`, `bug-accepted-bucket-rule-unchecked` | The acceptance of a bucket no longer covers a readable rule. The expected failure must pass | Stricter |
| `UnavailableContainerTest` | The earlier case must pass, and is read after a promotion. The expected failure remains after a change of a topic | Stricter |
| `LostChunkBucketTest`, `bug-delayed-deletion-after-repair` | Four cases must pass, and read the bytes. The expected failure remains for a large chunk | Stricter |
| `WriterLifetimeTest`, `bug-resend-with-equal-checksum` | Moves to `ResendComparisonTest`, and requires `RESEND_MISMATCH` in six cases. The expected failure remains for a truncated original | Stricter |
| `BackupTest`, the absent catalog | The fault lasts until the first selection instead of six reads, and covers the copy | Stricter. The first selection must now be outdated |
| `SimulatedZooKeeperSession` | A slow write can lose its connection or time out | Stricter |
| `model/witness_peers.pml` | Eight peers, a confirmation by half of them, and its assertion | Stricter. The earlier assertions remain, and any one member of the group can still be silent |
| `SimulatedObjectStore`, `SimulatedWitness`, `BackupSimulation` | Add faults that are off by default | As strict. Existing seeds draw the same random numbers |
| The fixture tests, `StoredFormatTest` | Add format 12 | Stricter |
| `GroupSimulationTest`, `SimulatedCoordinators`, `LongRunFixture`, the Kafka tests of `cli`, mutant `peer-quorum-of-one` | Follow a signature, or extract a method | As strict |

## New tests that depend on the machine's speed

The cases of `TransactionConnectionTest` and both Kafka cases passed in one run on two cores. `StoreIdentityTest` was not run.

| Test | When it would fail |
|---|---|
| `TransactionConnectionTest`, the cases with a silent connection | The replacement's session takes over 5 s, or over 2 s three times in a row |
| `KafkaFailoverTest.producersLeaveALeaderThatIsPausedAtTheirFirstRefresh` | All five producers with the default backoff leave the paused node, so that the expected failure passes. Kafka's client chooses nodes at random |
| `KafkaRestoreTest.runningConsumerOfALaterTopicSkipsNoRecordOfTheRecoveredOne` | The consumer resets its position before the recovery, so that the expected failure passes |
| `StoreIdentityTest.nodeReplacesASilentMemberWhileAnAddedBucketIsUnreachable` | Another process takes the released peer port, or eleven starts place no journal in the added bucket |
