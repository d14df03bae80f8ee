package io.epochstore.core.format.layout;

/**
 * A statement of which ZooKeeper ensemble assigns the containers of a store.
 *
 * @param granted true if the ensemble has the store; false if it requests the store from the ensemble that has it
 * @param nodeId the record's author, for messages
 */
public record EnsembleRecord(long ensembleId, boolean granted, String nodeId) {
    /** The author of the records of a bucket command, which belongs to no ensemble. */
    public static final String COMMAND_NODE_ID = "epochstore-bucket-command";

    /** The author of the request that a cluster leaves in the store from which it has moved. It never grants that request. */
    public static final String MOVE_NODE_ID = "epochstore-moved-store";

    public boolean isMove() {
        return nodeId.equals(MOVE_NODE_ID);
    }
}
