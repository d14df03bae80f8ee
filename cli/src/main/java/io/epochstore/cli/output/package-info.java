/** Results, progress and exit codes of commands. */
@NullMarked
package io.epochstore.cli.output;

import org.jspecify.annotations.NullMarked;
