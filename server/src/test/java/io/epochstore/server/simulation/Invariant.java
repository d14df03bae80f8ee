package io.epochstore.server.simulation;

import io.epochstore.simulator.NamedInvariant;
import java.util.stream.Stream;

/** One guarantee of the cluster and its client, checked against the history of a run. */
interface Invariant extends NamedInvariant<History> {
    /** The order matters: those after {@link EveryCallGetsAResult} need the final read to have succeeded. */
    static void checkAll(History history) {
        Stream.of(
                        new MisconfiguredNodesServeNothing(),
                        new NoUnexpectedFailure(),
                        new EveryCallGetsAResult(),
                        new AppendsAreStoredExactlyOnce(),
                        new FlushMeansDurable(),
                        new ReadsReturnAcknowledgedBytes(),
                        new SubscriptionsSkipNothing(),
                        new NodeIdNamesOneProcess(),
                        new HealthyNodesAreNotFailedOver(),
                        new StallsAreBounded(),
                        new ClusterConverges())
                .forEach(invariant -> invariant.checkHistory(history));
    }
}
