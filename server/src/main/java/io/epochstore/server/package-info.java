/** A node: assembles the cluster agent, the container host and the gRPC services. */
@NullMarked
package io.epochstore.server;

import org.jspecify.annotations.NullMarked;
