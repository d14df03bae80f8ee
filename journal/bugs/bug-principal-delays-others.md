# One principal can delay the requests of others

- **Found by** a model's [review of the client](../experiments/client-review.md) and [measurements of fair shares](../decisions/tenant-fairness.md).
- **Symptom.** 300 authorized connections that repeat subscription starts delayed other appends by up to 2.6 s.
- **Cause.** Tenants have shares of memory, but none of processor time or of the link. Event loops and containers serve requests in arrival order.
- **Tried.** No fix was built. It needs a queue for each tenant in both.
- **Test.** `TailTest.subscriptionStartsOfOneTenantDoNotDelayAnother`. It shows the order in a container, not the delay's duration.

## Closed

Event loops and containers now have a [queue for each tenant](../decisions/credits.md).
