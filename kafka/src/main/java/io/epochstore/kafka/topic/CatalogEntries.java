package io.epochstore.kafka.topic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.Limits;
import io.epochstore.protocol.v1.AttributeChanges;
import io.epochstore.protocol.v1.AttributeCondition;
import io.epochstore.protocol.v1.AttributeInterval;
import io.epochstore.protocol.v1.AttributePut;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ScanAttributesRequest;
import io.epochstore.protocol.v1.UpdateAttributesRequest;
import io.epochstore.runtime.Clock;
import io.epochstore.server.host.RequestException;
import io.grpc.Deadline;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.KafkaStorageException;

/** Reads and replaces the entries of the catalog, which are the attributes of one segment. Methods block. Thread-safe. */
final class CatalogEntries {
    /** Has the latest topic of each name, at the hash of that name. */
    private static final long LATEST_NAMESPACE = 1;

    /** Has the deleted topics whose names other topics have taken, at their serials. */
    private static final long REPLACED_NAMESPACE = 2;

    /** Has the time at which a name last passed from a deleted topic to an active one, or was deleted while unused, at the hash of that name. */
    private static final long REUSE_NAMESPACE = 3;

    /** Has the lowest leader epoch of all topics, at each id that a restore or a repair has given the segment. */
    private static final long MIN_EPOCH_NAMESPACE = 4;

    private static final long UNKNOWN_ID = -1;

    private final SegmentAccess segments;
    private final Clock clock;
    private volatile long knownSegmentId = UNKNOWN_ID;

    /** The latest id of the segment that has replaced an earlier one. */
    private volatile long forkedSegmentId = UNKNOWN_ID;

    CatalogEntries(SegmentAccess segments, Clock clock) {
        this.segments = segments;
        this.clock = clock;
    }

    /** Returns whether an attribute of the catalog's segment with {@code key} is an entry. */
    static boolean isEntryKey(AttributeKey key) {
        return key.namespace() == LATEST_NAMESPACE || key.namespace() == REPLACED_NAMESPACE;
    }

    Optional<Long> readReuseTimeMillis(String name, Deadline deadline) {
        long index = hashName(name);
        return readRange(
                        REUSE_NAMESPACE,
                        index,
                        index,
                        1,
                        (value, _) -> Longs.fromByteArray(value.toByteArray()),
                        deadline)
                .stream()
                .findFirst();
    }

    /** Returns the entry at the hash of {@code name}, in any state. */
    Optional<Topic> readEntry(String name, Deadline deadline) {
        return readAtIndex(LATEST_NAMESPACE, hashName(name), deadline);
    }

    /** Returns the entry, in any state, of the topic whose segments have {@code prefix}. */
    Optional<Topic> findBySegmentPrefix(SegmentPrefix prefix, Deadline deadline) {
        Stream<Topic> candidates =
                prefix.hasWholeName() ? readEntry(prefix.topicName(), deadline).stream() : scanEntries(deadline);
        return candidates
                .filter(prefix::belongsTo)
                .findFirst()
                .or(() -> readAtIndex(REPLACED_NAMESPACE, prefix.serial(), deadline)
                        .filter(prefix::belongsTo));
    }

    /** Returns the latest entry of each name. The stream reads its pages lazily, and is not a snapshot. */
    Stream<Topic> scanEntries(Deadline deadline) {
        return Stream.iterate(
                        readLatestPage(Long.MAX_VALUE, deadline),
                        page -> !page.isEmpty(),
                        page -> page.size() < Limits.MAX_ATTRIBUTE_PAGE_SIZE
                                ? List.of()
                                : readLatestPage(hashName(page.getLast().name()) - 1, deadline))
                .flatMap(List::stream);
    }

    /** Returns false if the entry is not {@code expected}, which may be the effect of an earlier attempt of this call. */
    boolean replaceEntry(Optional<Topic> expected, Topic replacement, Deadline deadline) {
        long index = hashName(replacement.name());
        AttributeCondition.Builder condition =
                AttributeCondition.newBuilder().setNamespaceId(LATEST_NAMESPACE).setIndex(index);
        expected.ifPresent(entry -> condition.setExpectedValue(entry.encode()));
        AttributeChanges.Builder changes = AttributeChanges.newBuilder()
                .addConditions(condition)
                .addPuts(createPut(LATEST_NAMESPACE, index, replacement));
        expected.filter(entry -> entry.serial() != replacement.serial())
                .ifPresent(entry -> changes.addPuts(createPut(REPLACED_NAMESPACE, entry.serial(), entry)));
        if (replacement.isActive()
                && expected.filter(entry -> !entry.isActive()).isPresent()) {
            changes.addPuts(createReusePut(index));
        }
        return applyChanges(replacement.catalogSegmentId(), changes, deadline);
    }

    /** A delayed copy of the request may follow the creation of that topic, and must then be refused. Returns false if the name has an entry. */
    boolean recordDeletionOfUnusedName(String name, long catalogSegmentId, Deadline deadline) {
        long index = hashName(name);
        return applyChanges(
                catalogSegmentId,
                AttributeChanges.newBuilder()
                        .addConditions(AttributeCondition.newBuilder()
                                .setNamespaceId(LATEST_NAMESPACE)
                                .setIndex(index))
                        .addPuts(createReusePut(index)),
                deadline);
    }

