package io.epochstore.core.api;

import io.epochstore.runtime.Futures;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The requests on the segments of one container. Thread-safe, non-blocking and linearizable.
 *
 * <p>A future fails only with {@link ContainerException}. It may complete on any thread, so its callbacks must not
 * block. Mutations that one thread submits are applied in that order.
 */
public interface SegmentStore {
    /**
     * Creates a segment.
     *
     * @param creationToken 0, or a random value with which a retry succeeds if an earlier attempt created the segment
     * @param expectedVersion a version from an earlier {@code VERSION_MISMATCH}; a later deletion of the name outdates it
     */
    CompletableFuture<SegmentInfo> createSegment(
            String name, RetentionPolicy retention, long creationToken, OptionalLong expectedVersion);

    /** Creates a segment without a version check. */
    default CompletableFuture<SegmentInfo> createSegment(String name, RetentionPolicy retention, long creationToken) {
        return createSegment(name, retention, creationToken, OptionalLong.empty());
    }

    /**
     * Starts a new generation of each writer, which fences its earlier ones. Results are in request order.
     *
     * @param openToken 0, or a random value that all attempts of one request share, so that they return one generation
     */
    CompletableFuture<List<Outcome<OpenedWriter>>> openWritersConditionally(
            List<WriterOpening> openings, long openToken);

    /** Opens writers whatever their current generations are. */
    default CompletableFuture<List<Outcome<OpenedWriter>>> openWriters(List<WriterKey> writers, long openToken) {
        return openWritersConditionally(
                writers.stream()
                        .map(key -> new WriterOpening(key, OptionalLong.empty()))
                        .toList(),
                openToken);
    }

    /** Opens writers without a token, for a caller that makes only one attempt. */
    default CompletableFuture<List<Outcome<OpenedWriter>>> openWriters(List<WriterKey> writers) {
        return openWriters(writers, 0);
    }

    /**
     * Deletes the row of a writer whose id will never be opened again, if {@code generation} is its current one. Nothing
     * else deletes a writer of an existing segment. Returns whether the row existed.
     */
    CompletableFuture<Boolean> removeWriter(WriterKey writer, long generation);

    /**
     * Applies each append exactly once and returns the offsets in request order; a retry returns the original offset.
     * The whole batch may fail with {@code OVERLOADED}, {@code NOT_OWNER} or {@code OUTCOME_UNKNOWN}. The container
     * takes ownership of {@code appends}, verifies the checksums, and charges the payloads to
     * {@link ContainerFactory#getAppendBudget()}.
     */
    CompletableFuture<AppendResults> append(AppendColumns appends);

    /** Like {@link #append(AppendColumns)}, but copies the payloads, and then runs {@code releasePayloads}. */
    default CompletableFuture<List<Outcome<Long>>> append(List<Append> appends, Runnable releasePayloads) {
        AppendColumns columns = AppendColumns.copyOf(appends);
        releasePayloads.run();
        var outcomes = new CompletableFuture<List<Outcome<Long>>>();
        Futures.addCallback(
                append(columns), results -> outcomes.complete(results.toOutcomes()), outcomes::completeExceptionally);
        return outcomes;
    }

    /**
     * Applies {@code update}, also to a sealed segment. A retry applies it again; only an update that is
     * {@linkplain AppendColumns#setMetadata part of an append} is deduplicated.
     */
    CompletableFuture<SegmentInfo> updateAttributes(long segmentId, AttributeUpdate update);

    /** Returns the {@code limit} attributes of {@code range} that have the highest indexes. A limit of 1 is a floor lookup. */
    CompletableFuture<AttributeScan> scanAttributes(long segmentId, AttributeRange range, int limit);

    /**
     * Returns the range from the first append whose event time is at least {@code sinceMillis} to the end of the last whose event
     * time is below {@code untilMillis}, limited to the retained bytes. It is empty if no such append precedes the other.
     */
    CompletableFuture<OffsetRange> findEventTimeRange(long segmentId, long sinceMillis, long untilMillis);

    /** Refuses all later appends. Idempotent. */
    CompletableFuture<SegmentInfo> sealSegment(long segmentId);

    /** Raises the start offset to {@code offset}. An offset below the current start offset changes nothing. */
    CompletableFuture<SegmentInfo> truncateSegment(long segmentId, long offset);

    /** Replaces the policy that has {@code expectedVersion}. A retry succeeds while {@code retention} is in effect. */
    CompletableFuture<SegmentInfo> setRetention(
            long segmentId, RetentionPolicy retention, OptionalLong expectedVersion);

    /** Replaces the policy without a version check. */
    default CompletableFuture<SegmentInfo> setRetention(long segmentId, RetentionPolicy retention) {
        return setRetention(segmentId, retention, OptionalLong.empty());
    }

    /** Deletes a segment, frees its name and returns its last state. */
    default CompletableFuture<SegmentInfo> deleteSegment(long segmentId) {
        return deleteSegment(segmentId, OptionalLong.empty());
    }

    /** Deletes a segment, unless {@code expectedRetentionVersion} is present and not that of its policy. */
    CompletableFuture<SegmentInfo> deleteSegment(long segmentId, OptionalLong expectedRetentionVersion);

    CompletableFuture<SegmentInfo> getSegmentInfo(long segmentId);

    CompletableFuture<SegmentInfo> getSegmentInfo(String name);

    /**
     * Lists segments in the order of their names' UTF-8 bytes. Fewer than {@code limit} results end the listing.
     *
     * @param afterName the exclusive lower bound; empty for the first page
     */
    CompletableFuture<List<SegmentInfo>> listSegments(String prefix, String afterName, int limit);

    /**
     * Returns a retained offset at or before the first byte committed at or after {@code timeMillis}, or the length if
     * there is no such byte.
     */
    CompletableFuture<Long> findOffset(long segmentId, long timeMillis);

    /** Starts to read up to {@code maxLength} bytes; {@link Long#MAX_VALUE} reads to the current length. */
    CompletableFuture<RangeRead> openRead(long segmentId, long offset, long maxLength);

    /**
     * Like {@link #openRead}, but does not wait to confirm ownership, so a fenced owner may report an outdated length or start
     * offset. The bytes are correct, because durable bytes never change.
     */
    CompletableFuture<RangeRead> openUnconfirmedRead(long segmentId, long offset, long maxLength);

    <K> TailSession<K> openTailSession(TailListener<K> listener);

    /** Follows all present and future segments whose names have a prefix, until the epoch ends. */
    PrefixSession openPrefixSession(PrefixStart start, PrefixListener listener);
}
