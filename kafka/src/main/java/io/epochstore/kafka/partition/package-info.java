/** Partitions as segments: record offsets, producer sequences and indexes. */
@NullMarked
package io.epochstore.kafka.partition;

import org.jspecify.annotations.NullMarked;
