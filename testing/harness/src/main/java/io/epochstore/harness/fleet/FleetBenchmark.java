package io.epochstore.harness.fleet;

import io.epochstore.harness.benchmark.BenchmarkListener;
import io.epochstore.harness.fleet.Member.Role;
import io.epochstore.harness.fleet.Rendezvous.Step;
import io.epochstore.harness.report.Report;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.workload.Workload;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.ToolHost;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs this machine's members of a benchmark on several machines. The machines may start in any order. */
public record FleetBenchmark(
        Workload workload,
        HostList hosts,
        FleetOptions options,
        BenchmarkListener listener,
        Consumer<String> printLine) {
    private static final Duration FAILURE_POLL_INTERVAL = Duration.ofSeconds(1);

    public FleetBenchmark {
        hosts.checkRoles(workload);
    }

    /** Returns the report, if this machine has the controller. Sets this JVM's AWS credentials to the emulator's. */
    public Optional<Report> runLocalMembers() throws IOException, InterruptedException, ExecutionException {
        List<Member> members = hosts.findLocalMembers();
        Files.createDirectories(options.directory());
        System.setProperty("aws.accessKeyId", LocalCluster.EMULATOR_CREDENTIAL);
        System.setProperty("aws.secretAccessKey", LocalCluster.EMULATOR_CREDENTIAL);
        Member controller = hosts.getMembers(Role.CONTROLLER).getFirst();
        try (var server = new ToolHost(options.directory(), "rendezvous");
                var rendezvous = new Rendezvous(HostList.formatStoreUri(List.of(controller)), printLine)) {
            if (members.contains(controller)) {
                server.startServer(MemberRun.createEmulatorArguments(controller));
            }
            try {
                Optional<Report> report =
                        runMembers(new Fleet(workload, hosts, options, rendezvous, listener, printLine), members);
                if (members.contains(controller)) {
                    rendezvous.awaitStep(Step.FINISHED, hosts.members());
                }
                return report;
            } catch (ExecutionException failure) {
                rendezvous.recordFailure(members.getFirst().host() + ": " + failure.getMessage(), members);
                if (members.contains(controller)) {
                    rendezvous.awaitFailureNoticed(hosts.members());
                }
                throw failure;
            }
        }
    }

    private Optional<Report> runMembers(Fleet fleet, List<Member> members)
            throws InterruptedException, ExecutionException {
        List<Member> firstMembers =
                hosts.getFirstMembers().stream().filter(members::contains).toList();
        try (ExecutorService threads = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("member-", 0).factory())) {
            CompletionService<Optional<Report>> results = new ExecutorCompletionService<>(threads);
            for (Member member : members) {
                var _ = results.submit(() -> {
                    Optional<Report> report = new MemberRun(fleet, member).runSteps();
                    fleet.rendezvous().recordStep(Step.FINISHED, member);
                    return report;
                });
            }
            for (Member member : firstMembers) {
                var _ = results.submit(() -> {
                    measureSteal(fleet, member);
                    return Optional.empty();
                });
            }
            try {
                return awaitTasks(results, members.size() + firstMembers.size(), fleet.rendezvous());
            } finally {
                threads.shutdownNow();
            }
        }
    }

    private static Optional<Report> awaitTasks(
            CompletionService<Optional<Report>> results, int taskCount, Rendezvous rendezvous)
            throws InterruptedException, ExecutionException {
        Optional<Report> report = Optional.empty();
        int remainingCount = taskCount;
        while (remainingCount > 0) {
            Future<Optional<Report>> result = results.poll(FAILURE_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            if (result == null) {
                Optional<String> failure = rendezvous.findFailure();
                if (failure.isPresent()) {
                    throw new ExecutionException("the run failed on " + failure.get(), null);
                }
            } else {
                report = result.get().isPresent() ? result.get() : report;
                remainingCount--;
            }
        }
        return report;
    }

    private static void measureSteal(Fleet fleet, Member member) throws IOException, InterruptedException {
        Interval window = fleet.awaitControllerResult(Step.WINDOW_CHOSEN, Interval.class);
        RunClock.sleepUntil(window.startMicros());
        CpuTimes start = CpuTimes.readCurrent();
        RunClock.sleepUntil(window.endMicros());
        fleet.rendezvous()
                .recordStep(Step.CPU_MEASURED, member, CpuTimes.readCurrent().computeStealPercent(start));
    }
}
