package io.epochstore.kafka.topic;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeScan;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.PartitionGuard;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.RemovalStore;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.maintenance.gc.GcSettings;
import io.epochstore.kafka.partition.BatchBoundaries;
import io.epochstore.kafka.partition.PartitionClient;
import io.epochstore.kafka.partition.SegmentAppender;
import io.epochstore.kafka.topic.SimulatedSegmentAccess.Transport;
import io.epochstore.protocol.Routing;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.TrackingAllocator;
import io.grpc.Deadline;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** One history of a cluster in the simulator: real containers, and the catalogs of any number of nodes. Methods block. */
final class SimulatedTopics {
    static final Deadline NO_DEADLINE = Deadline.after(1, TimeUnit.DAYS);

    private static final int CONTAINER_COUNT = 2;

    final Environment environment;
    final Scheduler scheduler;

    /** The latest entry of each serial. */
    final Map<Long, Topic> entries = new TreeMap<>();

    /** The segments whose containers count as repaired and not released. */
    final List<String> repairPinnedNames = new ArrayList<>();

    Consumer<Topic> entryListener = _ -> {};

    private final Map<Integer, Container> containers = new TreeMap<>();
    private final List<TopicMonitor> monitors = new ArrayList<>();

    /** The catalog as one node sees it, and the partitions that it has loaded. */
    final class Node {
        final SimulatedSegmentAccess segments;
        final TopicCatalog catalog;
        final TopicCache topics;
        private final Map<String, PartitionClient> partitions = new HashMap<>();

        Node(Transport transport) {
            segments = new SimulatedSegmentAccess(SimulatedTopics.this, transport);
            catalog = new TopicCatalog(segments, environment);
            topics = new TopicCache(catalog, environment, 1 << 20);
        }

        PartitionClient getPartition(Topic topic, int index) {
            return partitions.computeIfAbsent(
                    topic.getSegmentName(index),
                    name -> new PartitionClient(
                            getContainer(name).withScope(NameScope.KAFKA),
                            name,
                            topics.getCatalogedPartition(topic, index),
                            environment));
        }

        void startMonitor() {
            monitors.add(new TopicMonitor(
                    catalog, () -> containers, name -> Routing.getContainerOfName(name, CONTAINER_COUNT), scheduler));
            monitors.getLast().start();
        }

        TopicRecovery.Result recoverTopic(Topic topic) {
            return new TopicRecovery(segments, environment)
                    .recoverTopic(SegmentPrefix.ofTopic(topic), /* removesLimits= */ false, _ -> false, NO_DEADLINE);
        }
    }

    /** What a backup or a grace period has of one segment. */
    record SegmentCopy(
            String name, long startOffset, ByteString bytes, List<Attribute> attributes, RetentionPolicy retention) {}

    /** Each {@code historyIndex} has other segment ids, as after a restore. Retention reads the catalog through {@code transport}. */
    SimulatedTopics(Simulation simulation, Environment environment, int historyIndex, Transport transport) {
        this.environment = environment;
        this.scheduler = environment.scheduler();
        var allocator = new TrackingAllocator();
        var runtime = new ContainerRuntime(
                environment,
                new SimulatedObjectStore(simulation).connect("node", environment, allocator),
                allocator,
                new ClusterRecord(new UUID(1, 2), (historyIndex + 1) * CONTAINER_COUNT, List.of("bucket")),
                "node",
                ContainerConfig.DEFAULT.withGc(GcSettings.DEFAULT.withGracePeriod(Duration.ofDays(1))));
        var retentionFilter = new TopicRetentionFilter(new Node(transport).catalog, scheduler);
        runtime.setPartitionGuard(new PartitionGuard(retentionFilter, new BatchBoundaries(scheduler), retentionFilter));
        for (int index = 0; index < CONTAINER_COUNT; index++) {
            Container container = runtime.createContainer(historyIndex * CONTAINER_COUNT + index);
            await(container.open(TakeoverHint.NONE));
            containers.put(index, container);
        }
    }

    Node addNode(Transport transport) {
        return new Node(transport);
    }

    Container getContainer(String name) {
        return requireNonNull(containers.get(Routing.getContainerOfName(name, CONTAINER_COUNT)));
    }

    List<Container> listContainers() {
        return List.copyOf(containers.values());
    }

    void recordEntry(Topic entry) {
        entries.put(entry.serial(), entry);
        entryListener.accept(entry);
    }

    void setRetentionPaused(boolean paused) {
        containers.values().forEach(container -> await(container.setRetentionPaused(paused)));
    }

