/** The {@code Append} and {@code OpenWriter} calls. */
@NullMarked
package io.epochstore.server.rpc.append;

import org.jspecify.annotations.NullMarked;
