/**
 * The Java client. Start at {@link io.epochstore.client.EpochstoreClient}.
 *
 * <p>Internally, all routing and retry state is confined to one event loop thread. Public classes pass work to it, and
 * results return through one callback thread, so that application code never delays a retry.
 */
@NullMarked
package io.epochstore.client;

import org.jspecify.annotations.NullMarked;
