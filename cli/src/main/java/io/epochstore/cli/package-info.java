/** The {@code epochstore} command. */
@NullMarked
package io.epochstore.cli;

import org.jspecify.annotations.NullMarked;
