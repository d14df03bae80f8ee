/** Writer sessions, and the queues and streams that carry their appends. Not part of the public API. */
@NullMarked
package io.epochstore.client.append;

import org.jspecify.annotations.NullMarked;