    /**
     * Returns the leader epoch that all topics must reach under {@code segmentId}, a result of {@link #findSegmentId}. Clients may have seen
     * later epochs than a restored catalog has, and records of topics that it lacks. The first caller stores its time.
     */
    int findMinLeaderEpoch(long segmentId, Deadline deadline) {
        if (segmentId != forkedSegmentId) {
            return LeaderEpochs.INITIAL;
        }
        List<Integer> stored = readRange(
                MIN_EPOCH_NAMESPACE,
                segmentId,
                segmentId,
                1,
                (value, _) -> Ints.fromByteArray(value.toByteArray()),
                deadline);
        if (!stored.isEmpty()) {
            return stored.getFirst();
        }
        int epoch = LeaderEpochs.computeNextEpoch(LeaderEpochs.INITIAL, clock.currentTimeMillis());
        var _ = applyChanges(
                segmentId,
                AttributeChanges.newBuilder()
                        .addConditions(AttributeCondition.newBuilder()
                                .setNamespaceId(MIN_EPOCH_NAMESPACE)
                                .setIndex(segmentId))
                        .addPuts(AttributePut.newBuilder()
                                .setNamespaceId(MIN_EPOCH_NAMESPACE)
                                .setIndex(segmentId)
                                .setValue(ByteString.copyFrom(Ints.toByteArray(epoch)))),
                deadline);
        return epoch;
    }

    /** Returns false if the entry is not {@code expected}. */
    boolean raiseLeaderEpoch(Topic expected, int minEpoch, Deadline deadline) {
        return replaceEntry(
                Optional.of(expected), expected.withLaterLeaderEpoch(minEpoch, clock.currentTimeMillis()), deadline);
    }

    /** Returns empty before the first creation of a topic. Throws if the segment was deleted and can be recovered. */
    OptionalLong findSegmentId(Deadline deadline) {
        long segmentId = knownSegmentId;
        if (segmentId != UNKNOWN_ID) {
            return OptionalLong.of(segmentId);
        }
        var found = segments.findSegment(KafkaSegments.CATALOG_NAME, deadline);
        if (found.isPresent()) {
            if (found.get().hasFork()) {
                forkedSegmentId = found.get().getSegmentId();
            }
            knownSegmentId = found.get().getSegmentId();
            return OptionalLong.of(found.get().getSegmentId());
        }
        if (segments.isRecoverable(KafkaSegments.CATALOG_NAME, deadline)) {
            throw new KafkaStorageException("the list of topics was deleted; run 'epochstore segment recover %s'"
                    .formatted(KafkaSegments.CATALOG_NAME));
        }
        return OptionalLong.empty();
    }

    boolean isSegmentKnown() {
        return knownSegmentId != UNKNOWN_ID;
    }

    private Optional<Topic> readAtIndex(long namespace, long index, Deadline deadline) {
        return readRange(namespace, index, index, 1, Topic::decode, deadline).stream()
                .findFirst();
    }

    private List<Topic> readLatestPage(long lastIndex, Deadline deadline) {
        return readRange(
                LATEST_NAMESPACE, Long.MIN_VALUE, lastIndex, Limits.MAX_ATTRIBUTE_PAGE_SIZE, Topic::decode, deadline);
    }

    /** {@code decode} receives a value and the id of the catalog's segment. */
    private <T> List<T> readRange(
            long namespace,
            long firstIndex,
            long lastIndex,
            int limit,
            BiFunction<ByteString, Long, T> decode,
            Deadline deadline) {
        OptionalLong segmentId = findSegmentId(deadline);
        if (segmentId.isEmpty()) {
            return List.of();
        }
        ScanAttributesRequest request = ScanAttributesRequest.newBuilder()
                .setSegmentId(segmentId.getAsLong())
                .setInterval(AttributeInterval.newBuilder()
                        .setNamespaceId(namespace)
                        .setFirstIndex(firstIndex)
                        .setLastIndex(lastIndex))
                .setLimit(limit)
                .build();
        try {
            return segments.scanAttributes(KafkaSegments.CATALOG_NAME, request, deadline).stream()
                    .map(entry -> decode.apply(entry.getValue(), request.getSegmentId()))
                    .toList();
        } catch (RequestException refusal) {
            // A recovery, a restore or a repair changes the id.
            knownSegmentId = UNKNOWN_ID;
            if (refusal.getReason() != ErrorReason.SEGMENT_NOT_FOUND
                    && refusal.getReason() != ErrorReason.HISTORY_DIVERGED) {
                throw refusal;
            }
            return readRange(namespace, firstIndex, lastIndex, limit, decode, deadline);
        }
    }

    private boolean applyChanges(long catalogSegmentId, AttributeChanges.Builder changes, Deadline deadline) {
        return segments.updateAttributes(
                KafkaSegments.CATALOG_NAME,
                UpdateAttributesRequest.newBuilder()
                        .setSegmentId(catalogSegmentId)
                        .setChanges(changes)
                        .build(),
                deadline);
    }

    private AttributePut.Builder createReusePut(long index) {
        return AttributePut.newBuilder()
                .setNamespaceId(REUSE_NAMESPACE)
                .setIndex(index)
                .setValue(ByteString.copyFrom(Longs.toByteArray(clock.currentTimeMillis())));
    }

    private static AttributePut.Builder createPut(long namespace, long index, Topic entry) {
        return AttributePut.newBuilder()
                .setNamespaceId(namespace)
                .setIndex(index)
                .setValue(entry.encode());
    }

    /** A name whose hash belongs to an active topic cannot be created. The result is above {@link Long#MIN_VALUE}. */
    static long hashName(String name) {
        return Hashing.sha256().hashString(name, UTF_8).asLong() | 1;
    }
}
