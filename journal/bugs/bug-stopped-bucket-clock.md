# The last clock reading of a stopped bucket stopped age retention

**Found by** an independent model tester of retention. One of three log buckets stopped while its clock was an hour ahead. No later
append expired, `FindOffset` returned too early an offset, and the status showed retention as active.

**Cause.** The [bound on commit times](bug-late-commit-dated-early.md) used every bucket's extrapolated clock, so the suspect interval
never closed. Ages and the status used only the reachable buckets.

**Fix.** Both use one set of clocks, which omits a bucket that answers neither reads nor creates. Reachability was rejected as the
criterion: it changes only at a tick, and the response that commits a chunk must date it. If no bucket responds, all count, so that
the node's clock alone closes no interval.

**Cost.** A bucket that answers only reads, and has a wrong clock, now pauses age retention visibly.

**Tests.** `WrongClockTest.clockOfStoppedBucketDelaysNoExpiry`, `MonitoredBucketsTest`, and the mutant `trust-stopped-bucket-clock`.
