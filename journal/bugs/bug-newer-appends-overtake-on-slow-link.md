# On a slow link, newer appends overtook older ones until those timed out

- **Found by** an independent model tester, on real processes. It is a gap in [the shared allowance](bug-slow-link-times-out-many-containers.md).
- **Symptom:** one thread made blocking appends of 10 kB with 8,000 writers in 256 containers over 10 Mbit/s. The backlog stayed below 56 MB, or 48 s of the link, but writers timed out after 150 s.
- **Cause:** the limit bounds the size of the backlog, not the wait of an append. The bulk connections get equal numbers of writers but unequal shares of the link, so one of them accumulates the old appends while the others send new ones.
  In an instrumented run, the oldest append had waited unsent for 110 s, and was in flight for 21 s. Within a connection, a container's turn also sends its new appends ahead of the old ones of other containers.
- **Fix:** once an unsent append has waited for a quarter of the timeout, the congested connections to that node send only appends that are at most an eighth of the timeout newer than the oldest (`SendBacklog`). [The alternatives](../decisions/send-order.md) have the figures.
- **Cost:** on such a connection, a new append to an idle container waits for the old backlog instead of one turn. If the network limits each connection rather than the link, the deferred connections are idle meanwhile.
- **Test:** `SlowLinkTest`, whose three cases with 256 containers time out without the fix, and `SendBacklogTest`.
