/** Connections: framing, authentication, memory charges and the order of responses. */
@NullMarked
package io.epochstore.kafka.wire;

import org.jspecify.annotations.NullMarked;
