/** Finds the chunks of a version, and copies them between stores. */
@NullMarked
package io.epochstore.backup.copy;

import org.jspecify.annotations.NullMarked;
