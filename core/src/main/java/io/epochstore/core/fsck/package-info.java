/** The consistency check of a cluster's store. It needs no node, writes nothing and fences nobody. */
@NullMarked
package io.epochstore.core.fsck;

import org.jspecify.annotations.NullMarked;
