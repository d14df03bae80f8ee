/** Linearizable read-only requests: segment information, listings, lookups by time, and range reads. */
@NullMarked
package io.epochstore.core.query;

import org.jspecify.annotations.NullMarked;
