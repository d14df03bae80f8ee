# Listings of a damaged container exhausted the calls budget

- **Found by** an independent model tester of [the fix for outdated damage errors](bug-damage-error-outlasts-repair.md).
- **Symptom.** `DAMAGED` containers on a real node received 20 listings per second with a page size of 1,000. On another connection, 27 of about 90 listings of a healthy
  container failed with the retryable `OVERLOADED`; before that fix, none did. Its reads, lookups and appends were unaffected.
- **Cause.** Since that fix, `ContainerLifecycle` keeps such a request until the next takeover has ended, for up to 12 s. `QueryLimiter` charged 516 KB for its page throughout.
- **Fix.** Unless the container serves, the node first lists one segment, which is charged 4 KB like any query. It charges and lists the page once that has succeeded.
  This also covers a container that is opening.
- **Cost.** One more lookup for a listing that arrives during a takeover. Listings that wait for the renewal of an epoch are still charged in full.
- **Test.** `QueryLimiterTest.listingsOfADamagedContainerLeaveMemoryForThoseOfAHealthyOne`.
