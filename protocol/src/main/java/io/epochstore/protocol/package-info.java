/** The rules of the gRPC API that clients and nodes share: limits, segment names and routing. */
@NullMarked
package io.epochstore.protocol;

import org.jspecify.annotations.NullMarked;
