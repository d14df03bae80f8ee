/** The client's event loop, and its callback thread. Not part of the public API. */
@NullMarked
package io.epochstore.client.loop;

import org.jspecify.annotations.NullMarked;
