/** An S3-subset server with create-once objects, latency profiles and fault injection. Start at {@link Emulator}. */
@NullMarked
package io.epochstore.emulator;

import org.jspecify.annotations.NullMarked;
