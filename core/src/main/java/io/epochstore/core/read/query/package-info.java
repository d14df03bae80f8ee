/** Linearizable read-only requests: segment information, listings, lookups by time, and range reads. */
@NullMarked
package io.epochstore.core.read.query;

import org.jspecify.annotations.NullMarked;
