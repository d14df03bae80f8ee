/**
 * Seeded simulations of a whole cluster: production clients and nodes run on a {@code SimulatedNetwork} with a {@code
 * SimulatedZooKeeper}, {@code FaultInjector} breaks them, and each {@code Invariant} checks the recorded {@code History}.
 */
@NullMarked
package io.epochstore.server.simulation;

import org.jspecify.annotations.NullMarked;
