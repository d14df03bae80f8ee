package io.epochstore.objectstore.scheduler;

import io.epochstore.objectstore.http.ResponseDeferral;
import io.epochstore.objectstore.http.UploadPacing;

/**
 * One transmission of a request, which holds a connection until it ends.
 *
 * @param requestClass the class that is charged for it
 * @param probesFirst see {@link HedgePolicy#needsProbe}
 * @param pacing see {@link UploadPacer#choosePacing}
 */
record Attempt<T>(
        Request<T> request,
        RequestClass requestClass,
        long startNanos,
        boolean probesFirst,
        ResponseDeferral deferral,
        UploadPacing pacing) {
    /** Returns when the response arrived, given that it was read at {@code nowNanos}. */
    long getArrivalNanos(long nowNanos) {
        return nowNanos - Math.min(deferral.getUnreadNanos(), nowNanos - startNanos);
    }
}
