/** Relays the calls of a client that cannot use the owner of a container. */
@NullMarked
package io.epochstore.server.rpc.forward;

import org.jspecify.annotations.NullMarked;
