/**
 * Mark, then collect. {@link io.epochstore.core.maintenance.gc.Marker} turns truncated and deleted extents into durable marks, and
 * {@link io.epochstore.core.maintenance.gc.Collector} deletes the marked chunks.
 */
@NullMarked
package io.epochstore.core.maintenance.gc;

import org.jspecify.annotations.NullMarked;
