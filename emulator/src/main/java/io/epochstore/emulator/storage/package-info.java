/** Buckets and the backends of their objects: native memory, files, or code that computes them. */
@NullMarked
package io.epochstore.emulator.storage;

import org.jspecify.annotations.NullMarked;