    List<SegmentInfo> listPartitions() {
        return containers.values().stream()
                .flatMap(container -> await(container.listSegments(KafkaSegments.PARTITION_PREFIX, "", 1000)).stream())
                .toList();
    }

    /** Returns the latest deleted segment of that name that is not an abandoned copy. */
    Optional<RemovalStore.Recoverable> findRecoverable(String name) {
        return Lists.reverse(await(getContainer(name).getRemovals().listRecoverable(name, 0))
                        .items())
                .stream()
                .filter(segment -> segment.deleted()
                        && !segment.importOpen()
                        && segment.name().equals(name))
                .findFirst();
    }

    /** Returns empty for a segment that is missing or unfinished. It copies the two namespaces that a small segment uses. */
    Optional<SegmentCopy> backUpSegment(String name) {
        Container container = getContainer(name);
        while (true) {
            try {
                long segmentId = await(container.getSegmentInfo(name)).segmentId();
                AttributeScan scan =
                        await(container.scanAttributes(segmentId, AttributeRange.upTo(1, Long.MAX_VALUE), 256));
                List<Attribute> attributes = new ArrayList<>(scan.attributes());
                attributes.addAll(
                        await(container.scanAttributes(segmentId, AttributeRange.upTo(2, Long.MAX_VALUE), 256))
                                .attributes());
                SegmentInfo segment = scan.segment();
                return segment.importOpen()
                        ? Optional.empty()
                        : Optional.of(new SegmentCopy(
                                name, segment.startOffset(), readBytes(segment), attributes, segment.retention()));
            } catch (ContainerException refusal) {
                if (refusal.getCode() == ErrorCode.SEGMENT_NOT_FOUND) {
                    return Optional.empty();
                }
                if (refusal.getCode() != ErrorCode.OFFSET_TRUNCATED) {
                    throw refusal;
                }
            }
        }
    }

    Optional<SegmentCopy> copyRecoverable(String name) {
        RemovalStore removals = getContainer(name).getRemovals();
        return findRecoverable(name).map(source -> {
            await(getContainer(name).checkpointNow());
            int length = (int) (source.length() - source.startOffset());
            return new SegmentCopy(
                    name,
                    source.startOffset(),
                    length == 0
                            ? ByteString.EMPTY
                            : ByteString.copyFrom(
                                    await(removals.readRecoverable(source.segmentId(), source.startOffset(), length))),
                    await(removals.exportAttributes(source.segmentId(), source.length(), Optional.empty())),
                    RetentionPolicy.KEEP_ALL);
        });
    }

    void recoverSegment(String name) {
        importSegment(copyRecoverable(name).orElseThrow(), () -> {});
    }

    /** Runs {@code whileEmpty} before the first append. */
    void importSegment(SegmentCopy copy, Runnable whileEmpty) {
        Container container = getContainer(copy.name());
        SegmentImports imports = container.getImports();
        long segmentId = await(imports.beginImport(
                        copy.name(), copy.startOffset(), 0, /* exclusive= */ false, OptionalLong.empty()))
                .segmentId();
        whileEmpty.run();
        if (!copy.bytes().isEmpty()) {
            appendBytes(container, segmentId, copy.startOffset(), copy.bytes());
        }
        await(imports.importMetadata(segmentId, 0, new SegmentImports.Metadata(copy.attributes(), 0, List.of())));
        await(imports.finishImport(segmentId, 0, /* seal= */ false, copy.retention()));
    }

    /** Appends without the attributes of a batch. */
    void appendBytes(Container container, long segmentId, long offset, ByteString bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes.asReadOnlyByteBuffer());
        await(await(SegmentAppender.open(container, segmentId, Runnable::run))
                .appendBytes(
                        offset,
                        Unpooled.wrappedBuffer(bytes.toByteArray()),
                        0,
                        bytes.size(),
                        (int) checksum.getValue(),
                        /* reservedBytes= */ 0,
                        List.of()));
    }

    void stopMonitors() {
        monitors.forEach(TopicMonitor::close);
    }

    @CanIgnoreReturnValue
    <T> T await(CompletableFuture<T> future) {
        return scheduler.await(future);
    }

    private ByteString readBytes(SegmentInfo segment) {
        ByteString bytes = ByteString.EMPTY;
        try (RangeRead read = await(getContainer(segment.name())
                .openRead(segment.segmentId(), segment.startOffset(), segment.length() - segment.startOffset()))) {
            for (Optional<ByteBuf> part = await(read.readNext()); part.isPresent(); part = await(read.readNext())) {
                bytes = bytes.concat(ByteString.copyFrom(ByteBufUtil.getBytes(part.get())));
                part.get().release();
            }
        }
        return bytes;
    }
}
