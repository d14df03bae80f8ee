package io.epochstore.core.container;

import io.epochstore.core.api.CommitReceipt;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.recovery.ReceiptCheck;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.objectstore.scheduler.RequestClass;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks clients' receipts for one served epoch. A receipt proves nothing about its sender's honesty, so a loss fails only that
 * sender's request. Thread-safe.
 */
final class ReceiptVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(ReceiptVerifier.class);
    private static final int MAX_CACHED_CLAIMS = 64;

    /** Requests do not accumulate while the bucket of an earlier epoch's record is down. Their clients repeat them. */
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(2);

    private record Claim(long epoch, long claimId) {
        Claim(CommitReceipt receipt) {
            this(receipt.epoch(), receipt.claimId());
        }
    }

    /** A run of {@link ReceiptCheck#findValidOffset} for the receipt with {@code logOffset}. */
    private record Lookup(long logOffset, long deadlineNanos, CompletableFuture<Long> validOffset) {
        boolean hasAccepted(CommitReceipt receipt) {
            return validOffset.state() == Future.State.SUCCESS && receipt.logOffset() <= validOffset.resultNow();
        }
    }

    private final EpochContext context;
    private final Supplier<CommitReceipt> ownPosition;
    private final AtomicBoolean lossLogged = new AtomicBoolean();

    /** Guarded by this. */
    private final SequencedMap<Claim, Lookup> lookups = new LinkedHashMap<>();

    /** {@code predecessorEnd} is the end of the previous epoch's log, if the takeover has read its claim. */
    ReceiptVerifier(EpochContext context, Supplier<CommitReceipt> ownPosition, Optional<CommitReceipt> predecessorEnd) {
        predecessorEnd.ifPresent(end -> lookups.put(
                new Claim(end), new Lookup(end.logOffset(), 0, CompletableFuture.completedFuture(end.logOffset()))));
        this.context = context;
        this.ownPosition = ownPosition;
    }

    /** Returns whether {@code receipt} is valid without a request to the store. */
    boolean isKnownValid(CommitReceipt receipt) {
        CommitReceipt own = ownPosition.get();
        if (new Claim(receipt).equals(new Claim(own))) {
            return receipt.logOffset() <= own.logOffset();
        }
        synchronized (this) {
            Lookup lookup = lookups.get(new Claim(receipt));
            return lookup != null && lookup.hasAccepted(receipt);
        }
    }

    /** See {@link io.epochstore.core.api.Container#verifyReceipts}. Blocks. */
    void verifyReceipts(List<CommitReceipt> receipts) {
        receipts.stream().filter(receipt -> !isKnownValid(receipt)).forEach(this::verifyReceipt);
    }

    private void verifyReceipt(CommitReceipt receipt) {
        Lookup lookup = getLookup(receipt);
        awaitLookup(lookup, receipt);
        if (!lookup.hasAccepted(receipt) && lookup.logOffset() != receipt.logOffset()) {
            lookup = startLookup(receipt);
            awaitLookup(lookup, receipt);
        }
        if (lookup.hasAccepted(receipt)) {
            return;
        }
        // A receipt of a later epoch usually means that this owner is fenced.
        context.throwIfSuperseded();
        String message =
                ("container %d lacks commits that were acknowledged or read: the client's receipt is for the log of"
                                + " epoch %d below slot %d, and the store has lost those slots or returned to an earlier state")
                        .formatted(context.store().containerId(), receipt.epoch(), receipt.logOffset());
        if (!lossLogged.getAndSet(true)) {
            LOG.error("Refused a client because {}", message);
        }
        throw new ContainerException(ErrorCode.COMMIT_LOST, message);
    }

    private void awaitLookup(Lookup lookup, CommitReceipt receipt) {
        long remainingNanos =
                lookup.deadlineNanos() - context.environment().clock().nanoTime();
        if (remainingNanos > 0 && !lookup.validOffset().isDone()) {
            var _ = context.getScheduler().awaitCompletion(lookup.validOffset(), Duration.ofNanos(remainingNanos));
        }
        if (lookup.validOffset().state() != Future.State.SUCCESS) {
            throw new ContainerException(
                    ErrorCode.UNAVAILABLE,
                    "container %d cannot read the records of epoch %d, which the client's receipt needs"
                            .formatted(context.store().containerId(), receipt.epoch()));
        }
    }

    private synchronized Lookup getLookup(CommitReceipt receipt) {
        Lookup cached = lookups.get(new Claim(receipt));
        if (cached != null && !cached.validOffset().isCompletedExceptionally()) {
            return cached;
        }
        Lookup started = startLookup(receipt);
        lookups.putLast(new Claim(receipt), started);
        if (lookups.size() > MAX_CACHED_CLAIMS) {
            lookups.pollFirstEntry();
        }
        return started;
    }

    private Lookup startLookup(CommitReceipt receipt) {
        // The epoch's own store would report the damage of an earlier record as damage of the container.
        ContainerStore store = context.store();
        var check = new ReceiptCheck(
                new ContainerStore(
                        store.objects(),
                        store.buckets(),
                        store.clusterId(),
                        store.containerId(),
                        Rereader.withBackoff(context.environment())),
                context.getScheduler(),
                context.epoch());
        return new Lookup(
                receipt.logOffset(),
                context.environment().clock().nanoTime() + LOOKUP_TIMEOUT.toNanos(),
                context.getScheduler()
                        .fork("check-receipt", () -> RequestClass.QUERY.call(() -> check.findValidOffset(receipt))));
    }
}
