package io.epochstore.core.tail;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TailEvent;
import io.epochstore.core.epoch.EpochContext;
import io.epochstore.core.epoch.OneShotTimer;
import io.epochstore.core.epoch.OwnershipConfirmer;
import io.epochstore.core.log.LogChunk;
import io.epochstore.core.log.LogOperation;
import io.epochstore.core.log.SegmentOperations;
import io.epochstore.core.read.SegmentReaders;
import io.epochstore.core.segment.CommittedState;
import io.epochstore.core.segment.LiveChunk;
import io.epochstore.core.segment.Rejections;
import io.epochstore.core.segment.SegmentState;
import io.epochstore.core.tail.TailSubscription.CatchUp;
import io.epochstore.core.tail.TailSubscription.State;
import io.epochstore.runtime.Futures;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Delivers committed bytes to the tail subscriptions of one epoch. Confined to the epoch's executor.
 *
 * <p>A live subscription gets slices of each log chunk as it commits. Any other reads up to the length in a snapshot,
 * then takes the commits since that snapshot from memory and becomes live. Nothing is buffered for a slow listener
 * except bounded read-ahead.
 */
public final class TailRegistry {
    private static final int MAX_CONCURRENT_STEPS = 64;
    private static final Duration PAUSED_READ_TIMEOUT = Duration.ofSeconds(2);

    private final EpochContext context;
    private final CommittedState state;
    private final OwnershipConfirmer confirmer;
    private final SegmentReaders readers;
    private final Map<Long, Set<TailSubscription>> subscriptionsBySegment = new LinkedHashMap<>();
    private final Set<TailSubscription> awaitingStep = new LinkedHashSet<>();
    private final Set<TailSubscriber> withPendingEvents = new LinkedHashSet<>();
    private int runningStepCount;
    private long commitCount;

    public TailRegistry(
            EpochContext context, CommittedState state, OwnershipConfirmer confirmer, SegmentReaders readers) {
        this.context = context;
        this.state = state;
        this.confirmer = confirmer;
        this.readers = readers;
    }

    public void subscribe(TailSubscriber subscriber, long subscriptionId, long segmentId, long offset) {
        unsubscribe(subscriber, subscriptionId);
        var subscription = new TailSubscription(subscriber, subscriptionId, segmentId, offset);
        subscriber.getSubscriptionsById().put(subscriptionId, subscription);
        subscriptionsBySegment
                .computeIfAbsent(segmentId, _ -> new LinkedHashSet<>())
                .add(subscription);
        awaitingStep.add(subscription);
        startSteps();
    }

    public void unsubscribe(TailSubscriber subscriber, long subscriptionId) {
        TailSubscription subscription = subscriber.getSubscriptionsById().remove(subscriptionId);
        if (subscription == null) {
            return;
        }
        subscription.state = State.ENDED;
        subscription.closeCatchUp();
        awaitingStep.remove(subscription);
        subscriptionsBySegment.computeIfPresent(subscription.segmentId, (_, subscriptions) -> {
            subscriptions.remove(subscription);
            return subscriptions.isEmpty() ? null : subscriptions;
        });
    }

    public void unsubscribeAll(TailSubscriber subscriber) {
        List.copyOf(subscriber.getSubscriptionsById().keySet()).forEach(id -> unsubscribe(subscriber, id));
    }

    public void setLimit(TailSubscriber subscriber, long subscriptionId, long limitOffset) {
        TailSubscription subscription = subscriber.getSubscriptionsById().get(subscriptionId);
        if (subscription != null) {
            subscription.limitOffset = limitOffset;
            resumeSubscription(subscription);
            startSteps();
        }
    }

    public void resume(TailSubscriber subscriber) {
        subscriber.getSubscriptionsById().values().forEach(this::resumeSubscription);
        startSteps();
    }

    private void resumeSubscription(TailSubscription subscription) {
        if (subscription.state == State.PAUSED && subscription.nextOffset < subscription.limitOffset) {
            subscription.state = State.CATCHING_UP;
            awaitingStep.add(subscription);
            if (subscription.catchUp != null) {
                subscription.catchUp.pauseTimer().cancel();
            }
        }
    }

