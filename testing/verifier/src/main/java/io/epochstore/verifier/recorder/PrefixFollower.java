package io.epochstore.verifier.recorder;

import com.google.protobuf.ByteString;
import io.epochstore.client.DeliveryError;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.PrefixListener;
import io.epochstore.client.PrefixPosition;
import io.epochstore.client.PrefixSegment;
import io.epochstore.client.PrefixSubscription;
import io.epochstore.client.RecoverableSegment;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentSelector;
import io.epochstore.harness.task.Tasks;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.FragmentDecoder;
import io.epochstore.verifier.history.HistoryFile;
import io.epochstore.verifier.history.Payload;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/** A consumer of a prefix that restarts from its stored position, and records each delivered or refused range. One thread calls it. */
final class PrefixFollower {
    private static final String CLIENT_NAME = "prefix";
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

    private final EpochstoreClient client;
    private final HistoryFile history;
    private final String prefix;
    private final long startMicros;

    /** This and the following fields are guarded by this instance. */
    private final Map<Long, Range> rangesBySegmentId = new HashMap<>();

    private final Set<Long> removedIds = new HashSet<>();
    private byte[] position;

    /** The contiguous deliveries of a segment that are not recorded yet. */
    private static final class Range {
        final long offset;
        final FragmentDecoder decoder;
        long endOffset;

        Range(long offset) {
            this.offset = offset;
            endOffset = offset;
            decoder = new FragmentDecoder(Payload.alignOffset(offset));
        }
    }

    PrefixFollower(EpochstoreClient client, HistoryFile history, String prefix) {
        this.client = client;
        this.history = history;
        this.prefix = prefix;
        startMicros = history.getTimeMicros();
        position = PrefixPosition.atStart(prefix, client.getContainerCount()).toByteArray();
    }

    /** Starts the position before the first segment exists, so that every segment must be delivered from offset 0. */
    void startPosition() {
        var listener = new Listener();
        listener.discardLaterBatches();
        try (PrefixSubscription subscription =
                client.subscribePrefix(PrefixPosition.fromByteArray(position), listener)) {
            subscription.whenStarted().join();
            position = subscription.getPosition().toByteArray();
        }
    }

    void followPrefix(Duration duration) throws InterruptedException {
        followUntil(duration, () -> false);
    }

    /** Follows the prefix until it has delivered what the finished writers have left, and records the remaining ranges. */
    void finishDelivery(boolean hasGracePeriod) throws InterruptedException {
        List<SegmentInfo> segments = client.listSegments(prefix).toList();
        Set<Long> deletedIds = new HashSet<>();
        if (hasGracePeriod) {
            long listingMicros = history.getTimeMicros();
            List<RecoverableSegment> deleted =
                    client.getRemovals().listRecoverable(SegmentSelector.ofPrefix(prefix)).stream()
                            .filter(RecoverableSegment::deleted)
                            .toList();
            deleted.stream()
                    .filter(segment -> segment.length() > 0)
                    .forEach(segment -> deletedIds.add(segment.segmentId()));
            history.addCall(
                    CLIENT_NAME,
                    listingMicros,
                    Call.NO_SEGMENT,
                    new Request.ListDeleted(),
                    new Result.SegmentIds(
                            deleted.stream().map(RecoverableSegment::segmentId).toList()));
        }
        followUntil(CATCH_UP_TIMEOUT, () -> hasDelivered(segments, deletedIds));
        synchronized (this) {
            List.copyOf(rangesBySegmentId.keySet()).forEach(this::recordRange);
        }
    }

    private synchronized boolean hasDelivered(List<SegmentInfo> segments, Set<Long> deletedIds) {
        Set<Long> pendingIds = new HashSet<>(rangesBySegmentId.keySet());
        pendingIds.addAll(deletedIds);
        for (SegmentInfo segment : segments) {
            Range range = rangesBySegmentId.get(segment.segmentId());
            if (range != null && range.endOffset >= segment.length()) {
                pendingIds.remove(segment.segmentId());
            } else {
                pendingIds.add(segment.segmentId());
            }
        }
        return removedIds.containsAll(pendingIds);
    }

