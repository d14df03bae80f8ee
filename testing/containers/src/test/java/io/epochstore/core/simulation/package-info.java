/**
 * Seeded simulations of one whole container: {@code Workload} and {@code FaultDriver} act on a {@code SimulatedCluster},
 * and each {@code Invariant} checks the recorded {@code History}.
 */
@NullMarked
package io.epochstore.core.simulation;

import org.jspecify.annotations.NullMarked;
