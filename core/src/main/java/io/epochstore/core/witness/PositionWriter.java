package io.epochstore.core.witness;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.WitnessResult;
import io.epochstore.core.format.log.FenceLease;
import io.epochstore.core.witness.WitnessStore.Register;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Writes the positions of a node's containers in one conditional batch at a time. During an outage the {@link
 * PeerFallback} releases the commits, and this class keeps repeating the batch with their latest positions. Thread-safe.
 */
final class PositionWriter {
    static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private static final Logger LOG = LoggerFactory.getLogger(PositionWriter.class);

    /** Keeps a batch at a fifth of ZooKeeper's request limit of 1 MB. */
    private static final int MAX_BATCH_SIZE = 1024;

    private static final int MAX_CONCURRENT_READS = 64;

    /** The write of {@code requested}, over the register that the previous write left, if that is known. */
    private record Write(
            OwnedPosition owned,
            WitnessRecord requested,
            long serial,
            long pauseCount,
            boolean awaited,
            @Nullable Register cached) {}

    /** Unless it {@code changes} the register, it only checks the version, and so cannot make a revocation fail. */
    private record Update(Write write, Register next, boolean changes) {}

    private final WitnessStore store;
    private final PeerQuorum quorum;
    private final Environment environment;
    private final Scheduler scheduler;
    private final SerialExecutor tickExecutor;

    /** See {@link ContainerWitness#getSession}. Written with the lock. */
    private volatile long session;

    // Guarded by this.
    private final OutageDetector outage;
    private final PeerFallback fallback;
    private final Map<Integer, OwnedPosition> positions = new LinkedHashMap<>();
    private final Set<OwnedPosition> unwritten = new LinkedHashSet<>();
    private boolean writing;
    private boolean closed;
    private boolean resetPending;
    private boolean peerCheckPending;
    private boolean fallbackLogged;
    private long sessionCount;
    private long batchStartNanos;
    private long batchCount;
    private long checkedPauseCount;
    private long commitCount;
    private long waitNanos;

    PositionWriter(WitnessStore store, PeerQuorum quorum, Environment environment, LongSupplier storeClock) {
        this.store = store;
        this.quorum = quorum;
        this.environment = environment;
        scheduler = environment.scheduler();
        tickExecutor = scheduler.newSerialExecutor();
        outage = new OutageDetector(environment.clock(), storeClock);
        fallback = new PeerFallback(quorum, store, outage, this::runLocked);
        batchStartNanos = environment.clock().nanoTime();
    }

    void start() {
        store.addResetListener(this::rewritePositions);
        tickExecutor.execute(this::onTick);
    }

    /** Stops writing. No waiting commit is released afterwards. */
    synchronized void close() {
        closed = true;
        fallback.close();
    }

    /** See {@link ContainerWitness#recordPosition}. */
    CompletableFuture<WitnessResult> recordPosition(int containerId, long restoreCount, TakeoverHint position) {
        var result = new CompletableFuture<WitnessResult>();
        long startNanos = environment.clock().nanoTime();
        Futures.addListener(result, () -> recordWait(environment.clock().nanoTime() - startNanos));
        runLocked(completions -> {
            OwnedPosition owned = getOwnedPosition(containerId);
            owned.restrictToRestore(store.getRestoreCount(), completions);
            owned.requestWrite(restoreCount, position, result, completions);
            scheduleWrite(owned);
            releaseDuringOutage(List.of(owned), completions);
        });
        return result;
    }

    synchronized TakeoverHint getAcknowledgedPosition(int containerId, long restoreCount) {
        return getOwnedPosition(containerId).getAcknowledged(restoreCount);
    }

    synchronized TakeoverHint getRejectingPosition(int containerId, long restoreCount) {
        return getOwnedPosition(containerId).getRejectingPosition(restoreCount);
    }

    long getSession() {
        return session;
    }

    private void startSession() {
        session = outage.hasFailed() ? FenceLease.NO_SESSION : ++sessionCount;
    }

    synchronized boolean hasPausedRecently() {
        return outage.hasPausedRecently();
    }

    synchronized WitnessStatus getStatus() {
        return new WitnessStatus(batchCount, fallback.getReleasedCount(), commitCount, waitNanos);
    }

    private synchronized void recordWait(long nanos) {
        commitCount++;
        waitNanos += nanos;
    }

