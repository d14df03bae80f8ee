/** Moves the live log into chunks and tables, and publishes every change to the tables through the journal. */
@NullMarked
package io.epochstore.core.write.checkpoint;

import org.jspecify.annotations.NullMarked;
