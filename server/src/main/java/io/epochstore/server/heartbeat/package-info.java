/** Failure detection: each peer's health, derived from its heartbeat stream. */
@NullMarked
package io.epochstore.server.heartbeat;

import org.jspecify.annotations.NullMarked;
