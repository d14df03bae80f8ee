/** One handler for each group of Kafka requests. */
@NullMarked
package io.epochstore.kafka.api;

import org.jspecify.annotations.NullMarked;
