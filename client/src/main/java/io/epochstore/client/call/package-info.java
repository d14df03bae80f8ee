/** Connections to nodes, and single calls on them. Not part of the public API. */
@NullMarked
package io.epochstore.client.call;

import org.jspecify.annotations.NullMarked;
