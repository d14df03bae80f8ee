/** The commands {@code backup} and {@code restore}. */
@NullMarked
package io.epochstore.cli.backup;

import org.jspecify.annotations.NullMarked;
