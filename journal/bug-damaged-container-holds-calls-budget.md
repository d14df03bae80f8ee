# Listings of a damaged container exhaust the calls budget (open)

- **Found by** an independent model tester of [the fix for outdated damage errors](bug-damage-error-outlasts-repair.md).
- **Symptom.** `DAMAGED` containers on a real node received 20 listings per second with a page size of 1,000. On another connection, 27 of about 90 listings of a healthy
  container failed with the retryable `OVERLOADED`; before that fix, none did. Its reads, lookups and appends were unaffected.
- **Cause.** Since that fix, `ContainerLifecycle` keeps such a request until the next takeover has ended, for up to 12 s. `QueryLimiter` charges 516 KB for its page throughout.
- **Tried.** No fix. The earlier one stays, because a permanent `DATA_CORRUPTED` for repaired data was worse. A fix could charge the page only once the container serves.
- **Test.** `QueryLimiterTest.listingsOfADamagedContainerLeaveMemoryForThoseOfAHealthyOne`, an expected failure.
