/** A node's gRPC listener: TLS, authorization of each call, and the limits on connections and requests. */
@NullMarked
package io.epochstore.server.listener;

import org.jspecify.annotations.NullMarked;
