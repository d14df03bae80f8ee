# Event-time bounds were rounded down

Found by an independent model tester. An `until` with a fraction of a millisecond omitted the appends of that millisecond, and such a `since` added earlier ones.

**Cause.** The client truncated both bounds.

**Fix.** It rounds both up, which compares them exactly with the stored times. `findOffset` now also accepts `Instant.MIN` and `Instant.MAX`.

**Cost.** An append's own time is still stored rounded down, so a `since` with the same fraction excludes it. Rounding `since` down would include it, but also appends before `since`, and adjacent ranges would overlap.

**Test.** `AttributeApiTest`, with bounds of one nanosecond past a second.
