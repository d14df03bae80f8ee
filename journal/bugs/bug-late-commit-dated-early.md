# A delayed commit was dated too early

**Found by** independent model testers of the core. Retention removed an append up to 47 s early, and `FindOffset` skipped it.

**Causes.** A successor dated a log chunk by the `Last-Modified` of one copy, although its commit can wait for a second copy, an
earlier slot or a response. An owner read only the format buckets' clocks at the commit: they are stale after a suspension if the log
has its own buckets, and hide a delay if they are behind. A lookup did not allow for the 2 s below which no suspect interval is written.

**Fix.** `CommitTimeBound` is the one bound for retention and lookups. An owner reads its own clock and every bucket's. A successor
takes the first later chunk that proves the commit, or else the takeover. The latest creation time of a majority was rejected
unbuilt, because it misses a delayed response. `repair` dates the log that it replays like a successor.

**Cost.** No request and no format change. A lookup starts up to 3 s earlier. Most takeovers of a sparse or crashed log add one
suspect interval, whose appends age from the takeover. An added bucket whose clock is over 30 s wrong pauses age retention.

**Tests.** `LateCommitTest`. The container simulation now also bounds a commit by each read that lacked it, except in runs with
suspensions. The mutants `trust-own-commit-time`, `trust-inherited-commit-time` and `creation-dates-commit` survived 400 seeds, probably
because few simulated commits wait longer than the lookups' new margin, so they name that test.
