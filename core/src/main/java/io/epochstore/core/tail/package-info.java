/** Tail subscriptions, which catch up by a range read and then receive each log chunk as it commits. */
@NullMarked
package io.epochstore.core.tail;

import org.jspecify.annotations.NullMarked;
