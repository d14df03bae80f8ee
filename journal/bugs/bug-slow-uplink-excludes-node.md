# A client that saturates its slow uplink gets healthy nodes excluded

- **Found by** an independent model tester of the clients, on three real nodes without authentication.
- **Symptom.** The only client sent six streams through 150 kbit/s with a queue of 500 ms. A healthy node was excluded in 2 of 4 runs. Every upload succeeded.
- **Cause,** by the code. The probe of `OwnerPath` times out behind the client's own traffic, and the client reports the owner. Without authentication, or from an
  administrator, [that report suffices](../../docs/cluster.md) while the owner receives no call directly.
- **Tried.** No fix. [A padded probe](bug-dropped-large-packets-stall-appends.md) probably extended it to 500 kbit/s, and was undone.

## Closed

A client's report alone no longer excludes a node (`ContainerProgressTest.reportAloneNeitherExcludesMemberNorKeepsItEmpty`). The slow uplink was not rerun on real nodes.
