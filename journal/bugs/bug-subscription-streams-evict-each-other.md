# Subscription streams evicted each other in turn

- **Found by** a repetition of the load at which a default node had [refused 12,000 calls a second](../experiments/vehicles-on-machines.md), and lost two thirds of its ingest. That no longer occurred at 40,000 subscriptions.
- **Symptom.** With 300,000, the node evicted a stream of over 100,000 every 3 s.
- **Cause.** A growing stream evicted the largest one, whose client subscribed again at once.
- **Fix.** A connection with over 800 subscriptions evicts only a holder of over half of the budget, and only until it has an eighth. Otherwise its further subscriptions get `OVERLOADED`.

Single runs of 15 s on four shared cores: one default node, four containers, 20,000 offered appends a second, and subscriptions to other, idle segments.

| Subscriptions | Version | Appends a second | p99, ms | Evictions | Refusals a second | Cores of the node |
|---|---|---|---|---|---|---|
| 0 | Before | 19,585 | 367 | 0 | 0 | 0.21 |
| 40,000 | Before | 19,641 | 273 | 0 | 0 | 0.14 |
| 300,000 | Before | 19,556 | 350 | 5 | 0 | 0.65 |
| 300,000 | After | 19,608 | 333 | 0 | 2,900 | 0.21 |

- **Remains.** The Java client retries a refused subscription without a report, since its listener has no method for one. Subscriptions that receive data or catch up were not measured.
- **Test.** `CallMemoryTest`.
