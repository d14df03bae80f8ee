# Evicted requests let the buffers exceed their budget

**Symptom.** With 3,360 unread streams, samples of the allocator exceeded the request budget of 192 MiB by up to 6 MiB. The test was first changed to sample only once
all sockets were read. An allocator that records every peak showed 3.4 to 10.0 MiB above the budget in 12 runs.

**Cause.** The wrong guess was that the excess consists of socket reads in progress. Those are at most 1 MiB for each of the test's two event loops. The rest were the buffers of evicted calls:
an eviction released the charge at once, but freed the buffers in a later task of the call's event loop. Only the node's pool bounded that.

**Fix.** In the budget for requests, evicted bytes count against the capacity until their owner releases them. Live accounts leave a sixteenth of it to them, so an eviction normally still makes room at once.
In 30 runs of a variant with the same limit for small accounts, the peak was between 9.8 MiB below the budget and 0.2 above. That variant also kept evicted bytes out of the reserve, which made a request of 16 MiB wait after one eviction.

**Cost.** The reserve for small accounts is 12 MiB instead of 24. The other budgets still release an evicted charge at once.

**Tests.** `ListenerMemoryTest.unreadStreamsStayWithinTheRequestBudget` and `EvictingBudgetTest.evictedBytesCountUntilTheirOwnerReleasesThem`.
