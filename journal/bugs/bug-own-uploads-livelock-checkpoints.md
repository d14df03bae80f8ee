# A node's own uploads made a bucket slow, which abandoned its checkpoints

Found by an independent model tester. One default node with 12 MB/s to four buckets, at most 6 MB/s to each, was offered 3 MB/s and one burst. It stopped publishing checkpoints, and then acknowledged nothing.

**Cause.** Small requests waited behind the node's own pack, and were compared with those to idle buckets. The verdict "slow" renewed the epochs in that bucket and relocated the pack. Each abandoned the checkpoint, and the repeated pack caused the next verdict.

**Options.** The first four figures are the tester's. An ideal system drains the burst in 35 s.

| Option | Drains in | Assessment |
|---|---|---|
| Abort cancelled uploads | Never | |
| Defer the renewal, or keep the upload | Never | Each of the two reactions suffices for the collapse |
| Both | 53 s | Still 80 renewals, and an upload stays in a bucket that is really slow |
| No verdict | 41 s | Loses the protection from a slow bucket |
| Scale a sample by all bytes in flight, at the fixed 2 MB for each base latency | Not built | A slow bucket accumulates bytes in flight, which would hide it |
| Abandon each checkpoint at most once | Not built | By arithmetic, a pack is still sent up to four times, which exceeds this link |
| **Subtract the time that the other buckets would need for the bytes in flight** | **44 s** | Chosen: it compares on equal terms, and keeps both reactions |

**Fix.** `UploadQueue` measures each bucket's time per queued byte on uploads of at least 2 MB. The median of the other buckets explains a part of each sample, and of a stall without failures. A cancelled upload gives a lower bound, or else a link that has just become slow would never be measured.
An epoch leaves a slow bucket only once its inherited log is checkpointed, so every second renewal follows progress. Renewals are logged with their reason.

**Cost.** A bucket that is really slow is recognized later, by the time that its peers need for its queue. Until another bucket has completed a large upload, one in flight defers the verdict. The process's own downloads are not accounted for.

These are three alternating runs of `slow-bucket` on 32 otherwise idle cores. All were valid and had no violation. The runs vary more than the builds differ, and **both builds miss the maximum of 6,000 ms, and have failovers in one run**.

| Build | Steady p99, ms | p99, ms | Maximum, ms | Failovers |
|---|---|---|---|---|
| 1519fd35 | 332, 325, 372 | 3,174, 3,219, 3,936 | 6,955, 6,554, 17,351 | 0, 0, 2 |
| 742545a4 | 329, 342, 329 | 3,713, 5,206, 366 | 6,283, 13,009, 3,834 | 0, 3, 0 |

On a loaded machine, a model reviewer saw the verdict within 2 to 3 s, but a later recovery than before the fix in four of five pairs of runs.

**Tests.** `MonitoredBucketsTest.ownPackMakesNoBucketWorseThanItsEqualPeers`, and `bucketThatReceivesAPackIsLeftIfItsPeersAcceptPacksFaster` for the opposite case.
