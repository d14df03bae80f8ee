/** Tail subscriptions, which catch up by a range read and then receive each log chunk as it commits. */
@NullMarked
package io.epochstore.core.read.tail;

import org.jspecify.annotations.NullMarked;
