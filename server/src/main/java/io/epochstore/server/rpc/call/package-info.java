/** What all gRPC calls share: finding the container, flow control of responses, and typed errors. */
@NullMarked
package io.epochstore.server.rpc.call;

import org.jspecify.annotations.NullMarked;
