# Large requests excluded small ones from the budget for calls

- **Found by** trying other requests after [concurrent creations had stopped a producer](bug-kafka-creations-stop-producers.md).
- **Symptom.** On one default node without authentication, a Kafka producer of 5 records a second lost its connection again and again beside 150 other connections.
- **Cause.** Work that no eviction can free was granted in the order of arrival up to 4/5 of `calls`. Each connection is a tenant, so the shares left nothing either.
- **Fix.** Beyond that, the work of a connection is granted if it leaves 256 times its size free in 15/16 of the budget. That admits about 40 KB for a connection, for every kind of request on all transports.

| Each of the 150 connections repeats | Longest wait before | After | Connection errors before, after |
|---|---:|---:|---|
| `Metadata` that creates 500 topics | 24.8 s, the whole run | 1.1 s | 6, 0 |
| The first commit of 256 offsets of a group | 18.1 s | 1.7 s | 7, 0 |

These are single runs with `s3-standard`, on five cores that also ran the store, the clients and other work. The remaining wait misses the target of 1 s, and was not traced.

- **Rejected.** A queue for each kind of request needs an estimate of its heap before it is parsed. A fixed reserve for small holders can be filled by holders just below its threshold.
- **Open.** A request that needs more than 40 KB still competes with the large ones, and its refusal closes its Kafka connection. `CallMemoryTest.workOfManyLargeRequestsDoesNotExcludeAMediumOne` is an expected failure.
- **Tests.** `CallMemoryTest.workOfManyLargeRequestsDoesNotExcludeASmallOne`. `QueryLimiterTest.queriesOfAllTenantsFitTheNodeLimit` asserted that an idle fifth tenant is refused.
  It now asserts that for one of the four tenants, and the exact limit for light ones.
