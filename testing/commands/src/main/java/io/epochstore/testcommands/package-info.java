/** The {@code bench} command, and its subcommands for a cluster on several machines. */
@NullMarked
package io.epochstore.testcommands;

import org.jspecify.annotations.NullMarked;
