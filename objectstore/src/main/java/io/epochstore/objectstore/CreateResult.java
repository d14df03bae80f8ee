package io.epochstore.objectstore;

/** The definite outcome of {@link ObjectStore#create}. */
public enum CreateResult {
    /** This call created the object. */
    CREATED,
    /** The key exists. An earlier attempt by the same caller may have created it: only its content can tell. */
    ALREADY_EXISTS
}
