package io.epochstore.harness.fleet;

import static java.util.stream.Collectors.joining;

import io.epochstore.harness.benchmark.BenchmarkListener.Phase;
import io.epochstore.harness.benchmark.HostRun;
import io.epochstore.harness.fleet.Member.Role;
import io.epochstore.harness.fleet.Rendezvous.Step;
import io.epochstore.harness.history.History;
import io.epochstore.harness.history.HistoryPlan;
import io.epochstore.harness.report.ClusterResult;
import io.epochstore.harness.report.HostResult;
import io.epochstore.harness.report.Report;
import io.epochstore.harness.report.ReportMerger;
import io.epochstore.harness.report.ShardResult;
import io.epochstore.harness.report.Timeline;
import io.epochstore.harness.store.BenchmarkStore;
import io.epochstore.harness.trace.ShardTrace;
import io.epochstore.harness.workload.Shard;
import io.epochstore.localcluster.NodeHost;
import io.epochstore.localcluster.ToolHost;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;

/** The steps of one member, from the start of its process to the report. Its methods block. */
record MemberRun(Fleet fleet, Member self) {
    /** Returns the report, if this member is the controller. */
    Optional<Report> runSteps() throws IOException, InterruptedException, ExecutionException {
        switch (self.role()) {
            case NODE -> runNode();
            case ZOOKEEPER -> runZooKeeper();
            case EMULATOR -> runEmulator();
            case GENERATOR -> runGenerator();
            case CONTROLLER -> {
                return Optional.of(runController());
            }
        }
        return Optional.empty();
    }

    private void runNode() throws InterruptedException {
        var spec = new NodeHost.Spec(
                fleet.options().directory(),
                self.port(),
                String.join(",", fleet.hosts().getAddresses(Role.ZOOKEEPER)),
                Stream.of(
                                List.of("--store", fleet.getStoreUri(), "--bind", self.host(), "--insecure"),
                                fleet.options().nodeOptions())
                        .flatMap(List::stream)
                        .toList(),
                /* usesEmulator= */ true);
        fleet.awaitStep(Step.STARTED, Role.ZOOKEEPER);
        fleet.awaitStep(Step.FORMATTED, Role.CONTROLLER);
        try (var run = new HostRun(new AnnouncedTimetable(fleet, self), self.index(), spec, fleet.listener())) {
            var _ = run.startNode();
            recordStep(Step.STARTED);
            fleet.awaitStep(Step.SETTLED, Role.CONTROLLER);
            fleet.rendezvous().recordStep(Step.STOPPED, self, run.finishRun().orElseThrow());
        }
        fleet.awaitStep(Step.RESTARTED, Role.ZOOKEEPER);
        try (var host = new NodeHost(self.getName(), spec)) {
            host.getNode().start();
            recordStep(Step.RESTARTED);
            fleet.awaitStep(Step.REPORTED, Role.CONTROLLER);
        }
    }

    /** The read-back uses a new, empty ensemble. No server of it starts while one of the first could pass on its data. */
    private void runZooKeeper() throws IOException, InterruptedException {
        try (ToolHost host = openToolHost()) {
            startZooKeeper(host);
            recordStep(Step.STARTED);
            fleet.awaitStep(Step.STOPPED, Role.NODE);
        }
        recordStep(Step.STOPPED);
        fleet.awaitStep(Step.STOPPED, Role.ZOOKEEPER);
        try (ToolHost host = openToolHost()) {
            startZooKeeper(host);
            recordStep(Step.RESTARTED);
            fleet.awaitStep(Step.REPORTED, Role.CONTROLLER);
        }
    }

    private void startZooKeeper(ToolHost host) throws IOException {
        Path dataDirectory = Files.createTempDirectory(fleet.options().directory(), self.getName() + "-");
        List<String> arguments = createServerArguments("zookeeper", self);
        Collections.addAll(arguments, "--data-directory", dataDirectory.toString());
        List<Member> ensemble = fleet.hosts().getMembers(Role.ZOOKEEPER);
        if (ensemble.size() > 1) {
            String servers = ensemble.stream()
                    .map(server -> server.host() + ":" + (server.port() + 1) + ":" + (server.port() + 2))
                    .collect(joining(","));
            Collections.addAll(arguments, "--server-id", Integer.toString(self.index() + 1), "--ensemble", servers);
        }
        host.startServer(arguments);
    }

