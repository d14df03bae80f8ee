/** Moves packed extents into segment chunks, and merges small segment chunks. {@link io.epochstore.core.compaction.Compactor} is the entry point. */
@NullMarked
package io.epochstore.core.compaction;

import org.jspecify.annotations.NullMarked;
