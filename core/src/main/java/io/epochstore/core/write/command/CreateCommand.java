package io.epochstore.core.write.command;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.ImportState;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.write.commit.Charges;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Creates a segment. */
public final class CreateCommand extends Command<CreateCommand.Result> {
    /** Leaves room for the length to grow without an overflow. */
    private static final long MAX_START_OFFSET = 1L << 62;

    private final String name;
    /** Null for the default of the name's prefix. */
    private final @Nullable RetentionPolicy requestedRetention;

    private final long creationToken;
    private final long startOffset;
    private final ImportState importState;
    private final OptionalLong expectedVersion;

    /** If {@code existed}, an earlier attempt created the segment, and only the id and name of {@code segment} are read from its row. */
    public record Result(SegmentInfo segment, boolean existed) {}

    public CreateCommand(
            String name,
            @Nullable RetentionPolicy requestedRetention,
            long creationToken,
            long startOffset,
            ImportState importState,
            OptionalLong expectedVersion) {
        this.name = name;
        this.requestedRetention = requestedRetention;
        this.creationToken = creationToken;
        this.startOffset = startOffset;
        this.importState = importState;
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
    Result apply(StateMachine machine, long serial) {
        RetentionPolicy retention =
                requestedRetention == null ? machine.getRules().getDefaultRetention(name) : requestedRetention;
        OptionalLong existingId = machine.findCreatedSegment(name, creationToken);
        if (existingId.isPresent()) {
            var create =
                    new LogOperation.CreateSegment(existingId.getAsLong(), name, retention, creationToken, startOffset);
            return new Result(new SegmentState(create).toInfo(), /* existed= */ true);
        }
        SegmentState segment =
                machine.createSegment(name, retention, creationToken, startOffset, expectedVersion, serial);
        if (importState != ImportState.NONE) {
            machine.changeSegment(
                    segment,
                    new LogOperation.OpenImport(segment.getId(), importState == ImportState.EXCLUSIVE),
                    serial);
        }
        return new Result(segment.toInfo(), /* existed= */ false);
    }
}