    private void runEmulator() throws IOException, InterruptedException {
        Path historyFile = fleet.options().directory().resolve(self.getName() + "-history.json");
        Files.deleteIfExists(historyFile);
        List<String> arguments = createEmulatorArguments(self);
        Collections.addAll(arguments, "--seed", Integer.toString(self.index()), "--history", historyFile.toString());
        Collections.addAll(
                arguments, "--preallocate-mb", Long.toString(fleet.options().emulatorMb()));
        // Epochs that open on a store without latency would keep the short fence lease of a fast log.
        Collections.addAll(arguments, "--profile", fleet.getProfile(self));
        try (ToolHost host = openToolHost()) {
            host.startServer(arguments);
            recordStep(Step.STARTED);
            if (fleet.hasHistory()) {
                fleet.awaitControllerResult(Step.HISTORY_PLANNED, HistoryPlan.class)
                        .save(historyFile);
            }
            recordStep(Step.HISTORY_SAVED);
            fleet.awaitStep(Step.REPORTED, Role.CONTROLLER);
        }
    }

    private void runGenerator() throws InterruptedException, ExecutionException {
        fleet.awaitStep(Step.STARTED, Role.NODE);
        Optional<History> history = fleet.hasHistory()
                ? Optional.of(new History(fleet.awaitControllerResult(Step.HISTORY_PLANNED, HistoryPlan.class)))
                : Optional.empty();
        var shard =
                new Shard(self.index(), fleet.hosts().getMembers(Role.GENERATOR).size());
        ShardTrace trace = fleet.createBenchmark()
                .generateLoad(new AnnouncedTimetable(fleet, self), shard, history, /* writerProxies= */ List.of());
        ClusterResult cluster = fleet.awaitControllerResult(Step.SETTLED, ClusterResult.class);
        fleet.awaitStep(Step.RESTARTED, Role.NODE);
        ShardResult result = fleet.createBenchmark().checkShard(trace, cluster, fleet.getStoreUri(), history);
        fleet.rendezvous().recordStep(Step.CHECKED, self, result);
    }

    private Report runController() throws IOException, InterruptedException, ExecutionException {
        fleet.listener().onPhase(Phase.START_CLUSTER);
        fleet.awaitStep(Step.STARTED, Role.EMULATOR);
        prepareStore();
        recordStep(Step.FORMATTED);
        fleet.awaitStep(Step.STARTED, Role.NODE);
        HostList hosts = fleet.hosts();
        ClusterResult cluster = fleet.createBenchmark()
                .controlCluster(new AnnouncedTimetable(fleet, self), hosts.getEmulatorEndpoints());
        Rendezvous rendezvous = fleet.rendezvous();
        rendezvous.recordStep(Step.SETTLED, self, cluster);
        List<ShardResult> shards =
                rendezvous.awaitResults(Step.CHECKED, hosts.getMembers(Role.GENERATOR), ShardResult.class);
        List<HostResult> nodes = rendezvous.awaitResults(Step.STOPPED, hosts.getMembers(Role.NODE), HostResult.class);
        Map<String, Double> stealPercents = new LinkedHashMap<>();
        for (Member member : hosts.getFirstMembers()) {
            stealPercents.put(member.host(), rendezvous.awaitResult(Step.CPU_MEASURED, member, Double.class));
        }
        recordStep(Step.REPORTED);
        Files.write(fleet.options().directory().resolve("timeline.csv"), Timeline.formatCsv(cluster, shards));
        return ReportMerger.mergeResults(cluster, shards, nodes)
                .withNodeOptions(fleet.options().nodeOptions())
                .withField("maxCpuStealPercent", Collections.max(stealPercents.values()))
                .withField("cpuStealPercentByHost", stealPercents);
    }

    private void prepareStore() throws InterruptedException {
        List<String> format = new ArrayList<>(List.of("format", "--store", fleet.getStoreUri()));
        Collections.addAll(
                format, "--containers", Integer.toString(fleet.workload().containers()));
        if (!fleet.getLogStoreUri().isEmpty()) {
            Collections.addAll(format, "--log-store", fleet.getLogStoreUri());
        }
        try (ToolHost host = openToolHost()) {
            host.runCommand(format);
        }
        if (fleet.hasHistory()) {
            fleet.listener().onPhase(Phase.PRELOAD);
            try (var store = new BenchmarkStore(fleet.getStoreUri())) {
                fleet.rendezvous()
                        .recordStep(
                                Step.HISTORY_PLANNED,
                                self,
                                store.preloadHistory(fleet.workload()).getPlan());
            }
        }
        fleet.awaitStep(Step.HISTORY_SAVED, Role.EMULATOR);
    }

    /** Returns the mutable command line of an in-memory emulator whose bucket is named after {@code server}. */
    static List<String> createEmulatorArguments(Member server) {
        List<String> arguments = createServerArguments("emulator", server);
        Collections.addAll(arguments, "--memory", "--bucket", server.getName());
        return arguments;
    }

    private static List<String> createServerArguments(String command, Member server) {
        return new ArrayList<>(
                List.of(command, "--bind", server.host(), "--port", Integer.toString(server.port()), "--insecure"));
    }

    private ToolHost openToolHost() {
        return new ToolHost(fleet.options().directory(), self.getName());
    }

    private void recordStep(Step step) throws InterruptedException {
        fleet.rendezvous().recordStep(step, self);
    }
}
