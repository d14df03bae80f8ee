# With an empty ZooKeeper, one bucket with slow listings keeps a cluster from starting (partly fixed)

- **Found by** an independent model tester on real processes. It was a regression of [the wait for slow listings](bug-peer-witness-reduced-availability.md).
- **Symptom.** After a crash and the loss of ZooKeeper's data, one of three log buckets was 50 times slower, or answered no listing. The first append took over 75 s, against 16 s without that fault, and 24 to 32 s with the bucket down.
- **Cause.** The check of generations waited for every reachable added bucket, through all of its retries.
- **Fix.** After 4 s, two answers suffice. Every added bucket receives each generation, so one of the two is current even if the other was down while the original ran. A node that still waits logs the buckets.
- **Result.** With the bucket 50 times slower, the first append took 25 s. With listings that get no response, it still took over 75 s. Each is a single run.
- **Cost.** A snapshot passes if both buckets that answer were down ever since it was taken, and only the slow one shows it.
- **Remains.** With one or two added buckets, the start still waits for a slow one. Omitting it [served an outdated snapshot](bug-peer-witness-reduced-availability.md).
- **Test.** `StoreIdentityTest.twoAddedBucketsDecideAStartWithEmptyZooKeeperWhileAnotherAnswersNoListing`, with the original and with a snapshot.

## Open: the listing of epochs

With listings that get no response, the node now joins after 15 s, but no container opens. A thread dump shows each in `EpochListing`, which precedes a takeover without a committed position, and omits
a log bucket only once that counts as unreachable. This wait is older than the regression. It keeps an owner from [replaying a discarded log](bug-restore-replays-discarded-log.md), so no change was attempted without its model.
`EpochListingTest` is expected to fail.
