# Many prefix subscriptions on one node

## Problem

A default node must serve 500 prefix subscriptions over 256 containers, even if it inherits all of them. Those are 128,000 pairs, which leaves about 500 bytes of the `calls` budget for each.
A pair was [a call with a charge of 36 KiB](../bugs/bug-prefix-subscriptions-stop-silently.md).

## Options

| Option | Bytes for a pair | Subscriptions | Why not |
|---|---|---|---|
| Charge a call what it uses | 4,500 | 55 | A gRPC call alone takes 3 KiB. Built, since released clients use it |
| One call for each client and node, like `Subscribe` | 384 | 660, estimated | An eviction or a wrong checksum would restart all subscriptions of the client, and each session would need its own prefix |
| **One call for each subscription and node** | 384 | 620 | Chosen |

A new method carries the sessions, because an old node's silence cannot be told from a slow container. Its `UNIMPLEMENTED` makes the client use the old method for a minute.

The queue of commits, the backlog reader and the arrays of the cursors exist only while they have content. A heap histogram of 128,000 idle sessions showed about 370 bytes for each.
A commit no longer schedules a task for a session that it does not affect.

The sessions that wait for a container share one scan and one confirmation. With one each, their tasks would have been charged 1 GB, and the refusals of a mass restart could not have been told from a full node.

## At the limit

| Option | Why not |
|---|---|
| Evict the largest holder, as other charges do | Its client returns at once, and evicts the next |
| End the subscription with an error | The state of a broken connection lingers, and names are held until they are sent. A refusal can thus be temporary, and would end hundreds of subscriptions |
| **Refuse, retry, and tell the listener after 5 s** | Chosen. A listener that throws frees its memory for the others |

## Measurements

Single runs on four shared cores: two default nodes, 256 containers, 8 segments for each subscription, and an append to each segment every second. One node was killed.

| Subscriptions | Started after | After the kill | `calls` on the survivor |
|---|---|---|---|
| 500 | 8 s | The first appends were acknowledged after 4 s, and delivered within the next second. No error | 51.6 MB |
| 800 | 6 s | The listeners had 43,391 errors, one for each refused container, within 10 s. The other containers delivered | Full |

## Remains

If the survivor is too small, all subscriptions lose some containers, instead of some losing all. Backlog permits are not taken in turns, so beyond 4,096 sessions that never catch up, further ones get only live bytes.
