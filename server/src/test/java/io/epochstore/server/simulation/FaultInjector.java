package io.epochstore.server.simulation;

import static io.epochstore.server.simulation.SimulatedCluster.STORE_HOST;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Multiset;
import io.epochstore.protocol.v1.peer.PeerServiceGrpc;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.simulation.History.Fault;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and ends faults, and restarts each node that exits, as a service manager does. */
final class FaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
    private static final Duration SUPERVISION_INTERVAL = Duration.ofSeconds(1);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final SimulatedZooKeeper zooKeeper;
    private final AssignmentObserver assignments;
    private final Workload workload;
    private final History history;
    private final RandomChoices choices;
    private final StoreFaults storeFaults;
    private final List<String> allHosts;
    private final Multiset<String> stoppedHosts = HashMultiset.create();
    private final List<SimulatedZooKeeper.Snapshot> snapshots = new ArrayList<>();
    private int duplicateCount;

    FaultInjector(Simulation simulation, SimulatedCluster cluster, Workload workload, History history) {
        this.simulation = simulation;
        this.cluster = cluster;
        this.network = cluster.getNetwork();
        this.zooKeeper = cluster.getZooKeeper();
        this.assignments = cluster.getAssignments();
        this.workload = workload;
        this.history = history;
        this.choices = new RandomChoices(simulation.newRandom());
        this.storeFaults = new StoreFaults(network, choices);
        this.allHosts = ImmutableList.<String>builder()
                .addAll(cluster.getNodeHosts())
                .addAll(workload.getClientHosts())
                .add(SimulatedZooKeeper.HOST, STORE_HOST)
                .build();
        cluster.getStore().setFaultInjector(storeFaults::chooseFault);
        repeatAction(SUPERVISION_INTERVAL, () -> {
            snapshots.add(zooKeeper.takeSnapshot());
            cluster.getNodeHosts().forEach(this::restartIfExited);
        });
    }

    /** Starts a fault that ends after {@code duration}. */
    void injectFault(FaultKind kind, Duration duration) {
        String controller = assignments.getHost(assignments.getAssignment().getController());
        String victim = kind == FaultKind.CRASH_WITH_CONTROLLER_WITHOUT_ZOOKEEPER
                        || !cluster.getNodeHosts().contains(controller)
                        || choices.drawOneIn(2)
                ? drawOtherNode(controller)
                : controller;
        LOG.info("{} of {} starts", kind, victim);
        List<String> faultyHosts = new ArrayList<>(kind.justifiesFailover() ? List.of(victim) : List.of());
        if (choices.drawOneIn(5)) {
            workload.requestBulkPayloads();
        }
        Cancellable fault = startFault(kind, victim, controller, faultyHosts);
        history.addEvent(new Fault(kind, faultyHosts, simulation.getElapsedTime(), duration));
        simulation.schedule(duration, () -> {
            LOG.info("{} of {} ends", kind, victim);
            fault.cancel();
        });
    }

    /** Kills every node, and restarts the nodes and an empty ZooKeeper after {@code duration}. */
    void injectTotalOutage(Duration duration) {
        List<Cancellable> faults = new ArrayList<>(List.of(restartZooKeeper(SimulatedZooKeeper.Snapshot.EMPTY)));
        cluster.getNodeHosts().forEach(host -> faults.add(stopNode(host, cluster.getNode(host)::kill)));
        for (FaultKind kind : List.of(FaultKind.ZOOKEEPER_DATA_LOSS, FaultKind.MASS_CRASH)) {
            history.addEvent(new Fault(kind, cluster.getNodeHosts(), simulation.getElapsedTime(), duration));
        }
        simulation.schedule(duration, () -> faults.forEach(Cancellable::cancel));
    }

    /** Stops ZooKeeper and kills the node on {@code host}, until the result is cancelled. */
    Cancellable crashNodeWithoutZooKeeper(String host) {
        return combineFaults(restartZooKeeper(zooKeeper.takeSnapshot()), stopNode(host, cluster.getNode(host)::kill));
    }

    /** Drops the packets between one node and a client, ZooKeeper and all peers, except the controller, which can relay. */
    void injectPartitionWithOneRelay(Duration duration) {
        String controller = assignments.getHost(assignments.getAssignment().getController());
        List<String> victim = List.of(drawOtherNode(controller));
        List<String> others = Stream.concat(
                        getPeers(controller).stream(),
                        Stream.of(choices.drawElement(workload.getClientHosts()), SimulatedZooKeeper.HOST))
                .filter(host -> !victim.contains(host))
                .toList();
        Cancellable fault = combineFaults(
                network.addFault(new LinkFault(LinkFault.Kind.DROP, victim, others)),
                network.addFault(new LinkFault(LinkFault.Kind.DROP, others, victim)));
        history.addEvent(new Fault(FaultKind.NODE_WITHOUT_SOME_HOSTS, victim, simulation.getElapsedTime(), duration));
        simulation.schedule(duration, fault::cancel);
    }

    /** Adds the hosts other than {@code victim} that the fault impairs to {@code faultyHosts}. */
    private Cancellable startFault(FaultKind kind, String victim, String controller, List<String> faultyHosts) {
        SimulatedNode node = cluster.getNode(victim);
        SimulatedProcess process = node.getEndpoint().process();
        List<String> clients = workload.getClientHosts();
        return switch (kind) {
            case CRASH -> stopNode(victim, node::kill);
            case MASS_CRASH -> {
                List<String> victims = getPeers(drawOtherNode(victim));
                faultyHosts.addAll(victims);
                yield combineFaults(victims.stream()
                        .map(host -> stopNode(host, cluster.getNode(host)::kill))
                        .toArray(Cancellable[]::new));
            }
            case POWER_LOSS ->
                combineFaults(
                        network.addFault(new LinkFault(LinkFault.Kind.DROP, List.of(victim), allHosts)),
                        network.addFault(new LinkFault(LinkFault.Kind.DROP, allHosts, List.of(victim))),
                        stopNode(victim, node::kill));
            case TERMINATION -> stopNode(victim, node::terminate);
            case DRAIN -> {
                workload.drainNode(victim);
                yield node::kill;
            }
            case PAUSE -> {
                process.pause();
                yield process::resume;
            }
            case SUSPENSION -> {
                process.suspend();
                yield process::resume;
            }
            case DUPLICATE_NODE_ID -> {
                faultyHosts.add("duplicate-" + duplicateCount++);
                SimulatedNode duplicate = cluster.startNode(faultyHosts.getLast(), victim);
                Cancellable drain =
                        simulation.schedule(choices.drawDuration(5000, 40_000), () -> workload.drainNode(victim));
                yield combineFaults(drain, duplicate::kill, node::kill);
            }
            case ABORTED_HANDOFF -> abortHandoff(node);
            case NODE_ISOLATED -> partitionHost(victim, allHosts);
            case NODE_WITHOUT_PEERS -> partitionHost(victim, cluster.getNodeHosts());
            case NODE_WITHOUT_ONE_PEER -> partitionHost(victim, List.of(drawOtherNode(victim)));
            case NODE_WITHOUT_CLIENTS -> partitionHost(victim, clients);
            case NODE_WITHOUT_ONE_CLIENT -> partitionHost(victim, List.of(choices.drawElement(clients)));
            case CREDENTIALS_REFUSED -> {
                node.setRefusedHosts(choices.drawOneIn(2) ? clients : List.of(choices.drawElement(clients)));
                // A stream is authenticated only when it starts.
                clients.forEach(network::resetConnections);
                yield () -> node.setRefusedHosts(List.of());
            }
            case NODE_WITHOUT_ZOOKEEPER -> partitionHost(victim, List.of(SimulatedZooKeeper.HOST));
            case NODE_WITHOUT_STORE -> partitionHost(victim, List.of(STORE_HOST));
            case NODE_WITHOUT_SOME_HOSTS -> partitionHost(victim, drawHosts());
            case CRASH_WITH_CONTROLLER_WITHOUT_ZOOKEEPER -> {
                assignments.recordControllerWithoutZooKeeper();
                yield combineFaults(
                        partitionHost(controller, List.of(SimulatedZooKeeper.HOST)),
                        simulation.schedule(choices.drawDuration(100, 10_000), node::kill),
                        stopNode(victim, () -> {}));
            }
            case NAME_RESOLUTION_FAILURE -> {
                network.resetConnections(victim);
                yield network.addFault(
                        new LinkFault(LinkFault.Kind.UNRESOLVED, List.of(victim), cluster.getNodeHosts()));
            }
            case CONNECTION_RESETS ->
                repeatAction(choices.drawDuration(2000, 10_000), () -> network.resetConnections(victim));
            case CONNECTION_STALLS -> {
                network.stallConnections(victim, allHosts, 20_000);
                yield () -> {};
            }
            case LOG_PUT_FAILURE -> storeFaults.failLogPuts(victim, choices.drawOneIn(2));
            case STORE_ERRORS -> storeFaults.failRandomRequests();
            case NODE_ON_STORE_COPY -> cluster.startNodeOnStoreCopy()::kill;
            case SECOND_CLUSTER -> cluster.startNodeOnSecondZooKeeper()::kill;
            case CLIENT_ISOLATED -> {
                faultyHosts.add(choices.drawElement(clients));
                yield partitionHost(faultyHosts.getLast(), cluster.getNodeHosts());
            }
            case CLIENT_PAUSE -> {
                Endpoint client = choices.drawElement(workload.getClientEndpoints());
                faultyHosts.add(client.host());
                client.process().pause();
                yield client.process()::resume;
            }
            case ZOOKEEPER_OUTAGE -> restartZooKeeper(zooKeeper.takeSnapshot());
            case ZOOKEEPER_DATA_LOSS -> restartZooKeeper(SimulatedZooKeeper.Snapshot.EMPTY);
            case ZOOKEEPER_ROLLBACK -> restartZooKeeper(choices.drawElement(snapshots));
            case RANDOM_PARTITION -> partitionHosts(drawHosts(), drawHosts());
            case STORE_OUTAGE -> partitionHost(STORE_HOST, cluster.getNodeHosts());
        };
    }

    /** Runs {@code stop}, and prevents a restart on {@code host} until the result is cancelled. */
    Cancellable stopNode(String host, Runnable stop) {
        stoppedHosts.add(host);
        stop.run();
        return () -> {
            stoppedHosts.remove(host);
            restartIfExited(host);
        };
    }

    private void restartIfExited(String host) {
        if (!stoppedHosts.contains(host) && !cluster.getNode(host).isRunning()) {
            LOG.info("{} restarts", host);
            cluster.startNode(host, host);
        }
    }

    /** Reads receive the owner's redirect on a connection of their own, while replies to earlier appends are delayed. */
    private Cancellable abortHandoff(SimulatedNode target) {
        for (int containerId = 0; containerId < cluster.getRecord().containerCount(); containerId++) {
            workload.moveContainer(containerId, target.getMember().getNodeId());
        }
        getPeers(target.getEndpoint().host())
                .forEach(owner -> network.stallConnections(owner, workload.getClientHosts(), 2500));
        SimulatedProcess process = target.getEndpoint().process();
        List<Cancellable> pendingSteps = new ArrayList<>();
        var handoff = new SimulatedCluster.ReceivedCall(
                target.getEndpoint(), PeerServiceGrpc.getHandOffMethod().getFullMethodName());
        Cancellable observer = cluster.addCallObserver(call -> {
            if (call.equals(handoff) && pendingSteps.isEmpty()) {
                pendingSteps.add(simulation.schedule(choices.drawDuration(1, 200), process::pause));
                pendingSteps.add(simulation.schedule(choices.drawDuration(1, 200), workload::readAllSegments));
                if (choices.drawOneIn(2)) {
                    pendingSteps.add(simulation.schedule(choices.drawDuration(100, 1500), target::kill));
                }
            }
        });
        return combineFaults(observer, () -> pendingSteps.forEach(Cancellable::cancel), process::resume);
    }

    private Cancellable restartZooKeeper(SimulatedZooKeeper.Snapshot snapshot) {
        if (!zooKeeper.isRunning()) {
            return () -> {};
        }
        zooKeeper.stopServer();
        return () -> zooKeeper.startServer(snapshot);
    }

    private Cancellable partitionHost(String host, List<String> others) {
        return partitionHosts(List.of(host), others);
    }

    /** Breaks the links between two sets of hosts, in one direction or in both. */
    private Cancellable partitionHosts(List<String> first, List<String> second) {
        LinkFault.Kind kind = choices.drawOneIn(2)
                ? LinkFault.Kind.DROP
                : choices.drawElement(List.of(LinkFault.Kind.REJECT, LinkFault.Kind.NO_ROUTE));
        List<LinkFault> faults = List.of(new LinkFault(kind, first, second), new LinkFault(kind, second, first));
        if (choices.drawOneIn(2)) {
            faults = List.of(choices.drawElement(faults));
        }
        LOG.info("{}", faults);
        return combineFaults(faults.stream().map(network::addFault).toArray(Cancellable[]::new));
    }

    private Cancellable repeatAction(Duration interval, Runnable action) {
        SimulatedProcess process = simulation.startProcess("injector");
        Scheduler scheduler = process.getEnvironment().scheduler();
        scheduler.start("repeat", () -> {
            while (true) {
                action.run();
                scheduler.sleep(interval);
            }
        });
        return process::kill;
    }

    private List<String> drawHosts() {
        return allHosts.stream().filter(_ -> choices.drawOneIn(2)).toList();
    }

    private String drawOtherNode(String host) {
        return choices.drawElement(getPeers(host));
    }

    private List<String> getPeers(String host) {
        return cluster.getNodeHosts().stream()
                .filter(other -> !other.equals(host))
                .toList();
    }

    private static Cancellable combineFaults(Cancellable... faults) {
        return () -> Stream.of(faults).forEach(Cancellable::cancel);
    }
}
