/** The meters that requests and takeovers update. */
@NullMarked
package io.epochstore.server.metrics;

import org.jspecify.annotations.NullMarked;
