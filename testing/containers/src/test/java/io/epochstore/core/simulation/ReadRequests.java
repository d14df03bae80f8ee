package io.epochstore.core.simulation;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TailListener;
import io.epochstore.core.api.TailSession;
import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.Delivered;
import io.epochstore.core.simulation.History.OffsetFound;
import io.epochstore.core.simulation.History.PositionReported;
import io.epochstore.runtime.Futures;
import io.epochstore.simulator.RandomChoices;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Range reads, tail subscriptions and lookups by time, which record all that they receive. */
record ReadRequests(History history, RandomChoices choices) {
    /** Reads a random range slowly, so that its chunks can move meanwhile, and sometimes abandons it. */
    void readRandomRange(RequestContext context, long segmentId) {
        long offset = drawRetainedOffset(context.readSegmentInfo(segmentId));
        readRange(context, segmentId, offset, choices.drawMagnitude(100, 200_000), () -> {
            context.getScheduler().sleep(choices.drawOneIn(10) ? choices.drawDuration(100, 5000) : Duration.ZERO);
            return !choices.drawOneIn(30);
        });
    }

    void readRetainedBytes(RequestContext context, long segmentId) {
        readRange(context, segmentId, context.readSegmentInfo(segmentId).startOffset(), Long.MAX_VALUE, () -> true);
    }

    void followTail(RequestContext context, long segmentId) {
        SegmentInfo info = context.readSegmentInfo(segmentId);
        var listener = new RecordingListener(
                history, segmentId, choices.drawOneIn(2) ? info.length() : drawRetainedOffset(info));
        try (TailSession<Long> session = context.getContainer().openTailSession(listener)) {
            session.subscribe(1L, segmentId, listener.offset);
            while (!context.getScheduler().awaitCompletion(listener.ended, choices.drawDuration(50, 3000))
                    && !choices.drawOneIn(6)) {
                listener.accepting = !listener.accepting;
                listener.ready = listener.accepting || choices.drawOneIn(2);
                if (listener.accepting) {
                    session.resume();
                }
            }
        }
        if (listener.ended.isDone()) {
            Futures.getCompleted(listener.ended);
        }
    }

    void findOffset(RequestContext context, long segmentId, long timeMillis) {
        long offset = context.callSegment(segmentId, container -> container.findOffset(segmentId, timeMillis));
        history.addEvent(new OffsetFound(
                segmentId,
                timeMillis,
                offset,
                context.readSegmentInfo(segmentId).startOffset()));
    }

    /** Looks up the earliest times at which a sample of the appends can have committed, which exposes an early commit time. */
    void findAppendsByTime(RequestContext context, long segmentId) {
        var segment = new History();
        history.getEvents(History.SegmentEvent.class).stream()
                .filter(event -> event.segmentId() == segmentId)
                .forEach(segment::addEvent);
        segment.getEvents(Acknowledged.class).stream()
                .mapToLong(new MinCommitTimes(history, segment)::findTimeMillis)
                .distinct()
                .filter(_ -> choices.drawOneIn(4))
                .forEach(timeMillis -> findOffset(context, segmentId, timeMillis));
    }

    long drawRetainedOffset(SegmentInfo info) {
        return choices.drawOneIn(4)
                ? choices.drawElement(List.of(info.startOffset(), info.length()))
                : choices.random().nextLong(info.startOffset(), info.length() + 1);
    }

    private void readRange(
            RequestContext context, long segmentId, long startOffset, long maxLength, BooleanSupplier shouldContinue) {
        try (RangeRead read =
                context.callSegment(segmentId, container -> container.openRead(segmentId, startOffset, maxLength))) {
            SegmentInfo info = context.recordInfo(read.getSegmentInfo());
            long offset = startOffset;
            while (shouldContinue.getAsBoolean()) {
                Optional<ByteBuf> bytes = context.getScheduler().await(read.readNext());
                if (bytes.isEmpty()) {
                    history.addEvent(new PositionReported(
                            segmentId, startOffset + Math.min(maxLength, info.length() - startOffset), offset));
                    return;
                }
                offset = recordDelivery(history, segmentId, offset, bytes.get());
            }
        }
    }

    /** Records and releases {@code buffer}, and returns the offset after it. */
    private static long recordDelivery(History history, long segmentId, long offset, ByteBuf buffer) {
        byte[] bytes = ByteBufUtil.getBytes(buffer);
        buffer.release();
        history.addEvent(new Delivered(segmentId, offset, bytes));
        return offset + bytes.length;
    }

    private static final class RecordingListener implements TailListener<Long> {
        private final History history;
        private final long segmentId;
        private final CompletableFuture<Void> ended = new CompletableFuture<>();
        private long offset;
        private boolean ready = true;
        boolean accepting = true;

        RecordingListener(History history, long segmentId, long offset) {
            this.history = history;
            this.segmentId = segmentId;
            this.offset = offset;
        }

        @Override
        public boolean isReady() {
            return ready;
        }

        @Override
        public boolean offerData(Long key, long dataOffset, ByteBuf source, int index, int length) {
            history.addEvent(new PositionReported(segmentId, dataOffset, offset));
            if (accepting) {
                offset = recordDelivery(history, segmentId, offset, source.retainedSlice(index, length));
            }
            return accepting;
        }

        @Override
        public void onEndOfSegment(Long key, long length) {
            history.addEvent(new PositionReported(segmentId, length, offset));
            ended.complete(null);
        }

        @Override
        public void onFailure(Long key, ContainerException failure) {
            ended.completeExceptionally(failure);
        }

        @Override
        public void flush() {}
    }
}
