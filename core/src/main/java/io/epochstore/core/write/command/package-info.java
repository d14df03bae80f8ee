/**
 * The mutation path up to the log. A command is admitted, waits for its rows, and is applied by the state machine,
 * which passes the resulting operations to group commit.
 */
@NullMarked
package io.epochstore.core.write.command;

import org.jspecify.annotations.NullMarked;
