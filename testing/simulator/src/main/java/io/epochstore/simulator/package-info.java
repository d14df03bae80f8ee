/** A deterministic runtime: one seed fixes the order of all tasks, all latencies and all injected faults. */
@NullMarked
package io.epochstore.simulator;

import org.jspecify.annotations.NullMarked;
