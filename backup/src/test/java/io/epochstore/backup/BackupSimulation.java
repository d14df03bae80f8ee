package io.epochstore.backup;

import static io.epochstore.backup.RecordedSegment.require;

import com.google.common.collect.Iterables;
import io.epochstore.backup.TestSite.Host;
import io.epochstore.backup.copy.CopySettings;
import io.epochstore.backup.copy.Progress;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Catalog;
import io.epochstore.backup.repository.Repository;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.Pin;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.SeedRunner;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * One run: backups and prunes beside a workload under faults, a restore under faults, and then backups of both histories into the
 * one repository. The message of each violation starts with the name of its invariant.
 */
public final class BackupSimulation {
    private static final Duration FAULT_DURATION = Duration.ofSeconds(60);
    private static final int MAX_FAULT_MILLIS = 20_000;
    private static final int MAX_RESTORE_ATTEMPTS = 50;
    private static final int DELETES_PER_CHECK = 3;

    private final TestSite site;
    private final RandomChoices choices;
    private final Scheduler scheduler;
    private final int formatBucketCount;
    private final TestCluster source;
    private final Duration pinTimeout;
    private final int requestsPerStoreFault;
    private final int requestsPerProcessFault;
    private final List<RecordedSegment> segments = new ArrayList<>();
    private final List<CompletableFuture<Void>> checks = new ArrayList<>();
    private int nextSegmentIndex;
    private boolean running = true;

    private BackupSimulation(TestSite site) {
        this.site = site;
        choices = site.choices;
        scheduler = site.environment.scheduler();
        formatBucketCount = choices.drawElement(List.of(1, 1, 3));
        source = TestCluster.format(site, choices.drawElement(List.of(1, 1, 2)), formatBucketCount);
        pinTimeout = choices.drawDuration(2000, 40_000);
        requestsPerStoreFault = choices.drawMagnitude(20, 500);
        requestsPerProcessFault = choices.drawMagnitude(100, 3000);
    }

    /** Prints the lowest failing seed of the range {@code arguments[0]} to {@code arguments[1]}, for {@code mutants/check}. */
    public static void main(String[] arguments) {
        SeedRunner.exitOnFirstFailure(
                Long.parseLong(arguments[0]), Long.parseLong(arguments[1]), BackupSimulation::runSeed);
    }

    static void runSeed(long seed) {
        TestSite.runScenario(seed, site -> new BackupSimulation(site).runPhases());
    }

    /** The parity of a table chunk corrects the one wrong bit of a response in {@link #runSeed}. */
    static void runSeedWithUncorrectableResponses(long seed) {
        TestSite.runScenario(seed, site -> {
            site.store.enableUncorrectableCorruption();
            new BackupSimulation(site).runPhases();
        });
    }

    private void runPhases() {
        source.addBuckets(
                BucketRecord.Role.LOG, TestCluster.listBucketNames("log", choices.drawElement(List.of(0, 0, 1, 3))));
        site.runCommand("operator", source::openRepository);
        // In some runs the first backup is a full copy of a busy cluster.
        int firstBackupDelayMillis = choices.drawElement(List.of(0, 25_000));
        site.store.addObserver(this::observeRequest);
        site.store.setFaultInjector(this::chooseFault);
        source.refusePins(containerId -> running && containerId > 0 && choices.drawOneIn(3));
        List<CompletableFuture<Void>> tasks = new ArrayList<>();
        for (int containerId : source.listContainerIds()) {
            IntStream.range(0, 3).forEach(_ -> tasks.add(scheduler.forkAction("client", () -> runClient(containerId))));
            tasks.add(repeatAction(20_000, () -> source.startOwner(containerId)));
            tasks.add(repeatAction(
                    10_000,
                    () -> source.callOwner(
                            containerId, choices.drawOneIn(2) ? Container::compactNow : Container::collectNow)));
        }
        site.sleep(Duration.ofMillis(firstBackupDelayMillis));
        tasks.add(repeatAction(3000, () -> tryBackup(source)));
        tasks.add(repeatAction(choices.drawMagnitude(3000, 100_000), () -> tryBackup(source)));
        IntStream.range(0, 2).forEach(_ -> tasks.add(repeatAction(10_000, this::tryPrune)));
        tasks.add(repeatAction(5000, this::trySweep));
        site.sleep(FAULT_DURATION.dividedBy(2));
        if (choices.drawOneIn(3)) {
            source.addBuckets(BucketRecord.Role.CHUNK, List.of("added"));
        }
        site.sleep(FAULT_DURATION.dividedBy(2));
        running = false;
        tasks.forEach(scheduler::await);
        List.copyOf(checks).forEach(scheduler::await);

        for (int attemptCount = 0;
                site.snapshotRepository().readCatalog().backups().isEmpty();
                attemptCount++) {
            require(attemptCount < MAX_RESTORE_ATTEMPTS, "BackupCompletes: none of " + attemptCount + " attempts did");
            tryBackup(source);
        }
        if (choices.drawOneIn(3)) {
            promoteBackup();
            return;
        }
        Backup backup =
                choices.drawElement(site.snapshotRepository().readCatalog().backups());
        restoreSegment(backup);
        TestCluster restored = restoreBackup(backup);
        site.store.setFaultInjector(_ -> new StoreFault.None());
        verifyRestoredCluster(restored, backup);
        verifyPinsEnd();
        try {
            alternateHistories(restored);
        } catch (CorruptObjectException failure) {
            throw new AssertionError("BackupsAreComplete: " + failure.getMessage(), failure);
        }
        List.copyOf(checks).forEach(scheduler::await);
    }

