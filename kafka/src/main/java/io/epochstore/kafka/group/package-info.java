/** Consumer groups: Apache Kafka's state machine for each group, with a segment as its log. */
@NullMarked
package io.epochstore.kafka.group;

import org.jspecify.annotations.NullMarked;
