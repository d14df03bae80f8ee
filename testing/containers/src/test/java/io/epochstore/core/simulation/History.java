package io.epochstore.core.simulation;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.PrefixBatch;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.WriterKey;
import io.epochstore.repair.fsck.FsckReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** What the clients sent and received, and what was observed of the store. */
final class History {
    /** One recorded fact. */
    sealed interface Event {}

    /** An event of one segment. */
    sealed interface SegmentEvent extends Event {
        long segmentId();
    }

    /**
     * The execution of one request. Ticks order all starts and ends of requests.
     *
     * @param latestEpoch the highest epoch in the store when the request started
     * @param servingEpoch the epoch of the instance when it answered
     */
    record Span(long startTick, long endTick, long startMillis, long endMillis, long latestEpoch, long servingEpoch) {
        boolean precedes(Span other) {
            return endTick < other.startTick;
        }
    }

    /** A definite answer about a segment. */
    sealed interface Response extends SegmentEvent {
        Span span();
    }

    /** The unique content of one append, which may be sent many times from {@code createMillis} on. */
    record Payload(WriterKey writer, long sequence, int length, long contentSeed, long createMillis) {
        /** A third of the segments are incompressible, and the others mix both kinds of payload. */
        byte[] generateBytes() {
            byte[] bytes = new byte[length];
            new SplittableRandom(contentSeed).nextBytes(bytes);
            boolean isCompressible = writer.segmentId() % 3 != 0 && contentSeed % 4 != 0;
            for (int index = Long.BYTES; isCompressible && index < length; index++) {
                bytes[index] &= 3;
            }
            return bytes;
        }
    }

    record Acknowledged(Payload payload, long offset, Span span) implements Response {
        @Override
        public long segmentId() {
            return payload.writer().segmentId();
        }

        long getEndOffset() {
            return offset + payload.length();
        }
    }

    record Observed(SegmentInfo info, Span span) implements Response {
        @Override
        public long segmentId() {
            return info.segmentId();
        }
    }

    /** A creation, or its retry if {@code token} is not 0. Both return the original state, and not the current one. */
    record Created(SegmentInfo info, long token, Span span) implements Response {
        @Override
        public long segmentId() {
            return info.segmentId();
        }
    }

    /** Any result or rejection that a container derived from its state. */
    record Answered(String requestName, Span span) implements Event {}

    /** A response that contradicts what the container had told a writer that has not asked for its removal. */
    record WriterStateLost(WriterKey writer, Outcome<?> outcome) implements Event {}

    /** A condition or a scan that contradicts the updates of the acknowledged appends. */
    record AttributesDiffered(long segmentId, String description) implements Event {}

    /** An applied sequence succeeded with other content. */
    record AlteredResendAcknowledged(Payload payload) implements Event {}

    /** An epoch record was created while slot {@code key} of the previous epoch did not hold what the record implies. */
    record ClaimedWithoutFence(String key) implements Event {}

    record PermanentObjectDeleted(String key) implements Event {}

    /** A successful deletion, or a response that the segment does not exist. */
    record Absent(long segmentId, Span span) implements Response {}

    /** A lookup by time; {@code laterStartOffset} was read after it. */
    record OffsetFound(long segmentId, long timeMillis, long offset, long laterStartOffset) implements SegmentEvent {}

    /** Bytes from a read or a tail; {@code offset} is the requested start plus all bytes delivered earlier. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Delivered(long segmentId, long offset, byte[] bytes) implements SegmentEvent {}

    /** The offset that a read or a tail reported, and the one that its delivered bytes imply. */
    record PositionReported(long segmentId, long reportedOffset, long expectedOffset) implements SegmentEvent {}

    /** {@code isLater} means that the consumer had a discovery mark when the session started. */
    record PrefixDiscovered(long segmentId, PrefixBatch.Discovery discovery, String prefix, boolean isLater)
            implements SegmentEvent {}

    record PrefixReceived(long segmentId, long offset, int length) implements SegmentEvent {}

    record PrefixReported(long segmentId, PrefixBatch.Event event, long tick) implements SegmentEvent {}

    /** The final position of a consumer of a prefix, and the lengths of the matching segments. */
    record PrefixDrained(Map<Long, Long> offsets, Map<Long, Long> lengths) implements Event {}

    record TruncateRequested(long segmentId, long offset, long tick) implements SegmentEvent {}

    record RetentionRequested(long segmentId, RetentionPolicy policy, long tick) implements SegmentEvent {}

