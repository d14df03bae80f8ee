/** The semantics and XML documents of the S3 operations, independent of connections and timing. */
@NullMarked
package io.epochstore.emulator.s3;

import org.jspecify.annotations.NullMarked;
