package io.epochstore.core.witness;

/**
 * A node's access to the committed positions that are recorded outside the object store. It only adds checks: no fence,
 * seal, wait or journal record is omitted because of it. {@code docs/witness.md} has the protocol. Thread-safe.
 */
public interface Witness {
    /** Records nothing, for containers outside a cluster. */
    Witness NONE = _ -> ContainerWitness.NONE;

    /** Returns the witness of a new container instance, which belongs to the latest accepted restore. */
    ContainerWitness openContainer(int containerId);
}