    private void followUntil(Duration timeout, BooleanSupplier isFinished) throws InterruptedException {
        var listener = new Listener();
        PrefixSubscription subscription =
                client.subscribePrefix(PrefixPosition.fromByteArray(position), listener, Thread::startVirtualThread);
        CompletableFuture<?> completion = subscription.getCompletion();
        Tasks.waitUntil(timeout, () -> completion.isDone() || isFinished.getAsBoolean());
        if (completion.state() == Future.State.FAILED) {
            throw new IllegalStateException("the subscription to " + prefix + " has failed", completion.exceptionNow());
        }
        listener.discardLaterBatches();
        subscription.close();
    }

    private void recordRange(long segmentId) {
        Range range = rangesBySegmentId.remove(segmentId);
        if (range != null) {
            recordCall(segmentId, range.offset, range.endOffset, range.decoder.toResult(false));
        }
    }

    /** Removed bytes may still be delivered from memory, so every call starts with the consumer. */
    private void recordCall(long segmentId, long offset, long endOffset, Result result) {
        history.addCall(CLIENT_NAME, startMicros, segmentId, new Request.FollowPrefix(offset, endOffset), result);
    }

    /** Applies the events of a batch atomically with its position, as an exactly-once consumer does. */
    private final class Listener implements PrefixListener {
        private final List<Runnable> batch = new ArrayList<>();

        /** Guarded by the follower. */
        private boolean isStopped;

        @Override
        public void onDiscovered(PrefixSegment segment, long offset) {
            batch.add(() -> restartRange(segment.segmentId(), offset));
        }

        @Override
        public void onData(PrefixSegment segment, long offset, ByteString data) {
            batch.add(() -> {
                Range range = rangesBySegmentId.get(segment.segmentId());
                if (range == null || range.endOffset != offset) {
                    range = restartRange(segment.segmentId(), offset);
                }
                int skippedBytes = Math.clamp(range.decoder.getNextOffset() - offset, 0, data.size());
                if (skippedBytes < data.size()) {
                    range.decoder.addBytes(offset + skippedBytes, data.substring(skippedBytes));
                }
                range.endOffset += data.size();
            });
        }

        @Override
        public void onError(DeliveryError error) {
            ErrorReason reason = error.cause().getReason();
            long segmentId = error.segment().segmentId();
            var refusal = new Result.Refused(reason, error.toString());
            if (reason != ErrorReason.OFFSET_TRUNCATED && reason != ErrorReason.SEGMENT_NOT_FOUND) {
                // The delivery continues at the same offset. Only the time of the error shows its cause.
                history.addCall(
                        CLIENT_NAME,
                        history.getTimeMicros(),
                        Call.NO_SEGMENT,
                        new Request.AwaitDelivery(segmentId),
                        refusal);
                return;
            }
            batch.add(() -> {
                recordCall(segmentId, error.offset(), error.endOffset().orElse(Long.MAX_VALUE), refusal);
                error.endOffset().ifPresent(endOffset -> restartRange(segmentId, endOffset));
            });
        }

        @Override
        public void onRemoved(PrefixSegment segment) {
            batch.add(() -> removedIds.add(segment.segmentId()));
        }

        @Override
        public void onBatchEnd(PrefixSubscription subscription) {
            synchronized (PrefixFollower.this) {
                if (!isStopped) {
                    batch.forEach(Runnable::run);
                    position = subscription.getPosition().toByteArray();
                }
            }
            batch.clear();
        }

        void discardLaterBatches() {
            synchronized (PrefixFollower.this) {
                isStopped = true;
            }
        }

        private Range restartRange(long segmentId, long offset) {
            recordRange(segmentId);
            var range = new Range(offset);
            rangesBySegmentId.put(segmentId, range);
            return range;
        }
    }
}