    /** The response to {@code request}. */
    record RetentionSet(RetentionRequested request, long startOffset, Span span) implements SegmentEvent {
        @Override
        public long segmentId() {
            return request.segmentId();
        }
    }

    /** The interval from an owner's confirmation of a pause until the operator resumed retention. */
    record RetentionPaused(int containerId, long startTick, long endTick) implements Event {}

    /** The interval from the acknowledgement of a hold on {@code prefix} until the first request to release it. */
    record Held(int containerId, String prefix, long startTick, long endTick) implements Event {}

    /** The first retained or recoverable offset of each recoverable segment under a prefix. */
    record RecoverableListed(int containerId, String prefix, Map<Long, Long> startOffsets, Span span)
            implements Event {}

    /** A byte that was retained at {@code retainedMillis}, and that a client then removed, was not recoverable. */
    record RecoveryRefused(long segmentId, long offset, long retainedMillis, long graceMillis, Span span)
            implements SegmentEvent {}

    /** An object that holds part of a segment after its erasure. */
    record ErasedSegmentFound(long segmentId, String key) implements Event {}

    record DeleteRequested(long segmentId, long tick) implements SegmentEvent {}

    record TakeoverCompleted(ContainerStatus.TakeoverCost cost, boolean faultFree) implements Event {}

    record RequestUnanswered(String description) implements Event {}

    /** An instance stopped for a reason other than fencing, or a request failed with an error that no fault explains. */
    record Failed(String description, Throwable cause) implements Event {}

    /** An object that the store was made to lose. */
    record ObjectLost(String key) implements Event {}

    /** A lost object that is stored again. */
    record ObjectRestored(String key, long timeMillis) implements Event {}

    /** An interval in which a fault may have kept a node from finishing a takeover. */
    record NodeDelayed(String nodeName, long startMillis, long endMillis) implements Event {}

    /** A read of a damaged object. {@code condition} is the word with which an error describes its fault, or empty. */
    record DamagedObjectRead(String nodeName, String key, String condition, long tick, long timeMillis)
            implements Event {}

    /**
     * An error of {@code request} that names a damaged object.
     *
     * @param serving whether the instance had claimed an epoch, and was not blocked in another takeover
     */
    record DamageReported(
            String request,
            String nodeName,
            boolean serving,
            long startTick,
            long startMillis,
            ErrorCode code,
            String message)
            implements Event {}

    /** A step that did not complete although all faults had ended. */
    record Stalled(String step) implements Event {}

    /** A check of a copy of the store; {@code settled} means that collection should have finished. */
    record StoreChecked(FsckReport report, boolean settled, Duration elapsedTime) implements Event {}

    /** A copy of a live log chunk in a bucket whose retirement has completed. */
    record LiveLogRetired(String key) implements Event {}

    /** A log, pack or segment chunk that outlived all segments. */
    record DataRemained(String key) implements Event {}

    /** An unreferenced chunk that was stored before an audit was requested, and after it returned. */
    record OrphanSurvivedAudit(String key) implements Event {}

    /** What a node still held after its containers had closed. */
    record NodeStopped(String name, long liveBufferCount, long chargedBytes, int storeRequestCount) implements Event {}

    private final List<Event> events = new ArrayList<>();
    private final Multiset<RarePath> rarePaths = EnumMultiset.create(RarePath.class);
    private long tick;

    void countIf(boolean reached, RarePath path) {
        rarePaths.add(path, reached ? 1 : 0);
    }

    /** Returns the mutable counts. */
    Multiset<RarePath> getRarePaths() {
        return rarePaths;
    }

    long advanceTick() {
        return ++tick;
    }

    void addEvent(Event event) {
        events.add(event);
    }

    <E extends Event> List<E> getEvents(Class<E> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** Returns one history per segment, with only that segment's events. */
    Collection<History> splitBySegment() {
        Map<Long, History> histories = new TreeMap<>();
        getEvents(SegmentEvent.class)
                .forEach(event -> histories
                        .computeIfAbsent(event.segmentId(), _ -> new History())
                        .addEvent(event));
        return histories.values();
    }

    /** Returns, for the history of one segment, the first acknowledgement at each offset. */
    NavigableMap<Long, Acknowledged> indexAppendsByOffset() {
        NavigableMap<Long, Acknowledged> appends = new TreeMap<>();
        getEvents(Acknowledged.class).forEach(append -> appends.putIfAbsent(append.offset(), append));
        return appends;
    }
}
