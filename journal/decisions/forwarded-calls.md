# Forwarded calls

## Problem

If only some clients cannot use an owner, moving its containers would let one isolated client fail over a working node. Those clients
need another path. A relay must not lend them its own rights.

## Credentials

| Option | Why not |
|---|---|
| Pass the client's token on | A client certificate cannot be passed on, and an owner that lacks the token is one of the faults to survive |
| Call with the relay's certificate, and name the principal in a new header | A released node ignores the header, and applies the grants of the nodes' own principal |
| Name only the principal | The owner may grant more than the node that authenticated the call |

The relay states the principal and its own scope for the call, under a new scheme in `authorization`. The owner accepts that only from a
certificate with the role `node`, only for calls to an owner, and intersects the scope with its own grants. A released node sees an invalid
token. One consequence remains: a revoked token works for all containers until the last node has restarted without it.

## Transport

The relay copies serialized messages, so it needs no code for each method and no demultiplexing: a client opens one stream for each owner.
Messages pass through the heap, which is acceptable on a path that serves only during a fault. Concurrent calls to one owner share a channel,
since a connection for each call would let one client open thousands.
