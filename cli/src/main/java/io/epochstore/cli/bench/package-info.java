/** The {@code bench} command, and its subcommands for a cluster on several machines. */
@NullMarked
package io.epochstore.cli.bench;

import org.jspecify.annotations.NullMarked;
