# Healthy buckets were judged slow, and a slow one was judged late

A run on 60 machines with 40 buckets logged 2,300 verdicts "much slower" without a fault in any bucket. `slow-bucket` had maxima of up to 13 s, and failovers.

## Wrong verdicts

In two later runs on 15 machines, the verdicts fell in the cold start and in the compaction after the load. The logs of the large run were not kept, so the following causes come from the code and a simulation.

| Cause | Fix |
|---|---|
| A short delay of the node filled the seven samples of a bucket that it seldom uses. Probes needed 2.4 s to replace four, and the verdict took 1.2 s | The most recent responses must be slow too |
| Each suspicion probed all buckets with a GET and a PUT every 600 ms | Only the five that answered last are compared and probed |
| For 10 s after its latency was normal again, a bucket still lost its epochs and uploads | It only gets no new ones meanwhile |

## Late verdicts

[The time that peers would need for the uploads in flight](bug-own-uploads-livelock-checkpoints.md) is subtracted from each sample. A slow bucket accumulates uploads, so they explained its slowness.
In a run with two nodes on overloaded cores, the verdicts came about 8 and 14 s after the fault. Meanwhile the controller lowered the weight of a node whose commits were slow.

An upload now explains at most 8 MiB, which bounds what one connection can have ahead of a request. Smaller uploads explain only what a peer at half its rate would not have accepted yet.

**A regression on the way.** Paced uploads first gave no measurement, so a node might never learn its peers' rate, and then took the queue of its own log for a slow bucket. They now give an upper bound.

**Result.** The maximum of `slow-bucket` fell from 6.4 to 8.0 s to [5.2 to 6.1 s](../experiments/degraded-store.md). The count of wrong verdicts was not measured again on many machines.

**Tests.** In `MonitoredBucketsTest`: `shortDelayOfTheNodeMakesNoSeldomUsedBucketSlow`, `verdictOnOneOfManyBucketsProbesFewOthers`, `workStaysInASlowBucketWhoseLatencyIsNormalAgain`,
`uploadsThatAccumulateInASlowBucketDoNotHideIt` and `pacedUploadsOfThePeersExplainTheQueueOfALog`.