    private CompletableFuture<Void> repeatAction(int maxDelayMillis, Runnable action) {
        return scheduler.forkAction("repeat", () -> {
            while (running) {
                site.sleep(Duration.ofMillis(choices.random().nextInt(Math.min(maxDelayMillis, 40_000))));
                action.run();
            }
        });
    }

    private void runClient(int containerId) {
        while (running) {
            var segment = new RecordedSegment(site, source, containerId, "segment-" + nextSegmentIndex++ + ".");
            segments.add(segment);
            while (running && !choices.drawOneIn(40)) {
                if (choices.drawOneIn(10)) {
                    segment.truncateTo(choices.random().nextLong(segment.getLength() + 1));
                } else {
                    segment.appendBytes(choices.drawMagnitude(1, 1000));
                }
                site.sleep(choices.drawDuration(1, 1000));
            }
            if (running && choices.drawOneIn(2)) {
                segment.delete();
            }
        }
    }

    /** A low rate leaves compaction and collection time to remove every chunk that no pin keeps. */
    private void tryBackup(TestCluster cluster) {
        var settings =
                new CopySettings(choices.drawMagnitude(1000, 1_000_000), 1000, choices.drawMagnitude(3000, 300_000));
        try {
            tryCommand(
                            "backup",
                            host -> cluster.createBackup(
                                    host,
                                    settings,
                                    new PinSettings(pinTimeout, choices.drawDuration(100, 20_000)),
                                    new Progress()))
                    .ifPresent(backup -> require(
                            backup.damagedChunkCount() == 0,
                            "PinnedChunksExist: backup " + backup.backupId() + " found damaged chunks"));
        } catch (CorruptObjectException failure) {
            throw new AssertionError("PinnedChunksExist: " + failure.getMessage(), failure);
        }
    }

    private void tryPrune() {
        UnaryOperator<List<Backup>> selectObsolete = backups -> backups.stream()
                .limit(Math.max(0, backups.size() - 1))
                .filter(_ -> choices.drawOneIn(3))
                .toList();
        try {
            tryCommand(
                    "prune",
                    host -> new Pruner(host.openRepository())
                            .pruneBackups(selectObsolete, choices.drawElement(List.of(Pruner.Sweep.values()))));
        } catch (CorruptObjectException failure) {
            throw new AssertionError("BackupsAreComplete: " + failure.getMessage(), failure);
        }
    }

    /** The sweep waits for a later backup, so it is killed when the phase ends. */
    private void trySweep() {
        try {
            tryCommand("prune", host -> {
                var _ = scheduler.forkAction("end-sweep", () -> {
                    while (running && !host.process().isKilled()) {
                        site.sleep(Duration.ofSeconds(1));
                    }
                    host.process().kill();
                });
                new Pruner(host.openRepository()).sweepBesideBackups(Duration.ofSeconds(1));
                return true;
            });
        } catch (CorruptObjectException failure) {
            throw new AssertionError("BackupsAreComplete: " + failure.getMessage(), failure);
        }
    }

    /** Returns empty if the command is killed, or fails for a reason that its user would answer by running it again. */
    private <T> Optional<T> tryCommand(String role, Function<Host, T> command) {
        try {
            return site.tryRunCommand(role, command);
        } catch (ObjectStoreException | BackupFailedException _) {
            return Optional.empty();
        } catch (IllegalArgumentException refusal) {
            require(
                    site.snapshotRepository().readCatalog().isPromoted(),
                    "CommandsAreAccepted: " + refusal.getMessage());
            return Optional.empty();
        }
    }

