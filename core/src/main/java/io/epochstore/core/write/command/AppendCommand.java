package io.epochstore.core.write.command;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendMetadata;
import io.epochstore.core.api.AppendResults;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.format.metadata.WriterRow;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.write.commit.Charges;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A batch of appends, each with its own outcome. */
public final class AppendCommand extends Command<AppendResults> {
    private final AppendColumns appends;
    private final AppendResults results;

    /** Null unless the batch has a duplicate. */
    private @Nullable Duplicates duplicates;

    /** False once the duplicates, if any, are being compared. */
    private boolean mayHaveDuplicates;

    /** The outcomes of the duplicates whose originals had committed before this command's turn. */
    private Map<Duplicate, Outcome<Long>> comparisons = Map.of();

    private record Duplicates(DuplicateResolver resolver, Map<Integer, Duplicate> byIndex) {}

    /** Takes ownership of {@code appends}. */
    public AppendCommand(AppendColumns appends) {
        this.appends = appends;
        this.results = new AppendResults(appends.getCount());
    }

    @Override
    protected long getReservedBytes() {
        return appends.getReservedBytes();
    }

    /** Runs on the thread that received the payloads, while they are still in its processor's cache. */
    @Override
    protected long validate() {
        Rejections.checkAtMost("batch item count", appends.getCount(), Limits.MAX_BATCH_ITEMS);
        long validPayloadBytes = 0;
        long metadataChargeBytes = 0;
        var checksum = new CRC32C();
        ByteBuffer payloads = appends.viewPayloads();
        for (int index = 0; index < appends.getCount(); index++) {
            checksum.reset();
            checksum.update(payloads.limit(payloads.position() + appends.getLength(index)));
            try {
                validateAppend(index, (int) checksum.getValue());
                AppendMetadata metadata = appends.getMetadata(index);
                if (metadata != null) {
                    metadataChargeBytes += AttributeMachine.validateMetadata(metadata, /* hasAppend= */ true);
                }
                validPayloadBytes += appends.getLength(index);
            } catch (ContainerException rejection) {
                results.setOutcome(index, toFailure(rejection));
                // Its metadata may have any size, and is not charged.
                appends.removeMetadata(index);
            }
        }
        Rejections.checkAtMost("batch payload size", validPayloadBytes, Limits.MAX_BATCH_BYTES);
        return Charges.computeForAppends(appends.getCount(), appends.getPayloadBytes()) + metadataChargeBytes;
    }

    private void validateAppend(int index, int crc32c) {
        int length = appends.getLength(index);
        Rejections.checkAtLeast("payload size", length, 1);
        Rejections.checkAtLeast("sequence", appends.getSequence(index), 1);
        Rejections.checkAtLeast("acknowledgedSequence", appends.getAcknowledgedSequence(index), 0);
        Rejections.checkAtLeast("expectedOffset", appends.getExpectedOffset(index), Append.ANY_OFFSET);
        if (length > Limits.MAX_APPEND_BYTES) {
            throw new ContainerException(
                    ErrorCode.APPEND_TOO_LARGE,
                    "payload has " + length + " bytes; the limit is " + Limits.MAX_APPEND_BYTES);
        }
        if (crc32c != appends.getCrc32c(index)) {
            throw new ContainerException(
                    ErrorCode.CHECKSUM_MISMATCH,
                    "payload has CRC32C %08x; the request states %08x".formatted(crc32c, appends.getCrc32c(index)));
        }
    }

    @Override
    void replaceSegmentIds(LongUnaryOperator replace) {
        appends.replaceSegmentIds(replace);
    }

    @Override
    void pinRows(CachedRows rows, long serial) {
        mayHaveDuplicates = rows.writers.pinWriters(appends, serial);
        comparisons = Map.of();
        rows.segments.pinSegments(appends, serial);
        for (int index = 0; appends.hasMetadata() && index < appends.getCount(); index++) {
            AppendMetadata metadata = appends.getMetadata(index);
            if (metadata != null) {
                AttributeMachine.pinRows(rows, appends.getSegmentId(index), metadata, serial);
            }
        }
    }

    /** Adds the duplicates that must be compared before the command applies. Its rows must have loaded. */
    void collectDuplicates(WriterRows writers, List<Duplicate> target) {
        for (int index = 0; mayHaveDuplicates && index < appends.getCount(); index++) {
            if (results.getFailure(index) == null && writers.isDuplicate(appends, index)) {
                target.add(toDuplicate(index));
            }
        }
        mayHaveDuplicates = false;
    }

    boolean mayHaveDuplicates() {
        return mayHaveDuplicates;
    }

    void setComparisons(Map<Duplicate, Outcome<Long>> outcomes) {
        comparisons = outcomes;
    }

    @Override
    AppendResults apply(StateMachine machine, long serial) {
        int payloadPosition = 0;
        for (int index = 0; index < appends.getCount(); index++) {
            if (results.getFailure(index) == null) {
                applyAppend(machine, index, payloadPosition, serial);
            }
            payloadPosition += appends.getLength(index);
        }
        comparisons = Map.of();
        return results;
    }

    private void applyAppend(StateMachine machine, int index, int payloadPosition, long serial) {
        try {
            long offset = machine.append(appends, index, payloadPosition, getScope(), serial);
            if (offset == StateMachine.DUPLICATE) {
                applyDuplicate(machine, index);
            } else {
                results.setOffset(index, offset);
            }
        } catch (ContainerException rejection) {
            results.setOutcome(index, toFailure(rejection));
        }
    }

    private void applyDuplicate(StateMachine machine, int index) {
        Duplicate duplicate = toDuplicate(index);
        Outcome<Long> outcome = comparisons.get(duplicate);
        if (outcome == null) {
            if (duplicates == null) {
                duplicates = new Duplicates(machine.getDuplicateResolver(), new HashMap<>());
            }
            duplicates.byIndex.put(index, duplicate);
            return;
        }
        results.setOutcome(index, outcome);
        boolean isMismatch =
                outcome instanceof Outcome.Failure<Long> failure && failure.code() == ErrorCode.RESEND_MISMATCH;
        machine.applyComparison(appends, index, !isMismatch);
    }

    private Duplicate toDuplicate(int index) {
        return new Duplicate(
                appends.getWriterKey(index),
                appends.getGeneration(index),
                appends.getSequence(index),
                WriterRow.computeFingerprint(appends.getLength(index), appends.getCrc32c(index)));
    }

    @Override
    protected void onDurable() {
        if (duplicates == null) {
            reply();
            return;
        }
        Map<Integer, Duplicate> byIndex = duplicates.byIndex;
        duplicates.resolver.resolveDuplicates(byIndex.values(), getOutcome -> {
            byIndex.forEach((index, duplicate) -> results.setOutcome(index, getOutcome.apply(duplicate)));
            reply();
        });
    }

    @Override
    public void detachPayloads(ByteBufAllocator allocator) {
        appends.detachPayloads(allocator);
    }

    @Override
    protected void releasePayloads() {
        appends.close();
    }
}
