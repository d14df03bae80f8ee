/** Rebuilds a container from the objects that survive a loss. {@code docs/fsck.md} is the manual. */
@NullMarked
package io.epochstore.repair;

import org.jspecify.annotations.NullMarked;
