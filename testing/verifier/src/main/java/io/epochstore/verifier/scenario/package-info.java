/** Runs on local processes with injected faults. */
@NullMarked
package io.epochstore.verifier.scenario;

import org.jspecify.annotations.NullMarked;
