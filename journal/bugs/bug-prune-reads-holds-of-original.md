# A prune reads the holds of the wrong copy of a cluster

**Open**, without a test, and no fix has been tried.

**Found by** a model reviewer, by reading. It was not run.

**Effect.** A cluster is restored to store B, and store A stays readable. An operator sets a hold on B. A prune that runs before B's first backup reads the holds of A, and can drop the only copy of the held bytes.

**Cause.** A prune takes its store from the repository, and compares only the cluster's identity, which a restored cluster shares. A backup also records its URIs before it is published, so a failed `--take-over` redirects prunes too.

**Fix to try.** Record the URIs with the publication, and let a restore mark the repository so that a prune needs `--store`.
