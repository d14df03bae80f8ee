# Slow links to one bucket overloaded the cluster for minutes

- **Found by** `testing/harness/congested-network slow-bucket`, which limits the link of each node to one bucket to 0.25 to 1.5 MB/s for 40 s.
- **Symptom.** Nodes were failed over and excluded, the others were overloaded in turn, and the backlog outlasted the fault by 50 s or more.

## Causes

Every node that was failed over for the store in these runs was live again within 0.6 to 10 s, and could commit in the other three buckets throughout.

| Cause | Change |
|---|---|
| A pack that was repeated elsewhere kept filling the slow link, so all other requests stalled behind it | A cancelled upload resets its connection, unless its body is completely written (`UploadCancellation`) |
| A connection that timed out behind that queue counted as an error, which fails a node over after 2.2 s. The takeovers then used the same bucket, and took up to 14 s | A chunk bucket that has recently answered late may stall for 12 s (`LateResponseTracker`) |
| Failovers for a bucket and exclusions for stalls had no limit, and a returned node did not count as missing | They share the limit of a third. A further failover of a node that can commit waits for 15 s |
| Each new stall of the empty node doubled its backoff | A failure within the backoff only restarts it |
| Up to four of six nodes got load limits during their catch-up, which took two minutes to end | While over a third have one, a limit with spare capacity rises every 3 s |
| A node whose checkpoints filled its link had slow probes and commits of 380 to 490 ms, and was excluded | Transfer probes do not count above a mean delay of 300 ms |

## Results

Each row is one run, and has the changes above it too. All 13 processes shared six cores of a machine with a load average of 65 to 150, and the outcome depends on which journals start in the slow bucket. So the rows do not give the gain of one change.

| Build | Failovers | The backlog exceeds 25 s of load | Highest p99, s |
|---|---:|---|---:|
| 7e32b771 | 2 | Never | 14 |
| 7e32b771, with half those rates | 2 | Until second 102 | 46 |
| The limit of a third, and the backoff | 4 | Until second 106 | 42 |
| The abort of uploads | 2 | Never | 30 |
| Late responses | 0 | Never | 27 |
| Load limits and probes | 0 | Never | 29 |
| The same, beside another cluster on two of the cores | 0 | Until second 75, which is 20 s after the fault | 44 |

With the final rules, `burst` drained in 49 s, against an ideal 35 s, with a p99 of up to 50 s, and `slow-node` had no backlog. No run logged a violation. **The p99 of `slow-bucket` has not improved.**

**Wrong guess.** The limit on removed capacity, which the journal had proposed, did not cure it. Three failovers in succession stayed within the limit, and their backlogs caused the overload.

## Cost and remainder

- A slow bucket that then fails for one node is detected after 12 s instead of 2.2 to 6 s, and after 27 s if a third of the nodes are unavailable too. A stalled container still moves after 6 s.
- A container that logs to the slow bucket renews its epoch only after its log PUTs in flight, which is the p99. Ending that epoch by seals, with aborted log PUTs, was not tried.
- No rule that moves or excludes was added, and the controller has 12 `Timer` fields as before. There are two new thresholds, of 12 and 30 s.

## Tests

`CancelledUploadTest`, `StoreMonitorTest.bucketThatHasAnsweredLateMayTimeOutForLongerWhileAnotherWorks`, `ContainerProgressTest.stallsExcludeNoMemberBeyondAThirdOfTheCluster`,
`SaturationTest.limitsOfOverAThirdOfTheMembersEndSoonAfterTheFault`, `CapacityTest.slowTransferProbesDoNotExcludeALoadedMemberWithAQueue`, and in `MembershipPolicyTest`,
`membersThatCanCommitFailOverBeyondAThirdOnlyAfterADelay` and `failuresWithinABackoffDoNotLengthenIt`.

`SlowBucketTest.containerLeavesABucketBehindASlowUplinkInTime` is an expected failure for the remainder. One container appends 0.5 MB/s, without a controller, and the link to its log's bucket carries half of that for 40 s.
The slowest append took 19 to 43 s at six start times of the fault, against 6 s, and 0.3 s if the link to another bucket was slow. In a trace, the queue also made the bucket count as unreachable,
which postponed the renewal twice.
