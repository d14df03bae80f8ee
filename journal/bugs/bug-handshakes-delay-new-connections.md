# One client's TLS handshakes kept others from connecting

- **Found by** a model's review, and then measured.
- **Symptom.** While one address kept 800 or 3,000 handshakes outstanding, another could hardly connect. Established connections were delayed by at most 0.4 s.
- **Cause.** The steps of all handshakes went to the common pool, which has no order. Beyond about 1,000 anonymous connections, each new one evicted the oldest, whoever had opened it.
- **Fix.** `HandshakeScheduler` runs one step for every two cores, round-robin among IP addresses, and drops those of closed connections. The anonymous budget evicts from the address that holds the most. Neither is a quota: a sole address can use all of both.

The other address connects and requests metadata in a loop for 10 s. Each cell has its successes, its failures and its longest success, in a single run on three cores that also ran the load and other work.

| Key, outstanding handshakes | Before | Scheduler alone | With the rule for evictions |
|---|---|---|---|
| RSA 4096, 800 | 2, 0, 10.0 s | 125, 0, 0.2 s | 120, 0, 0.3 s |
| RSA 4096, 3,000 | 2, 6, 0.9 s | 15, 2, 1.0 s | 12, 0, 1.7 s |
| P-256, 800 | 39, 0, 0.4 s | 165, 0, 0.2 s | 153, 0, 0.1 s |
| P-256, 3,000 | 7, 19, 0.5 s | 33, 0, 0.4 s | 25, 0, 0.5 s |

- **Cost.** At 800, the loaded address completed 2,200 to 3,000 handshakes a second with P-256 instead of 5,300, and 260 to 320 with RSA instead of 390. At 3,000, most of its connections are evicted before their turn.

- **Limits.** Clients behind one address share a turn. The wait at 3,000 is probably in the kernel's queue of connections, which all addresses share. The HTTP port has its own thread, and no such order.
- **Tests.** `HandshakeSchedulerTest` and `ConnectionMemoryTest`.
