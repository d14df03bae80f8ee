package io.epochstore.core.simulation;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.PrefixBatch;
import io.epochstore.core.api.PrefixListener;
import io.epochstore.core.api.PrefixSession;
import io.epochstore.core.api.PrefixStart;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.simulation.History.Delivered;
import io.epochstore.core.simulation.History.PrefixDrained;
import io.epochstore.core.simulation.History.PrefixReceived;
import io.epochstore.runtime.Futures;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A consumer of one prefix in one container. It is slow, stalls, refuses memory, and resumes from its position after pauses. */
final class PrefixClient {
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);

    private final RunContext run;
    private final int containerId;
    private final String prefix;
    private final Map<Long, Long> offsets = new TreeMap<>();
    private long discoveryMark;

    /** A session on a paused node can outlive the start of the next, and is then ignored. */
    private @Nullable Receiver currentReceiver;

    PrefixClient(RunContext run, int containerId) {
        this.run = run;
        this.containerId = containerId;
        prefix = run.choices().drawElement(List.of("", "", "b", "b/"));
    }

    int getContainerId() {
        return containerId;
    }

    void runSessions(RequestRouter router, BooleanSupplier shouldContinue) {
        while (shouldContinue.getAsBoolean()) {
            run.scheduler()
                    .awaitCompletion(
                            router.sendAction(containerId, "prefix", context -> followBriefly(context, shouldContinue)),
                            run.choices().drawDuration(5000, 20_000));
            run.scheduler().sleep(run.choices().drawDuration(20, 8000));
        }
    }

    /** Receives until the position has the lengths of those of {@code segments} that match, which no longer change. */
    void drainSegments(RequestContext context, List<SegmentInfo> segments) {
        Map<Long, Long> lengths = segments.stream()
                .filter(segment -> segment.name().startsWith(prefix))
                .collect(Collectors.toMap(SegmentInfo::segmentId, SegmentInfo::length));
        var receiver = new Receiver(context);
        try (PrefixSession session = receiver.openSession()) {
            boolean received = true;
            while (received && !offsets.equals(lengths)) {
                received = receiver.awaitBatch(session, 1 << 20, DRAIN_TIMEOUT);
            }
        }
        currentReceiver = null;
        run.history().addEvent(new PrefixDrained(Map.copyOf(offsets), lengths));
    }

    private void followBriefly(RequestContext context, BooleanSupplier shouldContinue) {
        if (!shouldContinue.getAsBoolean()) {
            return;
        }
        var receiver = new Receiver(context);
        try (PrefixSession session = receiver.openSession()) {
            // The first batch reports which segments exist, so a fenced owner must not send it.
            context.callContainer(_ -> receiver.requestBatch(session, drawBatchBytes()));
            while (shouldContinue.getAsBoolean() && !run.choices().drawOneIn(100)) {
                if (run.choices().drawOneIn(20)) {
                    context.getScheduler().sleep(run.choices().drawDuration(100, 5000));
                }
                var _ = receiver.awaitBatch(session, drawBatchBytes(), Duration.ofSeconds(1));
            }
        }
    }

    private int drawBatchBytes() {
        return run.choices().drawMagnitude(100, 1 << 20);
    }

    private final class Receiver implements PrefixListener {
        private final RequestContext context;
        private final CompletableFuture<Boolean> failure = new CompletableFuture<>();
        private CompletableFuture<Boolean> nextBatch = CompletableFuture.completedFuture(true);
        private boolean isResumed;

        Receiver(RequestContext context) {
            this.context = context;
        }

        PrefixSession openSession() {
            currentReceiver = this;
            isResumed = discoveryMark != 0;
            var start = new PrefixStart(
                    prefix,
                    ImmutableLongArray.copyOf(offsets.keySet()),
                    ImmutableLongArray.copyOf(offsets.values()),
                    discoveryMark,
                    /* atEnd= */ false,
                    /* omitKnown= */ true);
            return context.getContainer().openPrefixSession(start, this);
        }

        CompletableFuture<Boolean> requestBatch(PrefixSession session, int maxBytes) {
            if (failure.isDone()) {
                return failure;
            }
            if (nextBatch.isDone()) {
                nextBatch = new CompletableFuture<>();
                session.requestBatch(maxBytes);
            }
            return nextBatch;
        }

        boolean awaitBatch(PrefixSession session, int maxBytes, Duration timeout) {
            CompletableFuture<Boolean> batch = requestBatch(session, maxBytes);
            return context.getScheduler().awaitCompletion(batch, timeout) && Futures.getCompleted(batch);
        }

        @Override
        public boolean tryResizeState(long totalBytes) {
            return true;
        }

        @Override
        public boolean tryChargeBatch(int bytes) {
            return !run.choices().drawOneIn(10);
        }

        @Override
        public void onBatch(PrefixBatch batch) {
            if (equals(currentReceiver)) {
                applyBatch(batch);
            }
            nextBatch.complete(true);
        }

        @Override
        public void onFailure(ContainerException error) {
            failure.completeExceptionally(error);
            nextBatch.completeExceptionally(error);
        }

        private void applyBatch(PrefixBatch batch) {
            for (PrefixBatch.Discovery discovery : batch.discoveries()) {
                offsets.put(discovery.segmentId(), discovery.offset());
                run.history()
                        .addEvent(new History.PrefixDiscovered(discovery.segmentId(), discovery, prefix, isResumed));
            }
            discoveryMark = batch.discoveryMark() == 0 ? discoveryMark : batch.discoveryMark();
            ByteBuf payload = Unpooled.wrappedBuffer(
                    batch.payload().stream().map(ByteBufUtil::getBytes).toArray(byte[][]::new));
            for (int index = 0; index < batch.segmentIds().length(); index++) {
                long segmentId = batch.segmentIds().get(index);
                long offset = batch.offsets().get(index);
                int length = batch.lengths().get(index);
                offsets.put(segmentId, offset + length);
                run.history()
                        .addEvent(new Delivered(segmentId, offset, ByteBufUtil.getBytes(payload.readSlice(length))));
                run.history().addEvent(new PrefixReceived(segmentId, offset, length));
            }
            batch.events().forEach(this::applyEvent);
        }

        private void applyEvent(PrefixBatch.Event event) {
            run.history()
                    .addEvent(new History.PrefixReported(
                            event.segmentId(), event, run.history().advanceTick()));
            run.history().countIf(event.kind() == PrefixBatch.Kind.SKIPPED, RarePath.PREFIX_BYTES_SKIPPED);
            switch (event.kind()) {
                case REMOVED -> offsets.remove(event.segmentId());
                case SKIPPED -> offsets.put(event.segmentId(), event.offset());
                case BLOCKED ->
                    event.error().ifPresent(error -> context.recordIfDamage(error.getCode(), error.getMessage()));
                case SEALED -> {}
            }
        }
    }
}
