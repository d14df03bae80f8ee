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
