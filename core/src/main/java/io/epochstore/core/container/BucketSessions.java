package io.epochstore.core.container;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.ProgressKey;
import io.epochstore.core.recovery.TakeoverBudget;
import io.epochstore.core.state.epoch.StallDetector;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.objectstore.scheduler.StoreSchedulers;
import io.epochstore.objectstore.scheduler.StoreSession;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/** The sessions of one caller, such as an epoch, in each bucket that it has used. Thread-safe. */
final class BucketSessions implements StallDetector {
    private static final double PROMOTION_LOG_FRACTION = 0.625;
    private static final double PROMOTION_FREE_FRACTION = 0.2;

    private final StoreSchedulers schedulers;
    private final RetryPolicy retries;
    private final TakeoverBudget takeovers;
    private volatile BooleanSupplier holdsLastLogCopy = () -> false;

    @GuardedBy("this")
    private final Map<Integer, StoreSession> sessions = new TreeMap<>();

    @GuardedBy("this")
    private boolean checkpointsPromoted;

    @GuardedBy("this")
    private boolean closed;

    BucketSessions(StoreSchedulers schedulers, RetryPolicy retries, TakeoverBudget takeovers) {
        this.takeovers = takeovers;
        this.retries = retries;
        this.schedulers = schedulers;
    }

    synchronized StoreSession getSession(int bucketIndex) {
        StoreSession session = sessions.get(bucketIndex);
        if (session == null) {
            session = schedulers.getScheduler(bucketIndex).openSession(retries);
            session.setPromoted(RequestClass.CHECKPOINT, checkpointsPromoted);
            session.retryRejectedCreates(key ->
                    holdsLastLogCopy.getAsBoolean() && !(ChunkKey.parse(key).orElse(null) instanceof LogKey));
            if (closed) {
                session.close();
            }
            sessions.put(bucketIndex, session);
        }
        return session;
    }

    /**
     * Repeats the rejected PUTs of all but log chunks while the lock-free {@code condition} holds. Their failure would end the epoch,
     * and so discard the last copy of its live log.
     */
    void retryRejectedPutsWhile(BooleanSupplier condition) {
        holdsLastLogCopy = condition;
    }

    /**
     * Promotes checkpoints while appends are about to wait for them, or {@code isHandoffWaiting}. A shortage of memory only slows the
     * appends, so it does not put checkpoints before queued takeovers. Confined to the container's executor.
     */
    void updatePromotion(double liveLogFraction, MemoryBudget appendBudget, boolean isHandoffWaiting) {
        boolean promoted = isHandoffWaiting
                || liveLogFraction > PROMOTION_LOG_FRACTION
                || (appendBudget.getFreeBytes() < PROMOTION_FREE_FRACTION * appendBudget.getEffectiveCapacityBytes()
                        && !takeovers.hasQueuedTakeovers());
        synchronized (this) {
            if (checkpointsPromoted == promoted) {
                return;
            }
            checkpointsPromoted = promoted;
        }
        copySessions().forEach(session -> session.setPromoted(RequestClass.CHECKPOINT, promoted));
    }

    @Override
    public boolean isStalled(RequestClass selectedClass, int evictionCount) {
        return hasStalledRequest(
                (requestClass, key) -> requestClass == selectedClass
                        || (selectedClass == RequestClass.CHECKPOINT && isForJournal(key)),
                evictionCount);
    }

    @Override
    public boolean isLogStalled() {
        return hasStalledRequest(
                (requestClass, key) -> requestClass == RequestClass.APPEND
                        && ChunkKey.parse(key).orElse(null) instanceof LogKey,
                /* evictionCount= */ 0);
    }

    private static boolean isForJournal(String key) {
        return switch (ChunkKey.parse(key).orElse(null)) {
            case JournalKey _, ProgressKey _ -> true;
            case FenceKey fence ->
                !fence.isProbe()
                        && fence.equals(FenceKey.ofJournal(fence.containerId(), fence.epoch(), fence.bucket()));
            case null, default -> false;
        };
    }

    /** Like {@link #isStalled}, for the requests whose class and key {@code isSelected} accepts. */
    boolean hasStalledRequest(BiPredicate<RequestClass, String> isSelected, int evictionCount) {
        Duration timeout = StallDetector.computeTimeout(evictionCount);
        return copySessions().stream().anyMatch(session -> session.hasStalledRequest(isSelected, timeout));
    }

    long getAttemptCount() {
        return copySessions().stream().mapToLong(StoreSession::getAttemptCount).sum();
    }

    long getListAttemptCount() {
        return copySessions().stream()
                .mapToLong(StoreSession::getListAttemptCount)
                .sum();
    }

    void close() {
        synchronized (this) {
            closed = true;
        }
        copySessions().forEach(StoreSession::close);
    }

    private synchronized List<StoreSession> copySessions() {
        return List.copyOf(sessions.values());
    }
}
