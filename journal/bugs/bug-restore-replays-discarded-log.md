# A restore replayed the log of a discarded epoch

**Found by** an independent model tester of the operator's tools.

**Symptom.** The format bucket was restored from an older copy than the log bucket. Discarded appends then appeared between newly acknowledged ones.

**Cause.** The container claimed an epoch number again whose keys still existed in the log bucket.

**Fix.** Without evidence, a node first lists the container's keys (`EpochListing`). A key of an epoch without a record stops the container. After
`accept-restore`, the takeover skips those epochs. Each skipped record names the last one, so any contender continues after a crash.

**Rejected designs.** Deleting the keys: a delayed DELETE could remove the new owner's chunk. An attempt id in each slot: it leaves the collisions of seals,
packs and tables, and every reader would need each inherited epoch's id. Listing by decimal prefixes of the epoch was built first, but a prefix must end in `/`.

**Limits.** The listing of a large chunk bucket ends after 8 epochs without a key, or 128 after `accept-restore`. Without that command it omits an unreachable one of three log buckets.

**Cost.** With several buckets, a start without evidence takes one LIST for each container and bucket, and 9 or 129 for a large bucket. It waits for every chunk bucket.
One PUT for each skipped epoch, and tag 6 of the epoch record.

**Tests.** `RestoreTest`, `model/restore.pml`, and the mutant `reuse-discarded-epoch`.
