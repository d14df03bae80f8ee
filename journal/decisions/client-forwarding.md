# Detecting an owner that only clients cannot use

With one node's client address silent and its peer address intact, 13,216 of 30,000 appends got no acknowledgement. The client must tell
that from a slow store, a dead owner, one dead connection and its own congested link.

| Option | Assessment |
|---|---|
| A timeout on appends | A slow store would make every client report every node |
| A shorter gRPC keepalive | Its minimum interval is 10 s, and it checks no credentials |
| `WatchRoutes` as the probe | The first plan. Each probe transfers all routes, and it cannot be forwarded |
| A ping on the busy connection only | On a slow link it waits behind appends, and the client would alternate between the paths |
| A ping on a new connection only | It misses one connection in TCP retransmission backoff, which stalled appends for over 10 s in the simulation |
| **Both pings, and a third through the relay** | Chosen. The first suspects, the second decides, and the third proves that forwarding helps |

The third ping leaves ordinary failover unchanged: calls to a dead or paused owner stay where they are until the route changes.

The review of these states found one more stall. A client that had followed a redirect to a silent handoff target never returned to the
serving owner, because only an error reverted the route. A failed third ping now does.

A node that lacks one token denies the stream, which used to fail its writers. The denial is now held until the pings show whether the
owner refuses the request, or only this owner refuses the credentials.
