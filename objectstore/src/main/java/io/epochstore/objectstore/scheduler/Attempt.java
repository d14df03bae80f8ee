package io.epochstore.objectstore.scheduler;

/**
 * One transmission of a request, which holds a connection until it ends.
 *
 * @param requestClass the class that is charged for it
 * @param probesFirst see {@link HedgePolicy#needsProbe}
 */
record Attempt<T>(Request<T> request, RequestClass requestClass, long startNanos, boolean probesFirst) {}
