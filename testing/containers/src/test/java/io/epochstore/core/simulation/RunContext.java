package io.epochstore.core.simulation;

import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;

/**
 * What the parts of one run share.
 *
 * @param scheduler belongs to the clients' process, which no fault affects
 */
record RunContext(
        Simulation simulation,
        Scheduler scheduler,
        SimulatedObjectStore store,
        SimulatedCluster cluster,
        History history,
        RandomChoices choices) {}
