/** The {@code Read} and {@code Subscribe} calls, which send segment data as fast as a client receives it. */
@NullMarked
package io.epochstore.server.rpc.read;

import org.jspecify.annotations.NullMarked;
