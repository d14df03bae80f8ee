/** Queries, tail subscriptions, and the range reads that both use. */
@NullMarked
package io.epochstore.core.read;

import org.jspecify.annotations.NullMarked;
