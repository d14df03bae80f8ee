package io.epochstore.core.write.command;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendMetadata;
import io.epochstore.core.api.AppendResults;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.VerificationBudget;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.metadata.WriterRow;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.write.command.Duplicate.AppendId;
import io.epochstore.core.write.command.Duplicate.Comparison;
import io.epochstore.core.write.commit.Charges;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.zip.CRC32C;

/** A batch of appends, each with its own outcome. */
public final class AppendCommand extends Command<AppendResults> {
    private final AppendColumns appends;
    private final AppendResults results;

    /** False once the rows have shown that no append repeats one of an earlier command. */
    private boolean mayHaveDuplicates;

    /** The outcomes of the duplicates whose originals belong to earlier commands. */
    private Map<Duplicate, Comparison> comparisons = Map.of();

    private final List<MatchedResend> matchedResends = new ArrayList<>();

    /** The new appends that got {@link StateMachine#AWAITS_VERIFICATION}, by index. */
    private final Map<Integer, AppendId> deferredAppends = new HashMap<>();

    private record StoredAppend(int index, int payloadPosition) {}

    /** Takes ownership of {@code appends}. */
    public AppendCommand(AppendColumns appends) {
        this.appends = appends;
        this.results = new AppendResults(appends.getCount());
    }

    /** Returns the successful duplicates whose bytes the caller must compare. Call it once the future has completed. */
    public List<MatchedResend> getMatchedResends() {
        return matchedResends;
    }

    public VerificationBudget getVerificationBudget() {
        return appends.getVerificationBudget();
    }

