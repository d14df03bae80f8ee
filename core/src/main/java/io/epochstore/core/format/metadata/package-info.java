/** A container's metadata as typed rows of one LSM tree: segments, writers, extents, packs and garbage. */
@NullMarked
package io.epochstore.core.format.metadata;

import org.jspecify.annotations.NullMarked;
