package io.epochstore.core.recovery;

import io.epochstore.core.api.CommitReceipt;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.BucketBehindException;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Format;
import io.epochstore.runtime.Scheduler;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Compares the receipts of other epochs with the records that lead to {@code latestEpoch}. Thread-safe. */
public record ReceiptCheck(ContainerStore store, Scheduler scheduler, long latestEpoch) {
    private static final long NO_VALID_OFFSET = -1;

    /**
     * Returns a log offset up to which receipts with the claim of {@code receipt} are valid. It is below that of {@code receipt}
     * only if those commits are lost, and no restore or repair has renewed or suspended the segments. Blocks.
     */
    public long findValidOffset(CommitReceipt receipt) {
        boolean sameHistory = Format.isSameHistory(receipt.epoch(), latestEpoch);
        if (receipt.epoch() >= latestEpoch) {
            // The restore of an older backup can start a history below the one that it discards.
            return !sameHistory && hasRenewedSegments() ? EpochRecord.ALL_SLOTS : NO_VALID_OFFSET;
        }
        try {
            var position = new TakeoverHint(receipt.epoch(), 0, receipt.logOffset());
            return !sameHistory && HistoryBoundary.isAccountedFor(store, position, latestEpoch)
                    ? receipt.logOffset()
                    : readLogEnd(receipt);
        } catch (BucketBehindException _) {
            return NO_VALID_OFFSET;
        }
    }

    private boolean hasRenewedSegments() {
        return HistoryBoundary.readFirstRecords(store).stream()
                .anyMatch(first -> first.getAccountedLogEnd() == EpochRecord.ALL_SLOTS);
    }

    /** A damaged record of an earlier epoch stops no takeover, and so refuses no receipt. */
    private long readLogEnd(CommitReceipt receipt) {
        if (receipt.epoch() < Format.FIRST_EPOCH) {
            return NO_VALID_OFFSET;
        }
        CompletableFuture<Optional<EpochRecord>> successor =
                scheduler.fork("read-successor", () -> EpochRecord.readUnlessDamaged(store, receipt.epoch() + 1));
        boolean hasOtherClaim = EpochRecord.readUnlessDamaged(store, receipt.epoch())
                .filter(claim -> CommitReceipt.toClaimId(claim.attemptId()) != receipt.claimId())
                .isPresent();
        return hasOtherClaim
                ? NO_VALID_OFFSET
                : scheduler
                        .await(successor)
                        .map(EpochRecord::getAccountedLogEnd)
                        .orElse(EpochRecord.ALL_SLOTS);
    }
}
