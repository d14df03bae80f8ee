# Commit times under a wrong clock

## Problem

An epoch that started while the store's clock was behind backdated its commits. Once the clock was corrected, age retention
and writer expiry acted early, and lookups by time skipped appends. The simulation exempted those appends from its checks.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Always use the later clock | Commit times never decrease, so one node that is years ahead stops retention for years. |
| Refuse appends while the clocks differ | One wrong clock becomes an outage. |
| One suspect interval, extended by each incident | Two incidents a year apart make the year between them suspect, and recurring ones stop retention. |
| An interval for every skew | A node that is always 5 s ahead never closes it, and no error is logged. |
| The later clock up to 30 s of skew, and one row for each interval above that | Chosen. A commit time is at most 30 s late, and an owner keeps an interval open only while it reports retention as paused. |

Rows are keyed by the interval's end, so one seek finds the interval of a time. They are never removed; there is at most one
for each epoch. An owner whose clocks agree makes no additional write or wait before its first commit.

Closing an interval also anchors `CommitClock`. Otherwise an owner that commits nothing while the clocks agree would follow
the store's next backward step, outside any interval.

## Evidence

Without the exemption, seeds 1 to 400 pass, and the mutant `skip-suspect-interval` fails at seed 2. The golden files and the
fixture bucket are unchanged.

Seed 1,177 then failed: a lookup skipped an append that was created in the same millisecond. `CommitClock` rounded both its
anchor and the elapsed time down, so their sum could be 1 ms early. It now rounds the elapsed time up, `CommitClockTest`
covers that, and seeds 1 to 2,400 pass.

## Independent review

The intervals held up: their order, the commit that waits for the opening, and closing by a successor. The review found two
other ways to an early commit time. The simulation has neither, because its store clock is read directly, while the real
estimate is the last `Date` header plus the monotonic clock.

- **A suspended machine** stops the monotonic clock. Until the next response, both the estimate and the extrapolation are early
  by the suspension. In `RetentionTest`, an append after a day's suspension was truncated before its 5 minutes of retention.
- **A slow response that contradicts the estimate** by as little as 100 ms set it back by that response's whole duration.
  `StoreClock` now stays within 2 s of the response's upper bound.

| Option for the suspension | Assessment |
|---|---|
| Follow the node's wall clock when it jumps | A wrong step of years stops retention for years. |
| Open an interval before the write, when the wall clock has jumped | Misses a paused virtual machine, whose wall clock stands still too. |
| Treat every inherited log as suspect until the takeover | Has no window, but writes a row for every takeover of an idle container. |
| Compare both clocks with the readings after each commit, and open an interval with the next publication | Chosen, and the only one built. No commit waits. An epoch that ends before that publication leaves the early time. |

A wrong guess: compaction predicts expiry without the intervals, and so seemed to keep packs for as long as one is open. A
test showed that the maximum pack age already bounds that.

## Closing the window after a suspension

That choice left two faults. An epoch could end before the publication, and `StripedObjectStore` read only the first bucket's
estimate, which the log PUT's response need not correct. No check by the owner alone suffices: a chunk can be stored without
a response, and a successor then acknowledges the retry as a duplicate. Only the last option was built.

| Option | Assessment |
|---|---|
| Make the interval durable before the acknowledgement | Misses that duplicate. |
| Treat an inherited log with commits as suspect until the takeover | A permanent row for nearly every takeover, and up to 15 s of commits lose their times. |
| Give inherited chunks the takeover's time in the tables | No rows, but times in the tables could exceed those of later headers. An earlier build would then write decreasing times. |
| Compare each chunk's commit time with the store's time of its creation, and write the interval in its checkpoint | Chosen. An owner has the PUT's `Date`, and a successor the header GET's `Last-Modified`. No request is added. |

Retention and writer expiry see a commit only after its checkpoint, and a lookup asks the live chunk, so there is no window.
When a chunk is written, either the node's clock is right, and the time is not early or lies in a durable open interval; or
the store's is right, and the creation time bounds it.

That made `CommitClock`'s anchor, extrapolation and jump detection redundant, and `CommitClockTest` with them. A commit time is
now the later clock, and the 30 s rule applies to every write instead of the epoch's start.

The cost: a PUT that takes over 2 s also adds a row, at most one for each checkpoint, and rows are never removed. Subtracting
the measured latency would avoid that, but a slow response would then hide a suspension of the same length. The row also
gives an append that waited through an outage its full retention. Expiry's margin rose from 2 to 3 s.

`StoreClock` had a related fault: a response from before the suspension could arrive after a newer one and lower the estimate again.

A third of the simulation's seeds now suspend machines, and a client's estimate stays early until its next response.

| Simulation | First failing seed of `trust-inherited-commit-time` | Of `trust-own-commit-time` |
|---|---|---|
| Suspensions | None in 600 | None in 600 |
| And the read-back looks up the creation times of appends | 43 | 939 |
| And a resumed node's first requests are delayed | 1, and 859 on a later commit | 155 |
| And one machine at a time, since most of such a run had no running owner | 97 | 223 |

With the previous `core`, 3 of 1,000 seeds fail, and so do the four suspension cases added to `WrongClockTest`.

The first version had a bug that 1,600 runs missed; an unrelated mutant changed the schedule and showed it. An interval now
starts at the store's time, so one without commits can start above the last commit time, and a successor's opening left that
start unchanged. Opening now lowers it. With about ten times the clock steps, 3,000 seeds then had no early time.

## A store clock that is far ahead

One wrong `Date`, now of any bucket, pushed commit times ahead and delayed all later expiry by its error. The 30 s rule is now
symmetric: commits take the earlier clock within a suspect interval, and an interval that ends in the future is closed once
the clocks agree. The cost is that lookups are coarse while a node is over 30 s behind, as they were while it is ahead.
`findOffsetFollowsStoreClockThroughTablesAndLog` therefore uses a skew of 25 s instead of 5 h. With about ten times the clock
steps, 1,900 seeds pass.
