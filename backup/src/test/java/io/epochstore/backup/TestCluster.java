package io.epochstore.backup;

import static java.util.Objects.requireNonNull;

import io.epochstore.backup.TestSite.Host;
import io.epochstore.backup.copy.CopySettings;
import io.epochstore.backup.copy.Progress;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Repository;
import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.bucket.BucketEditor;
import io.epochstore.core.bucket.MonitoredBuckets;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.maintenance.compaction.CompactionSettings;
import io.epochstore.core.maintenance.gc.GcSettings;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.core.write.checkpoint.InlineSettings;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.repair.Repair;
import io.epochstore.repair.RepairOptions;
import io.epochstore.repair.RepairReport;
import io.epochstore.repair.UnresolvedItems;
import io.epochstore.repair.fsck.Fsck;
import io.epochstore.repair.fsck.FsckOptions;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.simulator.RandomChoices;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Production containers in the buckets of a {@link TestSite}. Each owner is a process of its own, and a replaced one keeps running. */
final class TestCluster {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_ATTEMPTS = 100;
    private static final Set<ErrorCode> RETRYABLE_CODES =
            EnumSet.of(ErrorCode.NOT_OWNER, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.OVERLOADED);

    private final TestSite site;
    private final ClusterRecord cluster;
    private ContainerConfig config;
    private final Map<Integer, List<Owner>> ownersByContainer = new TreeMap<>();
    private boolean isTakeoverAllowed;
    private IntPredicate isPinRefused = _ -> false;
    private OptionalInt catalogContainerId = OptionalInt.empty();
    private OptionalLong recheckBytes = OptionalLong.empty();

    private record Owner(Host host, Container container) {
        boolean isAlive() {
            return !host.process().isKilled() && !container.getTermination().isDone();
        }
    }

    /** Serves the formatted buckets {@code bucketNames}. */
    TestCluster(TestSite site, List<String> bucketNames) {
        this.site = site;
        cluster = ClusterRecord.load(bucketNames.stream()
                .map(name -> new PrefixedBucket(site.store.getBackingStore(), name))
                .toList());
        config = drawConfig(site.choices);
        listContainerIds().forEach(this::startOwner);
    }

    static List<String> listBucketNames(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    }

    static TestCluster format(TestSite site, int containerCount, int formatBucketCount) {
        List<String> names = listBucketNames("source", formatBucketCount);
        site.runCommand(
                "operator",
                host -> ClusterRecord.format(
                        names.stream().map(host::openRetryingBucket).toList(),
                        names,
                        containerCount,
                        site.choices.random()));
        return new TestCluster(site, names);
    }

    /** Returns limits so small that a short run has many checkpoints, merges, compactions and collections. */
    private static ContainerConfig drawConfig(RandomChoices choices) {
        int targetChunkBytes = choices.drawMagnitude(1000, 20_000);
        return ContainerConfig.DEFAULT
                .withCheckpoint(new CheckpointSettings(
                        choices.drawMagnitude(1000, 20_000),
                        16,
                        choices.drawDuration(500, 5000),
                        choices.drawMagnitude(300, 10_000),
                        2,
                        targetChunkBytes % 2 == 0 ? new InlineSettings(2000, 1, 3, 4) : InlineSettings.DEFAULT))
                .withTable(
                        new TableSettings(256, choices.drawMagnitude(512, 4096), choices.drawMagnitude(2, 4), 1024, 3))
                .withCompaction(new CompactionSettings(
                        choices.drawDuration(500, 5000),
                        targetChunkBytes,
                        targetChunkBytes / 4,
                        Duration.ofMinutes(1),
                        choices.drawDuration(2000, 20_000),
                        Duration.ofSeconds(2),
                        Duration.ZERO))
                .withGc(new GcSettings(
                        choices.drawDuration(300, 3000),
                        choices.drawMagnitude(4, 50),
                        Duration.ofSeconds(30),
                        List.of(Duration.ofSeconds(5), Duration.ofMinutes(1)),
                        Duration.ofSeconds(20)))
                .withJournalRecordsPerEpoch(choices.drawMagnitude(50, 400));
    }

    List<Integer> listContainerIds() {
        return IntStream.range(0, cluster.containerCount()).boxed().toList();
    }

    void addBuckets(BucketRecord.Role role, List<String> names) {
        site.runCommand("operator", host -> openEditor(host).changeBuckets(role, names, List.of()));
    }

    private BucketEditor openEditor(Host host) {
        return new BucketEditor(
                cluster,
                cluster.bucketNames().stream().map(host::openRetryingBucket).toList(),
                host::openBucket,
                host.getEnvironment());
    }

