/** The gRPC services, which convert between protobuf and container types, and the client for other nodes. */
@NullMarked
package io.epochstore.server.rpc;

import org.jspecify.annotations.NullMarked;