    /** Promotes a random backup while backups and prunes still run, some of which resume only after the new cluster has written. */
    private void promoteBackup() {
        running = true;
        List<CompletableFuture<Void>> tasks = List.of(
                repeatAction(2000, () -> tryBackup(source)),
                repeatAction(1000, this::tryPrune),
                repeatAction(1000, this::tryPrune));
        site.sleep(choices.drawDuration(1000, 10_000));
        List<String> logNames = TestCluster.listBucketNames("target-log", choices.drawElement(List.of(0, 0, 3)));
        Backup backup;
        for (int attemptCount = 0; ; attemptCount++) {
            require(
                    attemptCount < MAX_RESTORE_ATTEMPTS,
                    "RestoreCompletes: none of " + attemptCount + " promotions did");
            Catalog catalog = site.snapshotRepository().readCatalog();
            Backup selected = catalog.isPromoted()
                    ? Iterables.find(catalog.backups(), retained -> retained.backupId() == catalog.promotedBackupId())
                    : choices.drawElement(catalog.backups());
            backup = selected;
            try {
                if (site.tryRunCommand("promote", host -> host.promoteBackup(selected, logNames))
                        .isPresent()) {
                    break;
                }
            } catch (BackupFailedException prunedOrComplete) {
                if (catalog.isPromoted()) {
                    break;
                }
            } catch (ObjectStoreException | FencedException | CorruptObjectException | IllegalArgumentException _) {
                // The backup was just pruned, or a late request of a killed attempt has overtaken this one.
            }
        }
        running = false;
        var promoted = new TestCluster(
                site, Host.toBucketNames(new Promotion(site.snapshotRepository(), backup).listFormatPrefixes()));
        promoted.listContainerIds()
                .forEach(containerId -> new RecordedSegment(site, promoted, containerId, "early").appendBytes(100));
        tasks.forEach(scheduler::await);
        site.store.setFaultInjector(_ -> new StoreFault.None());
        verifyRestoredCluster(promoted, backup);
        verifyBackups();
        List.copyOf(checks).forEach(scheduler::await);
        for (int containerId : promoted.listContainerIds()) {
            promoted.callOwner(containerId, owner -> owner.getPins().releasePin(ClusterRestore.PROMOTION_PIN_ID));
        }
        verifyRestoredCluster(promoted, backup);
    }

    /** Restores a random segment of {@code backup} into the running source. */
    private void restoreSegment(Backup backup) {
        Repository snapshot = site.snapshotRepository();
        int containerId = choices.drawElement(source.listContainerIds());
        List<SegmentRow> rows = StoredVersion.read(snapshot, backup, containerId)
                .scanSegments("")
                .toList();
        if (rows.isEmpty()) {
            return;
        }
        SegmentRow row = choices.drawElement(rows);
        for (int attemptCount = 0;
                tryCommand("restore", host -> source.restoreSegment(host, backup, containerId, row.name(), "copy"))
                        .isEmpty();
                attemptCount++) {
            require(
                    attemptCount < MAX_RESTORE_ATTEMPTS,
                    "RestoreCompletes: none of " + attemptCount + " attempts for a segment did");
        }
        Iterables.find(segments, segment -> segment.getName().equals(row.name()))
                .verifyRestored(source, backup, "copy");
    }

    private TestCluster restoreBackup(Backup backup) {
        List<String> bucketNames = TestCluster.listBucketNames("target", formatBucketCount);
        List<String> logNames = TestCluster.listBucketNames("target-log", choices.drawElement(List.of(0, 0, 1, 3)));
        Function<Host, Object> restore = host -> new ClusterRestore(
                        host.openRepository(),
                        new RestoreTarget(
                                bucketNames.stream().map(host::openBucket).toList(),
                                TestCluster.listBucketNames(
                                        "target-added",
                                        backup.addedChunkBuckets().size()),
                                logNames,
                                host::openBucket,
                                _ -> {}),
                        TestSite.SMALL_PARTS,
                        new Progress())
                .restoreBackup(backup);
        for (int attemptCount = 0; attemptCount < MAX_RESTORE_ATTEMPTS; attemptCount++) {
            try {
                if (site.tryRunCommand("restore", restore).isPresent()) {
                    return new TestCluster(site, bucketNames);
                }
            } catch (BackupFailedException alreadyComplete) {
                return new TestCluster(site, bucketNames);
            } catch (ObjectStoreException | FencedException _) {
                // A late request of a killed attempt can overtake this one.
            } catch (CorruptObjectException failure) {
                throw new AssertionError("BackupsAreComplete: " + failure.getMessage(), failure);
            }
        }
        throw new AssertionError("RestoreCompletes: none of " + MAX_RESTORE_ATTEMPTS + " attempts did");
    }

    private void verifyRestoredCluster(TestCluster restored, Backup backup) {
        segments.forEach(segment -> segment.verifyRestored(restored, backup));
        site.sleep(Duration.ofMillis(2 * MAX_FAULT_MILLIS));
        for (int containerId : restored.listContainerIds()) {
            List<Pin> pins =
                    restored.callOwner(containerId, owner -> owner.getPins().listPins());
            require(
                    pins.stream().allMatch(pin -> pin.holder().equals("restore")),
                    "RestoredStoreIsSound: it has the pins " + pins);
            new RecordedSegment(site, restored, containerId, "segment-" + nextSegmentIndex++ + ".").appendBytes(100);
            restored.callOwner(containerId, Container::compactNow);
            restored.callOwner(containerId, Container::collectNow);
            restored.callOwner(containerId, owner -> owner.auditNow(0));
        }
        FsckReport report = restored.runFsck();
        require(!report.hasProblems(), "RestoredStoreIsSound: " + report.problems());
        segments.forEach(segment -> segment.verifyRestored(restored, backup));
    }

