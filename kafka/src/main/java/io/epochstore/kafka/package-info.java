/** Serves the Kafka protocol on a node. See {@code docs/kafka.md}. */
@NullMarked
package io.epochstore.kafka;

import org.jspecify.annotations.NullMarked;
