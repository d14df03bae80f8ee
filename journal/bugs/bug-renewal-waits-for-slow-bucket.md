# A hot container leaves a slow bucket late (open)

- **Found by** the workload `slow-bucket`, in which one of four buckets is 20 times slower.
- **Symptom.** The slowest append takes [5.2 to 6.8 s](../experiments/degraded-store.md), against a target of 6 s.
- **Cause.** The owner leaves the bucket by renewing its epoch. That waits for the verdict on the bucket, for the log PUTs in flight, which take 2 to 5 s each, and for a seal in the same bucket.
- **Simulation.** One container appends 19 MB/s, as the workload's hottest does, with the emulator's latencies and without a controller or CPU time. At 24 start times of the fault, the slowest append took 3.9 to 8.2 s,
  and over 6 s at six. At 6 MB/s it took at most 4.3 s in eight runs, and if the slow bucket did not have the log, 0.3 s.
- **No fix was tried.** Ending the epoch without its log PUTs in flight changes a rule of fencing.
- **Test.** `SlowBucketTest.containerLeavesABucketWithHighLatencyInTime`, an expected failure.
