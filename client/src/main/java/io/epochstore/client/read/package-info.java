/** Range reads, listings and tail subscriptions. Not part of the public API. */
@NullMarked
package io.epochstore.client.read;

import org.jspecify.annotations.NullMarked;
