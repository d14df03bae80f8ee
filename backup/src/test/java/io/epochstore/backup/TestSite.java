package io.epochstore.backup;

import io.epochstore.backup.copy.CopySettings;
import io.epochstore.backup.copy.Progress;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.ChunkDirectory;
import io.epochstore.backup.repository.Repository;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.Simulation;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** One simulated store with any number of clusters and a repository, each in buckets of its own. */
final class TestSite {
    static final String REPOSITORY = "repository";
    static final CopySettings SMALL_PARTS = new CopySettings(100_000, 1000, 0);

    final Simulation simulation;
    final Environment environment;
    final SimulatedObjectStore store;
    final RandomChoices choices;
    private final Map<String, SimulatedProcess> processes = new HashMap<>();

    /** A process, and its connection to the store. */
    record Host(SimulatedProcess process, ObjectStore connection) {
        Environment getEnvironment() {
            return process.getEnvironment();
        }

        ObjectStore openBucket(String name) {
            return new PrefixedBucket(connection, name);
        }

        ObjectStore openRetryingBucket(String name) {
            return StoreSession.openStandalone(openBucket(name), getEnvironment(), RetryPolicy.BOUNDED);
        }

        Repository openRepository() {
            return Repository.open(openRetryingBucket(REPOSITORY), getEnvironment())
                    .orElseThrow();
        }

        /** Returns the names of the new cluster's format buckets. */
        List<String> promoteBackup(Backup backup, List<String> logNames) {
            var promotion = new Promotion(openRepository(), backup);
            List<String> names = toBucketNames(promotion.listFormatPrefixes());
            promotion.promoteBackup(
                    new RestoreTarget(
                            names.stream().map(this::openBucket).toList(),
                            toBucketNames(promotion.listAddedPrefixes()),
                            logNames,
                            this::openBucket,
                            _ -> {}),
                    SMALL_PARTS);
            return names;
        }

        static List<String> toBucketNames(List<String> prefixes) {
            return prefixes.stream()
                    .map(prefix -> REPOSITORY + "/" + prefix.substring(0, prefix.length() - 1))
                    .toList();
        }
    }

    private TestSite(Simulation simulation, Environment environment) {
        this.simulation = simulation;
        this.environment = environment;
        store = new SimulatedObjectStore(simulation);
        choices = new RandomChoices(environment.random());
    }

    static void runScenario(long seed, Consumer<TestSite> scenario) {
        var simulation = new Simulation(seed, 20_000_000);
        simulation.run(environment -> scenario.accept(new TestSite(simulation, environment)));
    }

    Host startHost(String role) {
        SimulatedProcess process = simulation.startProcess(role + "-" + processes.size());
        processes.put(process.getName(), process);
        return new Host(process, store.connect(process, UnpooledByteBufAllocator.DEFAULT));
    }

    Optional<SimulatedProcess> findProcess(String name) {
        return Optional.ofNullable(processes.get(name));
    }

    /** Runs {@code command} in a new process, and returns its result, or empty if the process is killed. */
    <T> Optional<T> tryRunCommand(String role, Function<Host, T> command) {
        Host host = startHost(role);
        CompletableFuture<T> result = host.getEnvironment().scheduler().fork(role, () -> command.apply(host));
        while (!environment.scheduler().awaitCompletion(result, Duration.ofSeconds(1))
                && !host.process().isKilled()) {}
        host.process().kill();
        return result.isDone() ? Optional.of(Futures.getCompleted(result)) : Optional.empty();
    }

    <T> T runCommand(String role, Function<Host, T> command) {
        return tryRunCommand(role, command).orElseThrow();
    }

    /** Returns the live, mutable objects of the bucket {@code name}, under keys that start with that name. */
    NavigableMap<String, byte[]> getObjects(String name) {
        return store.getBackingStore().getObjects().subMap(name + "/", true, name + "0", false);
    }

    /** Returns a copy of the repository as it is now, which has no latency and no faults. */
    Repository snapshotRepository() {
        var copy = new InMemoryObjectStore(simulation::getTimeMillis);
        copy.getObjects().putAll(getObjects(REPOSITORY));
        return Repository.open(new PrefixedBucket(copy, REPOSITORY), environment)
                .orElseThrow();
    }

    /** Returns the chunks and manifests in the repository that no retained backup references. */
    Set<String> findLeakedObjects() {
        Repository repository = snapshotRepository();
        Set<String> paths = new TreeSet<>();
        repository.listChunks().forEach(chunk -> paths.add(chunk.path()));
        repository.listManifests().forEach(manifest -> paths.add(manifest.path()));
        for (Backup backup : repository.readCatalog().backups()) {
            for (int containerId : repository.listContainerIds()) {
                StoredVersion version = StoredVersion.read(repository, backup, containerId);
                ChunkDirectory directory =
                        repository.openChunks(version.getManifest().generation());
                paths.remove(Repository.formatManifestKey(backup.attemptNumber(), containerId));
                version.getManifest()
                        .lostAndFoundKeys()
                        .forEach(key -> paths.remove(repository
                                .openDamagedChunks(version.getManifest().generation())
                                .formatPath(key.format())));
                version.scanChunks()
                        .forEach(chunk ->
                                paths.remove(directory.formatPath(chunk.key().format())));
            }
        }
        return paths;
    }

    /** Returns the problems of all retained backups at this instant. */
    List<String> verifyBackups() {
        Repository repository = snapshotRepository();
        return repository.readCatalog().backups().stream()
                .map(backup -> new BackupVerifier(repository, Optional.empty(), CopySettings.DEFAULT, new Progress())
                        .verifyBackup(backup))
                .flatMap(report ->
                        report.problems().stream().map(problem -> "backup " + report.backupId() + ": " + problem))
                .toList();
    }

    /** Prunes all backups but the latest and the protected ones, and returns the latter. */
    Map<Long, PruneGuard.Reason> pruneUnprotectedBackups() {
        return pruneUnprotectedBackups(_ -> HoldSource.NONE);
    }

    Map<Long, PruneGuard.Reason> pruneUnprotectedBackups(Function<Host, HoldSource> openHolds) {
        return runCommand("prune", host -> {
            Repository repository = host.openRepository();
            var guard = new PruneGuard(repository, () -> openHolds.apply(host));
            new Pruner(repository)
                    .pruneBackups(
                            backups -> guard.selectDroppable(backups, backups.subList(0, backups.size() - 1)),
                            Pruner.Sweep.IF_NEEDED);
            return guard.getReasonsByBackupId();
        });
    }

    void sleep(Duration duration) {
        environment.scheduler().sleep(duration);
    }
}
