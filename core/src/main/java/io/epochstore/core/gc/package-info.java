/** Retention, marking, collection and the audit. {@link io.epochstore.core.gc.GarbageCollection} is the entry point. */
@NullMarked
package io.epochstore.core.gc;

import org.jspecify.annotations.NullMarked;
