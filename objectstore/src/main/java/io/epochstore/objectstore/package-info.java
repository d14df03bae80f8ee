/**
 * The create-once object store that holds all durable state, and its decorators. A container's request passes through
 * retries, striping and hedging, in that order, and then reaches one bucket of package {@code s3}.
 */
@NullMarked
package io.epochstore.objectstore;

import org.jspecify.annotations.NullMarked;
