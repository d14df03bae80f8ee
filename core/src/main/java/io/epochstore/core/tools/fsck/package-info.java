/** Checks a cluster's store, without a node and without writing. {@link io.epochstore.core.tools.fsck.Fsck} is the entry point. */
@NullMarked
package io.epochstore.core.tools.fsck;

import org.jspecify.annotations.NullMarked;