    private void verifyPinsEnd() {
        site.sleep(pinTimeout.plusSeconds(10));
        for (int containerId : source.listContainerIds()) {
            source.callOwner(containerId, Container::collectNow);
            List<Pin> pins =
                    source.callOwner(containerId, owner -> owner.getPins().listPins());
            require(pins.isEmpty(), "AbandonedPinsExpire: container " + containerId + " has " + pins);
            source.callOwner(containerId, Container::compactNow);
            source.callOwner(containerId, Container::collectNow);
            source.callOwner(containerId, owner -> owner.auditNow(0));
        }
        List<String> packKeys = site.store.getBackingStore().getObjects().keySet().stream()
                .filter(key -> key.matches("(source|added).*/pack/.*"))
                .toList();
        require(packKeys.isEmpty(), "AbandonedPinsExpire: the packs " + packKeys + " outlast the pins");
    }

    /** The restored cluster references chunks again that the later backups of its original have dropped. */
    private void alternateHistories(TestCluster restored) {
        source.allowTakeover();
        restored.allowTakeover();
        site.store.setFaultInjector(this::chooseFault);
        for (int round = 0; round < 3; round++) {
            CompletableFuture<Void> prune = scheduler.forkAction("prune", this::tryPrune);
            tryBackup(round == 1 ? source : restored);
            scheduler.await(prune);
        }
        site.store.setFaultInjector(_ -> new StoreFault.None());
        site.sleep(Duration.ofMillis(2 * MAX_FAULT_MILLIS));
        restored.createBackup();
        Pruner.Result result = site.runCommand(
                "prune",
                host -> new Pruner(host.openRepository())
                        .pruneBackups(
                                backups -> backups.subList(0, choices.random().nextInt(backups.size())),
                                Pruner.Sweep.ALWAYS));
        verifyBackups();
        Set<String> leakedPaths = site.findLeakedObjects();
        require(
                !result.sweepPending() && leakedPaths.isEmpty(),
                "PruneDeletesAllGarbage: " + result + " left " + leakedPaths);
    }

    private void observeRequest(StoreRequest request) {
        if ((request.key().startsWith(TestSite.REPOSITORY + "/catalog/")
                        && request.operation() == StoreRequest.Operation.CREATE)
                || (request.clientName().startsWith("prune") && request.operation() == StoreRequest.Operation.DELETE)) {
            if (choices.drawOneIn(DELETES_PER_CHECK)) {
                checks.add(scheduler.forkAction("verify", this::verifyBackups));
            }
        }
    }

    private void verifyBackups() {
        List<String> problems = site.verifyBackups();
        require(problems.isEmpty(), "BackupsAreComplete: " + problems);
    }

    private StoreFault chooseFault(StoreRequest request) {
        if (request.clientName().startsWith("operator")) {
            return new StoreFault.None();
        }
        // Most requests are reads by nodes, but most hazards are in writes.
        int rarity = request.operation() == StoreRequest.Operation.READ ? 5 : 1;
        if (choices.drawOneIn(
                rarity * requestsPerProcessFault / (request.clientName().startsWith("node") ? 1 : 3))) {
            site.findProcess(request.clientName()).ifPresent(this::pauseOrKill);
        }
        if (!choices.drawOneIn(rarity * requestsPerStoreFault)) {
            return new StoreFault.None();
        }
        Duration delay = choices.drawDuration(10, MAX_FAULT_MILLIS);
        return choices.drawElement(List.of(
                new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT),
                new StoreFault.Fail(ObjectStoreException.Kind.THROTTLED),
                new StoreFault.LoseResponse(),
                new StoreFault.Delay(delay),
                new StoreFault.ExecuteLate(delay),
                new StoreFault.Duplicate(delay),
                new StoreFault.PartialDelete(),
                request.key().contains("/table/")
                                || request.key().contains("/pack/")
                                || request.key().contains("/segment/")
                        ? choices.drawElement(List.of(new StoreFault.CorruptResponse(), new StoreFault.ReportAbsent()))
                        : new StoreFault.None()));
    }

    private void pauseOrKill(SimulatedProcess process) {
        if (choices.drawOneIn(2)) {
            process.kill();
        } else {
            process.pause();
            site.simulation.schedule(choices.drawDuration(1000, MAX_FAULT_MILLIS), process::resume);
        }
    }
}
