/** The routes to the owners of containers, and requests that follow them with retries. Not part of the public API. */
@NullMarked
package io.epochstore.client.route;

import org.jspecify.annotations.NullMarked;
