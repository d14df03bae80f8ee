/** Reads committed byte ranges of a segment from its chunks and the live log, with parallel read-ahead in bounded memory. */
@NullMarked
package io.epochstore.core.read.range;

import org.jspecify.annotations.NullMarked;