    /** Pushes the chunk that has just committed. Must be called for every commit of the epoch. */
    public void onCommitted(LiveChunk chunk) {
        commitCount++;
        if (subscriptionsBySegment.isEmpty()) {
            return;
        }
        // Only a control operation ends a subscription, and so changes the set during the iteration.
        boolean mayEndSubscriptions = !chunk.getHeader().getControlOperations().isEmpty();
        try (LogChunk content = chunk.retainContent().orElseThrow()) {
            for (SegmentOperations section : content.header().segments()) {
                Set<TailSubscription> subscriptions = subscriptionsBySegment.get(section.segmentId());
                if (subscriptions != null) {
                    for (TailSubscription subscription :
                            mayEndSubscriptions ? List.copyOf(subscriptions) : subscriptions) {
                        pushSection(subscription, content, section);
                    }
                }
            }
        }
        flushEvents();
    }

    /** Ends every subscription with {@code failure}. */
    public void close(ContainerException failure) {
        subscriptionsBySegment.values().stream()
                .flatMap(Set::stream)
                .toList()
                .forEach(subscription -> failSubscription(subscription, failure));
        flushEvents();
    }

    private void pushSection(TailSubscription subscription, LogChunk content, SegmentOperations section) {
        if (subscription.state != State.LIVE) {
            return;
        }
        long offset = subscription.nextOffset;
        if (section.getEndOffset() > offset) {
            if (!subscription.acceptsData()) {
                subscription.state = State.PAUSED;
                return;
            }
            int length = (int) (section.getEndOffset() - offset);
            deliverBytes(subscription, content.bytes().retainedSlice(section.getPosition(offset), length));
        }
        // A seal or deletion follows the section's last append.
        List<LogOperation> controls = section.getControlOperations();
        if (controls.contains(new LogOperation.SealSegment(subscription.segmentId))) {
            endSubscription(subscription, new TailEvent.EndOfSegment(subscription.id, subscription.nextOffset));
        } else if (!controls.isEmpty() && controls.getLast() instanceof LogOperation.DeleteSegment) {
            failSubscription(
                    subscription,
                    new ContainerException(
                            ErrorCode.SEGMENT_NOT_FOUND, "segment " + subscription.segmentId + " was deleted"));
        }
    }

    private void startSteps() {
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
                        bytes -> deliverBytes(subscription, bytes),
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
                cause -> finishStep(() -> failSubscription(subscription, context.translateFailure(cause))));
    }

    private void finishStep(Runnable handleOutcome) {
        context.executor().execute(() -> {
            runningStepCount--;
            handleOutcome.run();
            flushEvents();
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
            endSubscription(subscription, new TailEvent.EndOfSegment(subscription.id, subscription.nextOffset));
        } else if (missedCount > log.size() || !missed.stream().allMatch(LiveChunk::hasContent)) {
            awaitingStep.add(subscription);
        } else {
            subscription.state = State.LIVE;
            for (LiveChunk chunk : missed) {
                flushEvents();
                try (LogChunk content = chunk.retainContent().orElseThrow()) {
                    content.header()
                            .findSegment(subscription.segmentId)
                            .ifPresent(section -> pushSection(subscription, content, section));
                }
            }
        }
    }

    private void deliverBytes(TailSubscription subscription, ByteBuf bytes) {
        readers.recordDelivery(bytes);
        addEvent(subscription, new TailEvent.Data(subscription.id, subscription.nextOffset, bytes));
        subscription.nextOffset += bytes.readableBytes();
    }

    private void failSubscription(TailSubscription subscription, ContainerException failure) {
        endSubscription(subscription, TailSubscriber.toEvent(subscription.id, failure));
    }

    private void endSubscription(TailSubscription subscription, TailEvent lastEvent) {
        if (subscription.state != State.ENDED) {
            unsubscribe(subscription.subscriber, subscription.id);
            addEvent(subscription, lastEvent);
        }
    }

    private void addEvent(TailSubscription subscription, TailEvent event) {
        subscription.subscriber.addEvent(event);
        withPendingEvents.add(subscription.subscriber);
    }

    private void flushEvents() {
        withPendingEvents.forEach(TailSubscriber::flushEvents);
        withPendingEvents.clear();
    }
}
