package io.epochstore.core.write.commit;

import com.google.common.base.Utf8;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import java.util.List;

/**
 * What requests and operations are charged to the append budget.
 *
 * <p>The budget is sized for payloads, which are in direct memory. Everything else is charged about seven times its heap
 * size, so that a budget full of tiny requests still fits in the smaller heap.
 */
public final class Charges {
    /** A request that has an RPC call of its own. This also covers its operation, whatever its segment name. */
    public static final int CALL_BYTES = 18 << 10;

    /** An operation in a log chunk, besides its payload or name. */
    private static final int OPERATION_BYTES = 768;

    /** The part of that charge that an append returns at its commit, after which only its encoded header remains. */
    private static final int UNCOMMITTED_APPEND_BYTES = 384;

    /** Likewise for an attribute operation that stays encoded. The rest covers its 30 bytes in the header. */
    private static final int UNCOMMITTED_ATTRIBUTE_BYTES = 544;

    /** For each byte of a name or an attribute value, which a log chunk's header holds both encoded and decoded. */
    private static final int NAME_MULTIPLIER = 16;

    /** A batch of appends, until its reply. */
    private static final int BATCH_BYTES = 4096;

    // An item of a batch and the rows that it pins, until its reply.
    private static final int APPEND_BYTES = 2048;
    private static final int OPENING_BYTES = 3072;

    /** A condition, deletion or put of an attribute with its cached row, until its reply. */
    private static final int ATTRIBUTE_ITEM_BYTES = 2048;

    private Charges() {}

    public static long computeForAppends(long appendCount, long payloadBytes) {
        return Math.max(payloadBytes + appendCount * OPERATION_BYTES, BATCH_BYTES + appendCount * APPEND_BYTES);
    }

    public static long computeForRuleChanges(List<SegmentRule> rules, int removalCount) {
        return CALL_BYTES
                + (long) (rules.size() + removalCount) * OPERATION_BYTES
                + rules.stream().mapToLong(Charges::computeForRuleText).sum();
    }

    private static int computeForRuleText(SegmentRule rule) {
        String reason = rule instanceof SegmentRule.Hold hold ? hold.reason() : "";
        return NAME_MULTIPLIER
                * Utf8.encodedLength(rule.key().holdName() + rule.key().name() + reason);
    }

    /** Returns the charge for the offsets and fingerprints of an imported writer. */
    public static int computeForRecentAppends(int appendCount) {
        return NAME_MULTIPLIER * Long.BYTES * appendCount;
    }

    public static long computeForOpenings(long writerCount) {
        return CALL_BYTES + writerCount * OPENING_BYTES;
    }

    public static long computeForAttributes(long itemCount, long valueBytes) {
        return itemCount * ATTRIBUTE_ITEM_BYTES + NAME_MULTIPLIER * valueBytes;
    }

    /** Returns what the commit of {@code header} frees. One append for each segment keeps its charge, for the extent row. */
    static long computeReleasedAtCommit(LogHeader header) {
        return (long) Math.max(0, header.getAppendCount() - header.segments().size()) * UNCOMMITTED_APPEND_BYTES
                + (long) header.getUnindexedAttributeCount() * UNCOMMITTED_ATTRIBUTE_BYTES;
    }

    /** Like {@link #computeForOperation}, for an append of {@code length} bytes. */
    static int computeForAppend(int length) {
        return OPERATION_BYTES + length;
    }

    /** Returns the part of its request's charge that passes to the log chunk of {@code operation}. */
    static int computeForOperation(LogOperation operation) {
        return OPERATION_BYTES
                + switch (operation) {
                    case LogOperation.CreateSegment create -> NAME_MULTIPLIER * Utf8.encodedLength(create.name());
                    case LogOperation.DeleteSegment delete -> NAME_MULTIPLIER * Utf8.encodedLength(delete.name());
                    case LogOperation.PutAttribute put ->
                        NAME_MULTIPLIER * put.attribute().value().getSizeBytes();
                    case LogOperation.ChangeRule change ->
                        change.rule().map(Charges::computeForRuleText).orElse(0);
                    case LogOperation.ImportWriter imported ->
                        computeForRecentAppends(
                                imported.progress().recentOffsets().length());
                    default -> 0;
                };
    }
}
