# The documented set-up gave ZooKeeper the certificate of the nodes

Found by a model reviewer.
That certificate can forward calls for any principal, so a ZooKeeper host could truncate and delete segments.

**Cause.** The example issued one identity for both.

**Fix.** It issues ZooKeeper an identity without a grant, and the changelog has the step for existing clusters.

**Cost.** One more certificate. The certificate of a node keeps its rights, which add nothing to its access to the store.

**Test.** No automated test covers the example. It was run on real processes: the node served, and refused the identity of ZooKeeper.
