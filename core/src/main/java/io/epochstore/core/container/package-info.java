/** Assembles takeover, the request paths, checkpoints and background work into a container with one lifecycle. */
@NullMarked
package io.epochstore.core.container;

import org.jspecify.annotations.NullMarked;
