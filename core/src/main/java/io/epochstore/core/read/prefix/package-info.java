/** Subscriptions to all segments of a container whose names have a prefix. */
@NullMarked
package io.epochstore.core.read.prefix;

import org.jspecify.annotations.NullMarked;
