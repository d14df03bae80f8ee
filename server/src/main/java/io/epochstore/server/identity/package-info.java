/** Keeps the nodes of a cluster on one store, and a store in one cluster. */
@NullMarked
package io.epochstore.server.identity;

import org.jspecify.annotations.NullMarked;
