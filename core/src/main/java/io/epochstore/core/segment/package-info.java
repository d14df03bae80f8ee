/**
 * The request paths of one epoch. Mutations pass through the state machine and group commit into the log. Queries and
 * tails read immutable snapshots of the committed state.
 */
@NullMarked
package io.epochstore.core.segment;

import org.jspecify.annotations.NullMarked;
