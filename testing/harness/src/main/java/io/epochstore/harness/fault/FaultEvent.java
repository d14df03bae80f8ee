package io.epochstore.harness.fault;

import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.workload.FaultType;
import java.util.List;

/**
 * One injected fault.
 *
 * @param active from its injection until it was undone
 * @param containerIds the containers whose service it was expected to disrupt
 */
public record FaultEvent(FaultType type, Interval active, List<Integer> containerIds) {}
