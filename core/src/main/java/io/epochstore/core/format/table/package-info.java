/**
 * A leveled LSM tree of byte-array rows on immutable table chunks. The journal holds the list of live chunks; this
 * package reads, writes and merges them.
 */
@NullMarked
package io.epochstore.core.format.table;

import org.jspecify.annotations.NullMarked;
