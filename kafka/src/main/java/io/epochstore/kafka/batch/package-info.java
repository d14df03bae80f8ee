/** Kafka's record batches of format 2, and their validation. */
@NullMarked
package io.epochstore.kafka.batch;

import org.jspecify.annotations.NullMarked;
