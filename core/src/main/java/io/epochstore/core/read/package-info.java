/** Reads byte ranges of a segment from its chunks, with parallel read-ahead in bounded memory. */
@NullMarked
package io.epochstore.core.read;

import org.jspecify.annotations.NullMarked;
