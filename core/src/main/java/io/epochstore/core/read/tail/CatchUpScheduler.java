package io.epochstore.core.read.tail;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.read.range.SegmentReaders;
import io.epochstore.core.read.tail.TailSubscription.CatchUp;
import io.epochstore.core.read.tail.TailSubscription.State;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.epoch.OneShotTimer;
import io.epochstore.core.state.epoch.OwnershipConfirmer;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.runtime.Futures;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Brings subscriptions that are behind to the end of their segments, in round-robin order. Confined to the epoch's executor.
 *
 * <p>The first step of a catch-up looks up the segment's length in a snapshot, and each further step reads one buffer. The
 * subscription then takes the commits since that snapshot from memory and becomes live. If they have left memory, it starts
 * another catch-up.
 */
final class CatchUpScheduler {
    private static final int MAX_CONCURRENT_STEPS = 64;
    private static final Duration PAUSED_READ_TIMEOUT = Duration.ofSeconds(2);

    private final EpochContext context;
    private final CommittedState state;
    private final OwnershipConfirmer confirmer;
    private final SegmentReaders readers;
    private final TailDispatcher dispatcher;
    private final Set<TailSubscription> awaitingStep = new LinkedHashSet<>();
    private int runningStepCount;
    private long commitCount;

    CatchUpScheduler(
            EpochContext context,
            CommittedState state,
            OwnershipConfirmer confirmer,
            SegmentReaders readers,
            TailDispatcher dispatcher) {
        this.context = context;
        this.state = state;
        this.confirmer = confirmer;
        this.readers = readers;
        this.dispatcher = dispatcher;
    }

    void recordCommit() {
        commitCount++;
    }

    void addSubscription(TailSubscription subscription) {
        awaitingStep.add(subscription);
    }

    void removeSubscription(TailSubscription subscription) {
        awaitingStep.remove(subscription);
    }

    void resumeSubscription(TailSubscription subscription) {
        if (subscription.state == State.PAUSED && subscription.nextOffset < subscription.limitOffset) {
            subscription.state = State.CATCHING_UP;
            awaitingStep.add(subscription);
            if (subscription.catchUp != null) {
                subscription.catchUp.pauseTimer().cancel();
            }
        }
    }

    /** Starts the waiting steps that the limit allows. Call it after adding or resuming subscriptions. */
    void startSteps() {
        Iterator<TailSubscription> waiting = awaitingStep.iterator();
        while (runningStepCount < MAX_CONCURRENT_STEPS && waiting.hasNext()) {
            TailSubscription subscription = waiting.next();
            waiting.remove();
            if (subscription.catchUp == null) {
                startTargetLookup(subscription);
            } else if (subscription.acceptsData()) {
                trackStep(
                        subscription,
                        subscription.catchUp.reader().readNext().thenApply(Optional::orElseThrow),
                        bytes -> dispatcher.deliverBytes(subscription, bytes),
                        ByteBuf::release);
            } else {
                subscription.state = State.PAUSED;
                subscription.catchUp.pauseTimer().startIfIdle(PAUSED_READ_TIMEOUT);
            }
        }
    }

    private void startTargetLookup(TailSubscription subscription) {
        long segmentId = subscription.segmentId;
        long offset = subscription.nextOffset;
        long includedCommitCount = commitCount;
        trackStep(
                subscription,
                context.getScheduler()
                        .fork("tail-lookup", () -> findTarget(segmentId, offset, subscription.subscriber.getScope())),
                target -> subscription.catchUp = new CatchUp(
                        target,
                        includedCommitCount,
                        readers.openReader(segmentId, offset, target.length()),
                        new OneShotTimer(context.executor(), subscription::closeCatchUp)),
                _ -> {});
    }

    /** Committed bytes are right on a fenced owner too, so only a rejection needs a confirmation. Blocks. */
    private SegmentInfo findTarget(long segmentId, long offset, NameScope scope) {
        try {
            return readTarget(segmentId, offset, scope);
        } catch (ContainerException rejection) {
            context.getScheduler().await(confirmer.confirmOwnership());
            throw rejection;
        }
    }

    private SegmentInfo readTarget(long segmentId, long offset, NameScope scope) {
        SegmentState segment = state.read(snapshot -> snapshot.requireSegment(segmentId, scope));
        Rejections.checkReadable(segment, offset);
        return segment.toInfo();
    }

    private <T> void trackStep(
            TailSubscription subscription,
            CompletableFuture<T> step,
            Consumer<T> applyResult,
            Consumer<T> discardResult) {
        runningStepCount++;
        Futures.addCallback(
                step,
                result -> finishStep(() -> {
                    if (subscription.state == State.ENDED) {
                        discardResult.accept(result);
                    } else {
                        applyResult.accept(result);
                        continueCatchUp(subscription);
                    }
                }),
                cause -> finishStep(() -> dispatcher.failSubscription(subscription, context.translateFailure(cause))));
    }

    private void finishStep(Runnable handleOutcome) {
        context.executor().execute(() -> {
            runningStepCount--;
            handleOutcome.run();
            dispatcher.flushEvents();
            startSteps();
        });
    }

    private void continueCatchUp(TailSubscription subscription) {
        CatchUp catchUp = requireNonNull(subscription.catchUp);
        if (subscription.nextOffset < catchUp.target().length()) {
            awaitingStep.add(subscription);
            return;
        }
        subscription.closeCatchUp();
        List<LiveChunk> log = state.getSnapshot().log();
        long missedCount = commitCount - catchUp.commitCount();
        List<LiveChunk> missed = log.subList((int) Math.max(0, log.size() - missedCount), log.size());
        if (catchUp.target().sealed()) {
            dispatcher.completeSubscription(subscription);
        } else if (missedCount > log.size() || !missed.stream().allMatch(LiveChunk::hasContent)) {
            awaitingStep.add(subscription);
        } else {
            subscription.state = State.LIVE;
            for (LiveChunk chunk : missed) {
                dispatcher.flushEvents();
                try (LogChunk content = chunk.retainContent().orElseThrow()) {
                    content.header()
                            .findSegment(subscription.segmentId)
                            .ifPresent(section -> dispatcher.pushSection(subscription, content, section));
                }
            }
        }
    }
}
