/** The client's side of the frame transport. It is not part of the API for applications. */
@NullMarked
package io.epochstore.client.frame;

import org.jspecify.annotations.NullMarked;
