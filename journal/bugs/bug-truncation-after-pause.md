# Retention truncated after an acknowledged pause

**Found by** independent model testers: with an owner without ZooKeeper, a delayed log PUT, or a pass that waited for table reads.

**Cause.** The call waited for no owner, and a pass read the setting only at its start.

**Fix.** `TruncationGate` registers each batch and then reads the stored pause. After storing the pause, `RetentionBarrier` makes each
container's owner wait for its batch and confirm its ownership. A successor's batches start later, and so find the pause. A
truncation applies only in its own epoch, since a renewal carries unapplied commands over. The call also fails if a stored
resumption supersedes it, as after a loss of ZooKeeper's update count.

**Cost.** A few GETs for each batch, and one peer call for each node and pause. Retention waits while the stored pause is
unreadable. A pause reports an unknown outcome while a container has no serving owner.

**Tests.** `PausedRetentionTest`, `RetentionPauseTest`, `retention_pause.pml`, and the simulation's `PausedRetentionRemovesNothing`.
