/** Moves packed extents into segment chunks, and merges small segment chunks. {@link io.epochstore.core.maintenance.compaction.Compactor} is the entry point. */
@NullMarked
package io.epochstore.core.maintenance.compaction;

import org.jspecify.annotations.NullMarked;
