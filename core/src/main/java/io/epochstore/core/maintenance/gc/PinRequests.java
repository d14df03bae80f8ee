package io.epochstore.core.maintenance.gc;

import com.google.common.base.CharMatcher;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Pin;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.format.metadata.PinSelector;
import io.epochstore.core.format.metadata.PinnedVersion;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.write.checkpoint.Transaction;
import io.epochstore.core.write.checkpoint.Urgency;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;

/** Implements {@link PinStore} for one epoch. Thread-safe; its methods block. {@code model/backup.pml} models the rules. */
public final class PinRequests {
    /** The collector looks each mark up in every pinned version. */
    static final int MAX_PINS = 64;

    private static final int MAX_REASON_LENGTH = 256;
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration MAX_TIMEOUT = Duration.ofDays(1);

    private final MaintenanceContext context;

    public PinRequests(MaintenanceContext context) {
        this.context = context;
    }

    /** See {@link PinStore#createPin}. */
    public PinnedVersion createPin(long pinId, Duration timeout, String reason) {
        validateArgument(pinId > 0, "pin id " + pinId + " is not positive");
        validateArgument(
                timeout.compareTo(MIN_TIMEOUT) >= 0 && timeout.compareTo(MAX_TIMEOUT) <= 0,
                "pin timeout " + timeout + " is not between " + MIN_TIMEOUT + " and " + MAX_TIMEOUT);
        validateArgument(
                reason.length() <= MAX_REASON_LENGTH
                        && CharMatcher.inRange(' ', '~').matchesAllOf(reason),
                "pin reason is not printable ASCII of at most " + MAX_REASON_LENGTH + " characters");
        context.host().checkpointNow();
        PinRow pin = commitTransaction(transaction -> {
                    MetadataBatch rows = transaction.rows();
                    if (rows.getPin(pinId).isEmpty()
                            && rows.scanPins().filter(row -> !row.released()).count() < MAX_PINS) {
                        // Only the version that this publication extends is safe: DELETEs for earlier ones may be in
                        // flight.
                        var selector = new PinSelector.Version(PinnedVersion.of(transaction.getBaseVersion()));
                        long timeMillis = context.getTimeMillis();
                        rows.putPin(PinRow.of(pinId, PinRow.Holder.BACKUP, selector, reason, timeMillis)
                                .withRenewal(timeMillis, timeout.toMillis()));
                    }
                    return rows.getPin(pinId);
                })
                .orElseThrow(() -> new ContainerException(
                        ErrorCode.OVERLOADED,
                        "container " + context.store().containerId() + " has " + MAX_PINS
                                + " pins; see 'epochstore pin list'"));
        if (pin.released()) {
            throw new ContainerException(
                    ErrorCode.OVERLOADED, "pin " + pinId + " has ended, and its keys are still being removed");
        }
        if (pin.selector() instanceof PinSelector.Version(PinnedVersion version)) {
            return version;
        }
        throw new ContainerException(ErrorCode.INVALID_ARGUMENT, "pin " + pinId + " is not of a backup");
    }

    /** See {@link PinStore#renewPin}. */
    public boolean renewPin(long pinId) {
        return commitTransaction(transaction -> {
            Optional<PinRow> pin = transaction.rows().getPin(pinId).filter(row -> !row.released());
            pin.filter(row -> row.timeoutMillis() > 0)
                    .ifPresent(row ->
                            transaction.rows().putPin(row.withRenewal(context.getTimeMillis(), row.timeoutMillis())));
            return pin.isPresent();
        });
    }

    /** See {@link PinStore#releasePin}. */
    public void releasePin(long pinId) {
        boolean releasable = commitTransaction(transaction -> {
            boolean ofRepair = transaction
                    .rows()
                    .getPin(pinId)
                    .filter(pin -> pin.holder() == PinRow.Holder.REPAIR || pin.holder() == PinRow.Holder.QUARANTINE)
                    .isPresent();
            if (!ofRepair) {
                transaction.rows().releasePin(pinId);
            }
            return !ofRepair;
        });
        validateArgument(
                releasable,
                "pin " + pinId + " keeps objects for 'epochstore repair', and only that command releases it");
    }

    public List<Pin> listPins() {
        return context.host().readDurable(version -> {
            MetadataView rows = version.metadata();
            return rows.scanPins()
                    .filter(pin -> !pin.released())
                    .map(pin -> new Pin(
                            pin.pinId(),
                            pin.holder().name().toLowerCase(Locale.ROOT),
                            pin.reason(),
                            pin.createTimeMillis(),
                            pin.timeoutMillis() == 0 ? 0 : pin.renewTimeMillis() + pin.timeoutMillis(),
                            pin.pinId() == PinRow.QUARANTINE_ID
                                    ? rows.scanPinnedKeys(pin.pinId()).count()
                                    : pin.keyCount(),
                            pin.retainedBytes()))
                    .toList();
        });
    }

    private <T> T commitTransaction(Function<Transaction, T> body) {
        return context.getScheduler().await(context.host().submit(Urgency.IMMEDIATE, body));
    }

    private static void validateArgument(boolean valid, String message) {
        if (!valid) {
            throw new ContainerException(ErrorCode.INVALID_ARGUMENT, message);
        }
    }
}
