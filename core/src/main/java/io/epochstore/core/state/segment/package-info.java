/**
 * The committed state of a container's segments and writers: immutable snapshots of the tables and the live log, and the
 * rows that they yield. Commands, queries and checkpoints all read it.
 */
@NullMarked
package io.epochstore.core.state.segment;

import org.jspecify.annotations.NullMarked;
