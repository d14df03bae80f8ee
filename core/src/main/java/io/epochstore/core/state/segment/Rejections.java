package io.epochstore.core.state.segment;

import com.google.common.base.Utf8;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.format.metadata.ImportState;
import io.epochstore.core.format.metadata.RuleSet;
import io.epochstore.core.format.metadata.Suspension;
import org.jspecify.annotations.Nullable;

/** The argument and state checks that mutations and queries share. Each throws {@link ContainerException}. */
public final class Rejections {
    private Rejections() {}

    public static ContainerException newInvalidArgument(String message) {
        return new ContainerException(ErrorCode.INVALID_ARGUMENT, message);
    }

    public static void checkName(String name) {
        if (name.isEmpty()) {
            throw newInvalidArgument("name is empty");
        }
        checkNamePart("name", name);
    }

    /** Checks a name, a name prefix or a page bound. The messages omit the text, which may not be printable. */
    public static void checkNamePart(String parameter, String text) {
        if (text.codePoints()
                .anyMatch(codePoint ->
                        Character.isISOControl(codePoint) || Character.getType(codePoint) == Character.SURROGATE)) {
            throw newInvalidArgument(parameter + " contains a control character or an unpaired surrogate");
        }
        int sizeBytes = Utf8.encodedLength(text);
        if (sizeBytes > Limits.MAX_NAME_BYTES) {
            throw newInvalidArgument(
                    parameter + " has " + sizeBytes + " UTF-8 bytes; the limit is " + Limits.MAX_NAME_BYTES);
        }
    }

    public static void checkAtLeast(String parameter, long value, long minimum) {
        if (value < minimum) {
            throw newInvalidArgument(parameter + " is " + value + "; the minimum is " + minimum);
        }
    }

    public static void checkAtMost(String parameter, long value, long maximum) {
        if (value > maximum) {
            throw newInvalidArgument(parameter + " is " + value + "; the maximum is " + maximum);
        }
    }

    public static SegmentState requireSegment(long segmentId, @Nullable SegmentState segment) {
        if (segment == null || segment.isDeleted()) {
            throw new ContainerException(ErrorCode.SEGMENT_NOT_FOUND, "segment " + segmentId + " does not exist");
        }
        return segment;
    }

    public static void checkAccess(String nameOrPrefix, NameScope scope) {
        if (!scope.contains(nameOrPrefix)) {
            throw newAccessDenied(
                    nameOrPrefix.isEmpty() ? "all names; give a granted prefix (--prefix)" : "'" + nameOrPrefix + "'");
        }
    }

    static ContainerException newAccessDenied(String subject) {
        return new ContainerException(
                ErrorCode.ACCESS_DENIED, "no grant of the caller permits this request on " + subject);
    }

    public static ContainerException newVersionMismatch(String subject, long expectedVersion, long currentVersion) {
        return new ContainerException(
                ErrorCode.VERSION_MISMATCH,
                subject + " has version " + currentVersion + "; the request states " + expectedVersion,
                currentVersion);
    }

    public static void checkNotHeld(String segmentName, RuleSet rules) {
        rules.findHold(segmentName).ifPresent(hold -> {
            throw new ContainerException(
                    ErrorCode.SEGMENT_HELD,
                    "segment '%s' is under the hold '%s'"
                            .formatted(segmentName, hold.key().holdName()));
        });
    }

    public static void checkNotSuspended(SegmentState segment) {
        if (segment.isSuspended()) {
            throw newSuspended(segment, "accepts no mutation");
        }
    }

    /** Throws if an exclusive import refuses the changes of other callers. */
    public static void checkNotImporting(SegmentState segment) {
        if (segment.getImportState() == ImportState.EXCLUSIVE) {
            throw new ContainerException(
                    ErrorCode.SEGMENT_SUSPENDED,
                    "segment '%s' is an unfinished copy; wait for its restore or recovery, repeat that command, or delete the segment"
                            .formatted(segment.getName()),
                    segment.getLength());
        }
    }

    /** Like {@link #checkNotImporting}, for a request that states {@code creationToken}. */
    public static void checkImportToken(SegmentState segment, long creationToken) {
        if (creationToken != segment.getCreationToken()) {
            checkNotImporting(segment);
        }
    }

    /** Returns whether {@code segment} is a Kafka partition whose batches and attributes a caller with {@code scope} must not change. */
    public static boolean isProtectedPartition(SegmentState segment, NameScope scope) {
        return !scope.writesPartitions()
                && segment.getImportState() == ImportState.NONE
                && KafkaSegments.isPartition(segment.getName());
    }

    public static void checkNotProtectedPartition(SegmentState segment, NameScope scope) {
        if (isProtectedPartition(segment, scope)) {
            throw newInvalidArgument(
                    "segment '%s' is a partition of a Kafka topic, which a native append, seal or attribute update would damage; use a Kafka client"
                            .formatted(segment.getName()));
        }
    }

    /** Throws if an answer for {@code offset} would state where the segment ends, and a repair could not prove that. */
    public static void checkEndIsProved(SegmentState segment, long offset) {
        if (segment.getSuspension() == Suspension.APPENDS && offset >= segment.getLength()) {
            throw newSuspended(segment, "may have lost appends from offset " + segment.getLength() + " on");
        }
    }

    private static ContainerException newSuspended(SegmentState segment, String effect) {
        return new ContainerException(
                ErrorCode.SEGMENT_SUSPENDED,
                "the segment is suspended after a repair, and %s; an operator must run 'epochstore repair resolve'"
                        .formatted(effect),
                segment.getLength());
    }

    public static void checkWithinLength(SegmentState segment, long offset) {
        if (offset > segment.getLength()) {
            checkEndIsProved(segment, offset);
            throw new ContainerException(
                    ErrorCode.OFFSET_OUT_OF_RANGE,
                    "offset " + offset + " is above the length " + segment.getLength() + " of segment "
                            + segment.getId(),
                    segment.getLength());
        }
    }

    public static void checkReadable(SegmentState segment, long offset) {
        checkAtLeast("offset", offset, 0);
        checkWithinLength(segment, offset);
        if (offset < segment.getStartOffset()) {
            throw new ContainerException(
                    ErrorCode.OFFSET_TRUNCATED,
                    "offset " + offset + " is below the start offset " + segment.getStartOffset() + " of segment "
                            + segment.getId(),
                    segment.getStartOffset());
        }
    }

    public static void checkAttributeRange(AttributeRange range) {
        checkAtLeast("attribute namespace", range.namespace(), 0);
        checkAtLeast("lastIndex", range.lastIndex(), range.firstIndex());
    }

    public static void checkAttributeUpdate(AttributeUpdate update, boolean hasAppend) {
        checkAtMost("attribute update item count", update.getItemCount(), Limits.MAX_ATTRIBUTE_UPDATE_ITEMS);
        checkAtMost("attribute update size", update.sumValueBytes(), Limits.MAX_ATTRIBUTE_UPDATE_BYTES);
        update.conditions()
                .forEach(condition -> checkAttributeRange(condition.key().toRange()));
        update.deletions().forEach(Rejections::checkAttributeRange);
        for (AttributeUpdate.Put put : update.puts()) {
            checkAttributeRange(put.key().toRange());
            checkAtMost("attribute value size", put.value().getSizeBytes(), Limits.MAX_ATTRIBUTE_VALUE_BYTES);
            if (put.expiresWithAppend() && !hasAppend) {
                throw newInvalidArgument(put.key() + " expires with its append, but the update has no append");
            }
        }
    }
}