    /** Takes the container over on a new node. */
    void startOwner(int containerId) {
        Host host = site.startHost("node");
        MonitoredBuckets buckets = openBuckets(host);
        var _ = host.getEnvironment().scheduler().forkAction("load-record", buckets::loadRecord);
        tickRepeatedly(buckets, host.getEnvironment().scheduler().newSerialExecutor());
        Container container = new ContainerRuntime(
                        host.getEnvironment(),
                        buckets,
                        UnpooledByteBufAllocator.DEFAULT,
                        cluster,
                        host.process().getName(),
                        config)
                .createContainer(containerId);
        var _ = container.open(TakeoverHint.NONE);
        Futures.addListener(
                container.getTermination(),
                () -> site.simulation.schedule(Duration.ofSeconds(1), host.process()::kill));
        ownersByContainer.computeIfAbsent(containerId, _ -> new ArrayList<>()).add(new Owner(host, container));
    }

    /** Sends {@code request} until an owner answers it. Like a client with a stale route, it sometimes asks a replaced owner. */
    <T> T callOwner(Scheduler caller, int containerId, Function<Container, CompletableFuture<T>> request) {
        List<Owner> owners = requireNonNull(ownersByContainer.get(containerId));
        for (int attemptCount = 0; attemptCount < MAX_ATTEMPTS; attemptCount++) {
            if (!owners.getLast().isAlive()) {
                startOwner(containerId);
            }
            owners.removeIf(owner -> !owner.isAlive());
            Owner owner = site.choices.drawOneIn(4) ? site.choices.drawElement(owners) : owners.getLast();
            Scheduler node = owner.host().getEnvironment().scheduler();
            CompletableFuture<Optional<T>> response =
                    node.fork("request", () -> Optional.ofNullable(node.await(request.apply(owner.container()))));
            try {
                if (caller.awaitCompletion(response, REQUEST_TIMEOUT.multipliedBy(attemptCount + 1))) {
                    return castResult(Futures.getCompleted(response));
                }
            } catch (ContainerException refusal) {
                if (!RETRYABLE_CODES.contains(refusal.getCode())) {
                    throw refusal;
                }
                caller.sleep(Duration.ofMillis(100));
            }
        }
        throw new AssertionError(
                "ContainersAnswer: container " + containerId + " answered none of " + MAX_ATTEMPTS + " attempts");
    }

    <T> T callOwner(int containerId, Function<Container, CompletableFuture<T>> request) {
        return callOwner(site.environment.scheduler(), containerId, request);
    }

    /** Appends {@code bytes} exactly once, at {@code offset}. */
    void append(
            Scheduler caller,
            int containerId,
            WriterKey writer,
            long generation,
            long sequence,
            long offset,
            byte[] bytes) {
        int crc32c = Checksums.computeCrc32c(bytes, 0, bytes.length);
        callOwner(
                caller,
                containerId,
                owner -> owner.append(
                                List.of(new Append(
                                        writer.segmentId(),
                                        writer.writerId(),
                                        generation,
                                        sequence,
                                        sequence - 1,
                                        offset,
                                        crc32c,
                                        Unpooled.wrappedBuffer(bytes))),
                                () -> {})
                        .thenApply(outcomes -> outcomes.getFirst().getOrThrow()));
    }

    long drawToken() {
        return site.choices.random().nextLong(1, Long.MAX_VALUE);
    }

    @SuppressWarnings("NullAway") // Only a future of Void has no value.
    private static <T> T castResult(Optional<T> result) {
        return result.orElse(null);
    }

    Repository openRepository(Host host) {
        return Repository.openOrCreate(
                host.openRetryingBucket(TestSite.REPOSITORY), cluster, host.getEnvironment(), () -> {});
    }

    Backup createBackup(Host host, CopySettings settings, PinSettings pinSettings, Progress progress) {
        var creator = new BackupCreator(openRepository(host), connect(host), settings, pinSettings, progress);
        if (isTakeoverAllowed) {
            creator.allowTakeover();
        }
        recheckBytes.ifPresent(creator::setRecheckBytes);
        return creator.createBackup();
    }

    /** Replaces the owners with ones that keep removed bytes for {@code period}. */
    void setGracePeriod(Duration period) {
        config = config.withGc(config.gc().withGracePeriod(period));
        killOwners();
    }

    /** Makes each request to create a pin fail if its container satisfies {@code isRefused}. */
    void refusePins(IntPredicate isRefused) {
        isPinRefused = isRefused;
    }

    /** States which container has Kafka's catalog of topics. By default, none has. */
    void setCatalogContainer(int containerId) {
        catalogContainerId = OptionalInt.of(containerId);
    }

    void setRecheckBytes(long byteCount) {
        recheckBytes = OptionalLong.of(byteCount);
    }

    /** Lets this cluster's backups follow those of its original or of a copy. */
    void allowTakeover() {
        isTakeoverAllowed = true;
    }

    Backup createBackup() {
        return site.runCommand(
                "backup",
                host -> createBackup(
                        host, TestSite.SMALL_PARTS, PinSettings.ofTimeout(Duration.ofMinutes(15)), new Progress()));
    }

