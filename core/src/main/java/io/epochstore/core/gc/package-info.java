/**
 * Mark, then collect. {@link io.epochstore.core.gc.Marker} turns truncated and deleted extents into durable marks, and
 * {@link io.epochstore.core.gc.Collector} deletes the marked chunks.
 */
@NullMarked
package io.epochstore.core.gc;

import org.jspecify.annotations.NullMarked;
