/** The frame transport, which carries one {@code Append} or {@code Subscribe} call on a connection. See docs/formats/frames.md. */
@NullMarked
package io.epochstore.protocol.frame;

import org.jspecify.annotations.NullMarked;
