/** The allocator of a node's direct buffers. */
@NullMarked
package io.epochstore.server.memory;

import org.jspecify.annotations.NullMarked;
