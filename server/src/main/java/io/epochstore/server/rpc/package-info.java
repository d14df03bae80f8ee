/** The gRPC services: validation, flow control and conversion between protobuf and container types. */
@NullMarked
package io.epochstore.server.rpc;

import org.jspecify.annotations.NullMarked;
