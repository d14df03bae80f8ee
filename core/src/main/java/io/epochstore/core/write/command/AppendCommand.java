package io.epochstore.core.write.command;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.metadata.WriterRow;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.state.segment.WriterState;
import io.epochstore.core.write.commit.Charges;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A batch of appends, each with its own outcome. */
public final class AppendCommand extends Command<List<Outcome<Long>>> {
    /** The outcome of a duplicate until {@link #onDurable} replaces it. */
    private static final Outcome<Long> UNRESOLVED =
            new Outcome.Failure<>(ErrorCode.OUTCOME_UNKNOWN, "the original offset was not looked up", 0);

    private final List<Append> appends;
    private final List<Outcome<Long>> outcomes;
    private final Map<Integer, Duplicate> duplicatesByIndex = new HashMap<>();
    private final Map<Integer, Outcome<Long>> invalidByIndex = new HashMap<>();
    private final List<RowCache.Entry<Long, SegmentState>> segments;
    private final List<RowCache.Entry<WriterKey, WriterState>> writers;
    private @Nullable Runnable payloadReleaser;
    private long payloadBytes;
    /** Null unless the batch has a duplicate. */
    private @Nullable DuplicateResolver duplicateResolver;

    public AppendCommand(List<Append> appends, Runnable payloadReleaser) {
        this.appends = new ArrayList<>(appends);
        this.outcomes = new ArrayList<>(appends.size());
        this.segments = new ArrayList<>(appends.size());
        this.writers = new ArrayList<>(appends.size());
        this.payloadReleaser = payloadReleaser;
    }

    /** Runs on the thread that received the payloads, while they are still in its processor's cache. */
    @Override
    protected long validate() {
        Rejections.checkAtMost("batch item count", appends.size(), Limits.MAX_BATCH_ITEMS);

        long validPayloadBytes = 0;
        var checksums = new PayloadChecksums();
        for (int index = 0; index < appends.size(); index++) {
            Append append = appends.get(index);
            payloadBytes += append.payloadLength();
            try {
                validateAppend(append, checksums);
                validPayloadBytes += append.payloadLength();
            } catch (ContainerException rejection) {
                invalidByIndex.put(index, toFailure(rejection));
            }
        }
        Rejections.checkAtMost("batch payload size", validPayloadBytes, Limits.MAX_BATCH_BYTES);
        return Charges.computeForAppends(appends.size(), payloadBytes);
    }

    /** Returns the total size of the payloads, once the command is admitted. */
    long getPayloadBytes() {
        return payloadBytes;
    }

    private static void validateAppend(Append append, PayloadChecksums checksums) {
        int length = append.payloadLength();
        Rejections.checkAtLeast("payload size", length, 1);
        Rejections.checkAtLeast("sequence", append.sequence(), 1);
        Rejections.checkAtLeast("acknowledgedSequence", append.acknowledgedSequence(), 0);
        Rejections.checkAtLeast("expectedOffset", append.expectedOffset(), Append.ANY_OFFSET);
        if (length > Limits.MAX_APPEND_BYTES) {
            throw new ContainerException(
                    ErrorCode.APPEND_TOO_LARGE,
                    "payload has " + length + " bytes; the limit is " + Limits.MAX_APPEND_BYTES);
        }
        int crc32c = checksums.computeCrc32c(append);
        if (crc32c != append.crc32c()) {
            throw new ContainerException(
                    ErrorCode.CHECKSUM_MISMATCH,
                    "payload has CRC32C %08x; the request states %08x".formatted(crc32c, append.crc32c()));
        }
    }

    @Override
    void pinRows(CachedRows rows, long serial) {
        // A command that one epoch did not apply is pinned again by the next.
        segments.clear();
        writers.clear();

        for (Append append : appends) {
            writers.add(rows.pinWriter(append.writer(), serial));
            segments.add(rows.pinSegment(append.writer().segmentId(), serial));
        }
    }

    @Override
    List<Outcome<Long>> apply(StateMachine machine, long serial) {
        for (int index = 0; index < appends.size(); index++) {
            Outcome<Long> invalid = invalidByIndex.isEmpty() ? null : invalidByIndex.get(index);
            outcomes.add(invalid == null ? applyAppend(machine, index) : invalid);
        }
        return outcomes;
    }

    private Outcome<Long> applyAppend(StateMachine machine, int index) {
        Append append = appends.get(index);
        try {
            long offset = machine.append(
                    append, segments.get(index).getValue(), writers.get(index).getValue(), getScope());
            if (offset == StateMachine.DUPLICATE) {
                duplicatesByIndex.put(
                        index,
                        new Duplicate(
                                append.writer(),
                                append.generation(),
                                append.sequence(),
                                WriterRow.computeFingerprint(append.payloadLength(), append.crc32c())));
                duplicateResolver = machine.getDuplicateResolver();
                return UNRESOLVED;
            }
            return new Outcome.Success<>(offset);
        } catch (ContainerException rejection) {
            return toFailure(rejection);
        }
    }

    @Override
    protected void onDurable() {
        if (duplicateResolver == null) {
            reply();
        } else {
            duplicateResolver.resolveDuplicates(duplicatesByIndex.values(), getOutcome -> {
                duplicatesByIndex.forEach((index, duplicate) -> outcomes.set(index, getOutcome.apply(duplicate)));
                reply();
            });
        }
    }

    @Override
    protected void releasePayloads() {
        Runnable releaser = payloadReleaser;
        payloadReleaser = null;
        // The command lives until its commit, and must not keep a heap request reachable meanwhile.
        appends.clear();
        if (releaser != null) {
            releaser.run();
        }
    }

    /** Checksums consecutive payloads of one buffer through a single view of it. */
    private static final class PayloadChecksums {
        private final CRC32C checksum = new CRC32C();
        private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
        private ByteBuffer view = buffer.nioBuffer();

        @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares the contents.
        int computeCrc32c(Append append) {
            if (append.buffer() != buffer) {
                buffer = append.buffer();
                view = buffer.nioBuffer(0, buffer.capacity());
            }
            checksum.reset();
            checksum.update(
                    view.limit(append.payloadIndex() + append.payloadLength()).position(append.payloadIndex()));
            return (int) checksum.getValue();
        }
    }
}