    private OwnedPosition getOwnedPosition(int containerId) {
        return positions.computeIfAbsent(containerId, OwnedPosition::new);
    }

    /** Registers that have returned to an earlier state repeat their versions, and lack the positions of idle containers too. */
    private synchronized void rewritePositions() {
        resetPending = true;
        peerCheckPending = true;
        startSession();
        positions.values().forEach(this::scheduleWrite);
    }

    private void scheduleWrite(OwnedPosition owned) {
        if (owned.needsWrites() && unwritten.add(owned) && !writing) {
            writing = true;
            // The commits whose PUTs the loop has just completed are ahead in its queue, and so join the first batch.
            tickExecutor.execute(this::scheduleBatch);
        }
    }

    private void onTick() {
        runLocked(completions -> {
            if (!closed) {
                var _ = tickExecutor.schedule(OutageDetector.TICK_INTERVAL, this::onTick);
                long previousPauseCount = outage.getPauseCount();
                outage.onTick();
                if (outage.getPauseCount() != previousPauseCount) {
                    // An idle container needs its confirmation before the witness fails.
                    positions.values().forEach(this::scheduleWrite);
                }
                fallback.onTick();
                releaseDuringOutage(positions.values(), completions);
            }
        });
    }

    private void releaseDuringOutage(Iterable<OwnedPosition> candidates, List<Runnable> completions) {
        if (closed || !outage.permitsFallback()) {
            return;
        }
        session = FenceLease.NO_SESSION;
        if (!fallbackLogged) {
            fallbackLogged = true;
            LOG.warn("The witness in ZooKeeper does not answer. Commits are acknowledged now, and recorded later");
        }
        fallback.releaseWaiters(candidates, completions);
    }

    private void scheduleBatch() {
        Duration delay = computeBatchDelay();
        if (delay.isPositive()) {
            var _ = tickExecutor.schedule(delay, this::checkPeersAndStartBatch);
        } else {
            checkPeersAndStartBatch();
        }
    }

    /** A witness that has lost its data accepts a superseded claim until the successor restores its record, so the peers are asked first. */
    private void checkPeersAndStartBatch() {
        if (!takePeerCheck()) {
            startBatch();
            return;
        }
        var checked = new CompletableFuture<Void>();
        Futures.addListener(checked, () -> tickExecutor.execute(this::startBatch));
        var _ = tickExecutor.schedule(PeerQuorum.TIMEOUT, () -> checked.complete(null));
        runLocked(completions -> fallback.verifyClaims(positions.values(), () -> checked.complete(null), completions));
    }

    private synchronized boolean takePeerCheck() {
        boolean isDue = peerCheckPending || checkedPauseCount != outage.getPauseCount();
        peerCheckPending = false;
        checkedPauseCount = outage.getPauseCount();
        return isDue && !closed && quorum.hasPeers();
    }

    private void startBatch() {
        List<Write> batch = takeBatch();
        if (batch.isEmpty()) {
            return;
        }
        try {
            Futures.addCallback(writeBatch(batch), _ -> endBatch(batch, true), failure -> failBatch(batch, failure));
        } catch (RuntimeException | OutOfMemoryError failure) {
            failBatch(batch, failure);
        }
    }

    private synchronized List<Write> takeBatch() {
        if (resetPending) {
            resetPending = false;
            positions.values().forEach(owned -> owned.setCachedRegister(null));
        }
        unwritten.removeIf(owned -> closed || !owned.needsWrites());
        List<Write> batch = new ArrayList<>();
        for (OwnedPosition owned : Iterables.limit(unwritten, MAX_BATCH_SIZE)) {
            batch.add(new Write(
                    owned,
                    owned.getRequested(),
                    owned.getRequestSerial(),
                    outage.getPauseCount(),
                    owned.hasWaiters() || !owned.isConfirmedAfter(outage.getPauseCount()),
                    owned.getCachedRegister()));
            // Only a successful write shows the register's next version.
            owned.setCachedRegister(null);
        }
        batch.forEach(write -> unwritten.remove(write.owned()));
        writing = !batch.isEmpty();
        if (writing) {
            batchStartNanos = environment.clock().nanoTime();
            outage.beginBatch();
        } else {
            outage.clearFailure();
        }
        return batch;
    }

