/** The catalog of topics, and the leaders of their partitions. */
@NullMarked
package io.epochstore.kafka.topic;

import org.jspecify.annotations.NullMarked;