    IntFunction<ContainerStore> openContainers(Host host) {
        MonitoredBuckets buckets = connectBuckets(host);
        return containerId -> new ContainerStore(
                buckets.openRetryingStore(),
                buckets,
                cluster.clusterId(),
                containerId,
                Rereader.withBackoff(host.getEnvironment()));
    }

    SourceCluster connect(Host host) {
        Scheduler scheduler = host.getEnvironment().scheduler();
        MonitoredBuckets buckets = openBuckets(host);
        buckets.loadRecord();
        ObjectStore objects = buckets.openRetryingStore();
        return new SourceCluster() {
            @Override
            public boolean isPinnedLast(int containerId) {
                return catalogContainerId.equals(OptionalInt.of(containerId));
            }

            @Override
            public byte[] createPin(int containerId, long pinId, Duration timeout, String reason) {
                if (isPinRefused.test(containerId)) {
                    throw new ObjectStoreException(
                            ObjectStoreException.Kind.TRANSIENT, "container " + containerId + " has no owner");
                }
                return callOwner(
                        scheduler, containerId, owner -> owner.getPins().createPin(pinId, timeout, reason));
            }

            @Override
            public boolean renewPin(int containerId, long pinId) {
                return callOwner(
                        scheduler, containerId, owner -> owner.getPins().renewPin(pinId));
            }

            @Override
            public void releasePin(int containerId, long pinId) {
                callOwner(scheduler, containerId, owner -> owner.getPins().releasePin(pinId));
            }

            @Override
            public ObjectStore getObjects() {
                return objects;
            }

            @Override
            public String getStoreUris() {
                return String.join(",", cluster.bucketNames());
            }

            @Override
            public HoldSource readHolds() {
                return HoldSource.ofStore(
                        containerId -> new ContainerStore(
                                objects,
                                buckets,
                                cluster.clusterId(),
                                containerId,
                                Rereader.withBackoff(host.getEnvironment())),
                        host.getEnvironment());
            }

            @Override
            public BucketRecord readBuckets() {
                buckets.loadRecord();
                return buckets.getRecord();
            }
        };
    }

    SegmentRestore.Result restoreSegment(Host host, Backup backup, int containerId, String name, String newName) {
        Scheduler scheduler = host.getEnvironment().scheduler();
        StoredVersion version = StoredVersion.read(host.openRepository(), backup, containerId);
        SegmentRow segment = version.scanSegments(name).findFirst().orElseThrow();
        return new SegmentRestore(
                        backup,
                        version,
                        segment,
                        new TestSegmentTarget(this, scheduler, containerId),
                        host.getEnvironment(),
                        new Progress())
                .restoreSegment(newName);
    }

    FsckReport runFsck() {
        return site.runCommand("operator", host -> {
            MonitoredBuckets buckets = connectBuckets(host);
            return new Fsck(buckets.openRetryingStore(), buckets, cluster, host.getEnvironment(), FsckOptions.FULL)
                    .run();
        });
    }

    List<RepairReport> runRepair(RepairOptions options) {
        return site.runCommand("operator", host -> {
            MonitoredBuckets buckets = connectBuckets(host);
            List<RepairReport> reports = new ArrayList<>();
            new Repair(buckets.openRetryingStore(), buckets, cluster, host.getEnvironment(), options, _ -> 0)
                    .repairContainers(listContainerIds(), reports::add);
            return reports;
        });
    }

    byte[] exportEntry(int containerId, FsckReport.LostAndFoundEntry entry) {
        return site.runCommand("operator", host -> {
            MonitoredBuckets buckets = connectBuckets(host);
            var output = new ByteArrayOutputStream();
            var store = new ContainerStore(
                    buckets.openRetryingStore(), buckets, cluster.clusterId(), containerId, Rereader.NONE);
            try {
                UnresolvedItems.exportEntry(store, host.getEnvironment(), entry, output);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
            return output.toByteArray();
        });
    }

    private MonitoredBuckets connectBuckets(Host host) {
        MonitoredBuckets buckets = openBuckets(host);
        buckets.loadRecord();
        var _ = buckets.findUnusableBuckets(Duration.ofSeconds(10));
        return buckets;
    }

    void killOwners() {
        ownersByContainer
                .values()
                .forEach(
                        owners -> owners.forEach(owner -> owner.host().process().kill()));
    }

    private MonitoredBuckets openBuckets(Host host) {
        return new MonitoredBuckets(
                cluster,
                cluster.bucketNames().stream().map(host::openBucket).toList(),
                host::openBucket,
                host.getEnvironment());
    }

    private static void tickRepeatedly(MonitoredBuckets buckets, SerialExecutor executor) {
        var _ = executor.schedule(MonitoredBuckets.TICK_INTERVAL, () -> {
            buckets.onTick(false);
            tickRepeatedly(buckets, executor);
        });
    }
}
