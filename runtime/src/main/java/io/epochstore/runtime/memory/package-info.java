/** Memory outside the JVM's allocators. Simulated code does not use it. */
@NullMarked
package io.epochstore.runtime.memory;

import org.jspecify.annotations.NullMarked;
