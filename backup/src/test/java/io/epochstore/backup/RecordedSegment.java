package io.epochstore.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.backup.repository.Backup;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.WriterKey;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** A segment with one client, which records when each of its changes was requested and acknowledged. Methods block. */
final class RecordedSegment {
    private static final UUID WRITER_ID = new UUID(0, 1);
    private static final long NEVER = Long.MAX_VALUE;

    private final TestSite site;
    private final TestCluster cluster;
    private final int containerId;
    private final String name;
    private final long requestedCreateMillis;
    private final long createMillis;
    private final long segmentId;
    private final long generation;

    // The values by the time from which they hold.
    private final NavigableMap<Long, Long> acknowledgedLengths = new TreeMap<>(Map.of(0L, 0L));
    private final NavigableMap<Long, Long> acknowledgedStartOffsets = new TreeMap<>(Map.of(0L, 0L));
    private final NavigableMap<Long, Long> requestedStartOffsets = new TreeMap<>(Map.of(0L, 0L));
    private long requestedDeleteMillis = NEVER;
    private long deleteMillis = NEVER;
    private long lastSequence;

    RecordedSegment(TestSite site, TestCluster cluster, int containerId, String name) {
        this.site = site;
        this.cluster = cluster;
        this.containerId = containerId;
        this.name = name;
        requestedCreateMillis = site.simulation.getTimeMillis();
        segmentId = createSegment(0);
        createMillis = site.simulation.getTimeMillis();
        generation = cluster.callOwner(
                        containerId, owner -> owner.openWriters(List.of(new WriterKey(segmentId, WRITER_ID)), 1))
                .getFirst()
                .getOrThrow()
                .generation();
    }

    /** States a version, as the Java client does. A delayed attempt could otherwise create the name again after its deletion. */
    private long createSegment(long expectedVersion) {
        try {
            return cluster.callOwner(
                            containerId,
                            owner -> owner.createSegment(
                                    name, RetentionPolicy.KEEP_ALL, 1, OptionalLong.of(expectedVersion)))
                    .segmentId();
        } catch (ContainerException refusal) {
            assertThat(refusal.getCode()).isEqualTo(ErrorCode.VERSION_MISMATCH);
            return createSegment(refusal.getOffset());
        }
    }

    String getName() {
        return name;
    }

    long getId() {
        return segmentId;
    }

    long getLength() {
        return acknowledgedLengths.lastEntry().getValue();
    }

    void appendBytes(int length) {
        long offset = getLength();
        cluster.append(
                site.environment.scheduler(),
                containerId,
                new WriterKey(segmentId, WRITER_ID),
                generation,
                ++lastSequence,
                offset,
                generateBytes(offset, length));
        acknowledgedLengths.put(site.simulation.getTimeMillis(), offset + length);
    }

    void truncateTo(long offset) {
        requestedStartOffsets.put(
                site.simulation.getTimeMillis(),
                Math.max(offset, requestedStartOffsets.lastEntry().getValue()));
        SegmentInfo info = cluster.callOwner(containerId, owner -> owner.truncateSegment(segmentId, offset));
        acknowledgedStartOffsets.put(site.simulation.getTimeMillis(), info.startOffset());
    }

    void delete() {
        requestedDeleteMillis = site.simulation.getTimeMillis();
        try {
            cluster.callOwner(containerId, owner -> owner.deleteSegment(segmentId));
        } catch (ContainerException refusal) {
            // An earlier attempt has deleted it.
            assertThat(refusal.getCode()).isEqualTo(ErrorCode.SEGMENT_NOT_FOUND);
        }
        deleteMillis = site.simulation.getTimeMillis();
    }

    /** Throws unless {@code restored} has this segment as it was at some time during {@code backup}. */
    void verifyRestored(TestCluster restored, Backup backup) {
        verifyRestored(restored, backup, name);
    }

    void verifyRestored(TestCluster restored, Backup backup, String restoredName) {
        long startMillis = backup.startTimeMillis();
        long endMillis = backup.endTimeMillis();
        Optional<SegmentInfo> found =
                restored.callOwner(containerId, owner -> owner.listSegments(restoredName, "", 1)).stream()
                        .filter(info -> info.name().equals(restoredName))
                        .findFirst();
        String label = "BackupHasEarlierOperations: segment " + name + " in backup " + backup.backupId();
        if (found.isEmpty()) {
            require(createMillis >= startMillis || requestedDeleteMillis <= endMillis, label + " is absent");
            return;
        }
        SegmentInfo info = found.get();
        require(requestedCreateMillis <= endMillis && deleteMillis >= startMillis, label + " exists");
        require(
                info.length() >= acknowledgedLengths.lowerEntry(startMillis).getValue(),
                label + " ends at " + info.length());
        require(
                info.startOffset()
                                >= acknowledgedStartOffsets
                                        .lowerEntry(startMillis)
                                        .getValue()
                        && info.startOffset()
                                <= requestedStartOffsets.floorEntry(endMillis).getValue(),
                label + " starts at " + info.startOffset());
        require(
                Arrays.equals(readBytes(restored, info), generateBytes(info.startOffset(), (int)
                        (info.length() - info.startOffset()))),
                label + " has other bytes");
    }

    /** Throws unless {@code copyName} has every byte that was appended, including the removed ones. */
    void verifyAllBytes(TestCluster source, String copyName) {
        assertThat(readBytes(source, source.callOwner(containerId, owner -> owner.getSegmentInfo(copyName))))
                .isEqualTo(generateBytes(0, (int) getLength()));
    }

    private byte[] readBytes(TestCluster source, SegmentInfo info) {
        return source.callOwner(
                containerId,
                owner -> owner.openRead(info.segmentId(), info.startOffset(), Long.MAX_VALUE)
                        .thenCompose(read ->
                                readRemaining(read, new ByteArrayOutputStream()).whenComplete((_, _) -> read.close())));
    }

    private static CompletableFuture<byte[]> readRemaining(RangeRead read, ByteArrayOutputStream output) {
        return read.readNext().thenCompose(next -> {
            if (next.isEmpty()) {
                return CompletableFuture.completedFuture(output.toByteArray());
            }
            output.writeBytes(ByteBufUtil.getBytes(next.get()));
            next.get().release();
            return readRemaining(read, output);
        });
    }

    /** Each byte depends on its segment and offset. */
    private byte[] generateBytes(long startOffset, int length) {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = (byte) (((startOffset + index + name.hashCode()) * 0x9E3779B97F4A7C15L) >>> 56);
        }
        return bytes;
    }

    static void require(boolean condition, String violation) {
        if (!condition) {
            throw new AssertionError(violation);
        }
    }
}
