# Sharing the client's threads and buffer

## Threads

In a store brownout, the slowest appends spent 4.3 of 4.8 s in the client, behind up to 12,288 range reads on its event loop. A prototype
that ran at most 16 read tasks at a time took the p99 from 14,107 to 568 ms, with hedging on in both runs.

The client now bounds time instead of a count, at 0.5 ms, since one subscription message can hold 8,192 events. The callback thread has the same
queue, because listeners that catch up would otherwise delay the futures of appends. Reads cannot starve: they get a slice after each round of other tasks.

## The append buffer

Its limit applied to containers. One writer's backlog thus refused 29 of 31 `tryAppend` calls of another writer of that container, and an append
above half of the buffer waited for an empty buffer, which small appends to other containers prevented.

| Option | Result |
|---|---|
| One queue for all waiters | Rejected: an unavailable container would stop all others |
| Drain the buffer for a large append | Rejected: a writer of large appends would refuse nearly all other appends |
| Accept one large append beyond the capacity | Chosen. Its blocked caller would hold the payload anyway |
| A writer may hold what its container has left | Rejected: a sole writer would get a third of the buffer instead of half |
| Double the container's limit for a writer below its average | Chosen. An unavailable container can now hold two thirds of the buffer instead of half |

A large append to an unavailable container keeps other large appends waiting until it succeeds or times out.
