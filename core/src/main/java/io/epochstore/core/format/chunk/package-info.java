/** The formats of the chunks that hold user bytes: pack chunks and segment chunks. See docs/formats/chunks.md. */
@NullMarked
package io.epochstore.core.format.chunk;

import org.jspecify.annotations.NullMarked;
