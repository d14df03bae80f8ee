package io.epochstore.core.write.command;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.write.commit.Charges;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Creates a segment. */
public final class CreateCommand extends Command<SegmentInfo> {
    /** Leaves room for the length to grow without an overflow. */
    private static final long MAX_START_OFFSET = 1L << 62;

    private final String name;
    /** Null for the default of the name's prefix. */
    private final @Nullable RetentionPolicy requestedRetention;

    private final long creationToken;
    private final long startOffset;
    private final OptionalLong expectedVersion;

    public CreateCommand(
            String name,
            @Nullable RetentionPolicy requestedRetention,
            long creationToken,
            long startOffset,
            OptionalLong expectedVersion) {
        this.name = name;
        this.requestedRetention = requestedRetention;
        this.creationToken = creationToken;
        this.startOffset = startOffset;
        this.expectedVersion = expectedVersion;
    }

    @Override
    protected long validate() {
        Rejections.checkName(name);
        Rejections.checkAtLeast("startOffset", startOffset, 0);
        Rejections.checkAtMost("startOffset", startOffset, MAX_START_OFFSET);
        Rejections.checkAccess(name, getScope());
        return Charges.CALL_BYTES;
    }

    @Override
    void replaceSegmentIds(LongUnaryOperator replace) {}

    @Override
    void pinRows(CachedRows rows, long serial) {
        rows.names.pin(name, serial);
        if (requestedRetention == null) {
            rows.rules.pinRules(serial);
        }
    }

    @Override
    SegmentInfo apply(StateMachine machine, long serial) {
        RetentionPolicy retention =
                requestedRetention == null ? machine.getRules().getDefaultRetention(name) : requestedRetention;
        return new SegmentInfo(
                machine.createSegment(name, retention, creationToken, startOffset, expectedVersion, serial),
                name,
                startOffset,
                startOffset,
                false,
                retention,
                SegmentRow.FIRST_RETENTION_VERSION);
    }
}
