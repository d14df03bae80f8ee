package io.epochstore.core.write.command;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The cached segment names, each under the first 192 bits of its SHA-256 digest. */
final class NameRows extends RowTable<String, NameRows.Binding> {
    private static final int SEGMENT_ID = 0;
    private static final int CREATION_TOKEN = 1;

    record Binding(long segmentId, long creationToken) {}

    NameRows(int maxRowCount, long hashSeed) {
        super(/* keyWords= */ 3, /* valueWords= */ 2, maxRowCount, hashSeed);
    }

    /** Returns the segment that has the pinned {@code name}. */
    Optional<Binding> findBinding(String name) {
        int row = findOrInsertRow(name);
        return exists(row)
                ? Optional.of(new Binding(getValue(row, SEGMENT_ID), getValue(row, CREATION_TOKEN)))
                : Optional.empty();
    }

    @Override
    Key encodeKey(String name) {
        var digest = ByteBuffer.wrap(Hashing.sha256().hashUnencodedChars(name).asBytes());
        return new Key(digest.getLong(), digest.getLong(), digest.getLong());
    }

    @Override
    @Nullable
    Object encodeValue(int row, Binding binding) {
        setValue(row, SEGMENT_ID, binding.segmentId());
        setValue(row, CREATION_TOKEN, binding.creationToken());
        return null;
    }
}
