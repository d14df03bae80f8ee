/** Decides the latency and the faults of each request. */
@NullMarked
package io.epochstore.emulator.injection;

import org.jspecify.annotations.NullMarked;