    /** Makes the retryable refusals of the new appends of the writers of {@code mismatches} permanent. */
    public void refuseDeferredAppends(Collection<MatchedResend> mismatches) {
        Map<WriterKey, Long> mismatchedSequences = new HashMap<>();
        mismatches.forEach(resend -> mismatchedSequences.merge(resend.writer(), resend.sequence(), Math::max));
        deferredAppends.forEach((index, id) -> {
            Long sequence = mismatchedSequences.get(id.writer());
            if (sequence != null) {
                results.setOutcome(
                        index, toFailure(AppendRejections.newUnmatchedResend(id.writer(), id.sequence(), sequence)));
            }
        });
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

    /** Notes that earlier commands are still queued, whose appends the rows do not show yet. */
    void markQueued() {
        mayHaveDuplicates = true;
    }

    /** Returns the duplicates of applied appends that have no outcome yet. The command's rows must have loaded. */
    List<Duplicate> listUncomparedDuplicates(WriterRows writers) {
        if (!mayHaveDuplicates) {
            return List.of();
        }
        List<Duplicate> duplicates = new ArrayList<>();
        for (int index = 0; index < appends.getCount(); index++) {
            if (results.getFailure(index) == null && writers.isDuplicate(appends, index)) {
                duplicates.add(toDuplicate(index));
            }
        }
        duplicates.removeIf(comparisons::containsKey);
        return duplicates;
    }

    void addComparisons(List<Duplicate> duplicates, Function<Duplicate, Comparison> getOutcome) {
        Map<Duplicate, Comparison> outcomes = new HashMap<>(comparisons);
        duplicates.forEach(duplicate -> outcomes.put(duplicate, getOutcome.apply(duplicate)));
        comparisons = outcomes;
    }

    @Override
    AppendResults apply(StateMachine machine, long serial) {
        // Null until an append repeats an earlier one of this command.
        Map<AppendId, StoredAppend> storedAppends = null;
        int payloadPosition = 0;
        for (int index = 0; index < appends.getCount(); index++) {
            if (results.getFailure(index) == null && !tryApplyAppend(machine, index, payloadPosition, serial)) {
                Duplicate duplicate = toDuplicate(index);
                Comparison comparison = comparisons.get(duplicate);
                if (comparison == null) {
                    storedAppends = storedAppends == null ? indexStoredAppends(index) : storedAppends;
                    StoredAppend original = requireNonNull(storedAppends.get(duplicate.id()));
                    applyComparison(machine, index, compareWithAppend(index, payloadPosition, original));
                } else if (comparison.outcome() instanceof Outcome.Success<Long>) {
                    // A matching fingerprint does not clear a mismatch, which the same fingerprint may have caused.
                    results.setOutcome(index, comparison.outcome());
                    boolean followsMismatch = machine.startVerification(duplicate.id());
                    if (followsMismatch || !comparison.isFinal()) {
                        matchedResends.add(toMatchedResend(index, payloadPosition, followsMismatch));
                    }
                } else {
                    applyComparison(machine, index, comparison.outcome());
                }
            }
            if (storedAppends != null) {
                indexIfStored(index, payloadPosition, storedAppends);
            }
            payloadPosition += appends.getLength(index);
        }
        comparisons = Map.of();
        return results;
    }

    /** Returns false if the append is a duplicate. */
    private boolean tryApplyAppend(StateMachine machine, int index, int payloadPosition, long serial) {
        try {
            long offset = machine.append(appends, index, payloadPosition, getScope(), serial);
            if (offset == StateMachine.DUPLICATE) {
                return false;
            }
            if (offset == StateMachine.AWAITS_VERIFICATION) {
                AppendId id = getAppendId(index);
                deferredAppends.put(index, id);
                throw AppendRejections.newUnverifiedResend(id.writer(), id.sequence());
            }
            results.setOffset(index, offset);
        } catch (ContainerException rejection) {
            results.setOutcome(index, toFailure(rejection));
        }
        return true;
    }

    private void applyComparison(StateMachine machine, int index, Outcome<Long> outcome) {
        results.setOutcome(index, outcome);
        if (!(outcome instanceof Outcome.Failure<Long> failure)) {
            machine.applyComparison(appends.getWriterKey(index), appends.getSequence(index), /* isMatch= */ true);
        } else if (failure.code() != ErrorCode.SEQUENCE_TOO_OLD) {
            machine.applyComparison(appends.getWriterKey(index), appends.getSequence(index), /* isMatch= */ false);
        }
    }

    private Map<AppendId, StoredAppend> indexStoredAppends(int endIndex) {
        Map<AppendId, StoredAppend> indexes = new HashMap<>();
        int payloadPosition = 0;
        for (int index = 0; index < endIndex; index++) {
            indexIfStored(index, payloadPosition, indexes);
            payloadPosition += appends.getLength(index);
        }
        return indexes;
    }

    private void indexIfStored(int index, int payloadPosition, Map<AppendId, StoredAppend> indexes) {
        if (results.getFailure(index) == null) {
            indexes.putIfAbsent(getAppendId(index), new StoredAppend(index, payloadPosition));
        }
    }

    private Outcome<Long> compareWithAppend(int index, int payloadPosition, StoredAppend original) {
        long offset = results.getOffset(original.index());
        boolean isMatch = appends.viewPayload(payloadPosition, appends.getLength(index))
                .equals(appends.viewPayload(original.payloadPosition(), appends.getLength(original.index())));
        return isMatch
                ? new Outcome.Success<>(offset)
                : toFailure(AppendRejections.newResendMismatch(
                        appends.getWriterKey(index), appends.getSequence(index), offset));
    }

    private AppendId getAppendId(int index) {
        return new AppendId(appends.getWriterKey(index), appends.getSequence(index));
    }

    private long computeFingerprint(int index) {
        return WriterRow.computeFingerprint(appends.getLength(index), appends.getCrc32c(index));
    }

    private MatchedResend toMatchedResend(int index, int payloadPosition, boolean followsMismatch) {
        ByteBuffer payload = appends.viewPayload(payloadPosition, appends.getLength(index));
        return new MatchedResend(
                index,
                appends.getWriterKey(index),
                appends.getGeneration(index),
                appends.getSequence(index),
                results.getOffset(index),
                appends.getLength(index),
                MatchedResend.createHasher().putBytes(payload).hash().asLong(),
                followsMismatch);
    }

    private Duplicate toDuplicate(int index) {
        return new Duplicate(getAppendId(index), appends.getGeneration(index), computeFingerprint(index));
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