    /** Starts a task only if registers must be read, since waking its thread costs more than the write. */
    private CompletableFuture<Void> writeBatch(List<Write> batch) {
        for (Write write : batch) {
            if (write.cached() == null) {
                return scheduler
                        .fork(
                                "witness-read",
                                () -> Parallel.map(
                                        scheduler, "witness-read", MAX_CONCURRENT_READS, batch, this::prepareUpdate))
                        .thenCompose(this::writeUpdates);
            }
        }
        return writeUpdates(Lists.transform(batch, this::prepareUpdate));
    }

    private CompletableFuture<Void> writeUpdates(List<Optional<Update>> candidates) {
        List<Update> updates = new ArrayList<>();
        List<Register> changed = new ArrayList<>();
        List<Register> checked = new ArrayList<>();
        for (Optional<Update> candidate : candidates) {
            if (candidate.isPresent()) {
                Update update = candidate.get();
                updates.add(update);
                (update.changes() ? changed : checked).add(update.next());
            }
        }
        return updates.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : store.compareAndSetAsync(changed, checked, scheduler)
                        .thenAccept(written -> onResponse(updates, written));
    }

    private void failBatch(List<Write> batch, Throwable failure) {
        if (failure instanceof CancellationException) {
            return;
        }
        LOG.atLevel(failure instanceof WitnessUnavailableException ? Level.DEBUG : Level.ERROR)
                .setCause(failure)
                .log("A write of {} committed positions failed", batch.size());
        endBatch(batch, false);
    }

    /** Returns empty if no write is needed, or if the register rejects the claim, which fails the waiting commits. Blocks unless the register is cached. */
    private Optional<Update> prepareUpdate(Write write) {
        Register register = write.cached();
        if (register == null) {
            register = store.readRegister(write.owned().getContainerId());
            runLocked(_ -> outage.recordResponse());
        }
        long restoreCount = write.requested().restoreCount();
        TakeoverHint position = write.requested().position();
        if (!register.content().accepts(restoreCount, position)) {
            WitnessRecord held = register.content();
            runLocked(completions -> write.owned().recordRejection(write.requested(), held, completions));
            return Optional.empty();
        }
        WitnessRecord next = register.content().withPosition(restoreCount, position);
        boolean changes = !next.equals(register.content());
        // A read may be outdated, so it releases no request.
        return write.awaited() || changes
                ? Optional.of(new Update(write, register.withContent(next), changes))
                : Optional.empty();
    }

    private void onResponse(List<Update> updates, boolean written) {
        runLocked(completions -> {
            batchCount++;
            if (!written) {
                // The version may differ because the witness has lost its data, before the reset is reported.
                startSession();
            }
            for (Update update : updates) {
                OwnedPosition owned = update.write().owned();
                if (written) {
                    owned.setCachedRegister(update.changes() ? update.next().withNextVersion() : update.next());
                    owned.recordConfirmation(update.write().pauseCount());
                    var _ = owned.releaseWaiters(update.write().serial(), WitnessResult.ACCEPTED, completions);
                } else {
                    scheduleWrite(owned);
                }
            }
        });
    }

    /** Starts the next batch, which repeats this one if it has failed or timed out. */
    private void endBatch(List<Write> batch, boolean answered) {
        runLocked(completions -> {
            outage.endBatch(answered);
            if (outage.hasFailed() || session == FenceLease.NO_SESSION) {
                startSession();
            }
            if (outage.hasFailed()) {
                batch.forEach(write -> scheduleWrite(write.owned()));
                releaseDuringOutage(positions.values(), completions);
            } else if (fallbackLogged) {
                fallbackLogged = false;
                LOG.info("The witness in ZooKeeper answers again");
            }
        });
        tickExecutor.execute(this::scheduleBatch);
    }

    private synchronized Duration computeBatchDelay() {
        if (unwritten.isEmpty()) {
            return Duration.ZERO;
        }
        return Comparators.max(store.getWriteInterval(), outage.hasFailed() ? RETRY_DELAY : Duration.ZERO)
                .minusNanos(environment.clock().nanoTime() - batchStartNanos);
    }

    /** Runs {@code action} with the lock, and then the completions that it has added without the lock. */
    private void runLocked(Consumer<List<Runnable>> action) {
        List<Runnable> completions = new ArrayList<>();
        synchronized (this) {
            action.accept(completions);
        }
        completions.forEach(Runnable::run);
    }
}
