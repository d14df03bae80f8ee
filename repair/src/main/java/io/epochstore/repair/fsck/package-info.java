/** Checks a cluster's store, without a node and without writing. {@link io.epochstore.repair.fsck.Fsck} is the entry point. */
@NullMarked
package io.epochstore.repair.fsck;

import org.jspecify.annotations.NullMarked;
