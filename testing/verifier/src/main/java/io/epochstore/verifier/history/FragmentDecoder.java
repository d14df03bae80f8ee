package io.epochstore.verifier.history;

import static io.epochstore.verifier.history.Payload.INDEX_BITS;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Run-length encodes delivered words as fragments, without loss. Thread-safe. */
public final class FragmentDecoder {
    /** Matches no append, because payload ids are positive. */
    private static final Fragment DISCONTINUITY = new Fragment(-1, 0, 0);

    private final long startOffset;
    private final List<Fragment> fragments = new ArrayList<>();
    private long nextOffset;
    private long word;

    /** Creates a decoder for the bytes from {@code startOffset}, which is a word boundary. */
    public FragmentDecoder(long startOffset) {
        this.startOffset = startOffset;
        this.nextOffset = startOffset;
    }

    public synchronized void addBytes(long offset, ByteString bytes) {
        if (offset != nextOffset) {
            fragments.add(DISCONTINUITY);
        }
        for (byte value : bytes.toByteArray()) {
            word = (word << Byte.SIZE) | Byte.toUnsignedLong(value);
            if (++nextOffset % Payload.WORD_BYTES == 0) {
                long plain = Payload.decodeWord(word);
                addWord((int) (plain >> INDEX_BITS), ((int) plain & ((1 << INDEX_BITS) - 1)) * Payload.WORD_BYTES);
            }
        }
    }

    public synchronized long getNextOffset() {
        return nextOffset;
    }

    /** Returns the complete words so far. */
    public synchronized Result.Data toResult(boolean endOfSegment) {
        return new Result.Data(startOffset, List.copyOf(fragments), endOfSegment);
    }

    private void addWord(int payloadId, int payloadOffset) {
        Fragment last = fragments.isEmpty() ? null : fragments.getLast();
        if (last != null && last.payloadId() == payloadId && last.payloadOffset() + last.length() == payloadOffset) {
            fragments.set(
                    fragments.size() - 1,
                    new Fragment(payloadId, last.payloadOffset(), last.length() + Payload.WORD_BYTES));
        } else {
            fragments.add(new Fragment(payloadId, payloadOffset, Payload.WORD_BYTES));
        }
    }
}
