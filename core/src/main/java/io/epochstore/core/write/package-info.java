/** The path of a mutation: a command, its group commit to the log, and the log's checkpoint. */
@NullMarked
package io.epochstore.core.write;

import org.jspecify.annotations.NullMarked;
