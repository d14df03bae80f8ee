/** Measures a node with active probes, and derives each member's capacity weight from a comparison with the others. */
@NullMarked
package io.epochstore.server.health;

import org.jspecify.annotations.NullMarked;
