package io.epochstore.core.format.layout;

/**
 * A statement of which ZooKeeper ensemble assigns the containers of a store.
 *
 * @param granted true if the ensemble has the store; false if it requests the store from the ensemble that has it
 * @param nodeId the record's author, for messages
 */
public record EnsembleRecord(long ensembleId, boolean granted, String nodeId) {}
