package io.epochstore.core.simulation;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A store client that breaks one part of the {@link ObjectStore} contract, to show that the invariants notice. */
final class DefectiveStore extends ForwardingObjectStore {
    enum Defect {
        /** Reports a log chunk as created, but stores nothing. */
        LOSES_LOG_CHUNKS,
        /** Reports every create of a log slot or a later journal slot than the first as successful, and fences as absent, so an owner does not notice a seal. */
        HIDES_SEALS,
        /** Reports epoch records and first journal slots as absent to existence probes, so a zombie confirms its ownership. */
        HIDES_LATER_EPOCHS,
        /** Reports keys as deleted, but keeps them. */
        IGNORES_DELETES,
        /** Reports a segment chunk as created, but stores nothing. */
        LOSES_SEGMENT_CHUNKS,
        /** Scans the container's prefix many times before it creates an epoch record. */
        DELAYS_TAKEOVERS,
        /** Keeps a reference to each buffer that it returns. */
        RETAINS_BUFFERS
    }

    private static final int MAX_SEAL_BYTES = 64;

    private final Defect defect;

    DefectiveStore(ObjectStore delegate, Defect defect) {
        super(delegate);
        this.defect = defect;
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        boolean logSlot = key.contains("/log/");
        if ((defect == Defect.LOSES_LOG_CHUNKS && logSlot && content.readableBytes() > MAX_SEAL_BYTES)
                || (defect == Defect.LOSES_SEGMENT_CHUNKS && key.contains("/segment/"))) {
            return CreateResult.CREATED;
        }
        if (defect == Defect.DELAYS_TAKEOVERS && key.contains("/epoch/")) {
            IntStream.range(0, 150).forEach(_ -> delegate.list(ChunkKey.formatContainerPrefix(0), null));
        }
        CreateResult result = delegate.create(key, content);
        boolean sealableSlot = logSlot || (key.contains("/journal/") && !isFirstJournalSlot(key));
        return defect == Defect.HIDES_SEALS && sealableSlot ? CreateResult.CREATED : result;
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        boolean hidden = defect == Defect.HIDES_LATER_EPOCHS
                ? key.contains("/epoch/") || isFirstJournalSlot(key)
                : defect == Defect.HIDES_SEALS && key.contains("/fence/");
        if (hidden && range instanceof ByteRange.Bounded) {
            return delegate.read(key + ".absent", range);
        }
        Optional<ObjectContent> content = delegate.read(key, range);
        if (defect == Defect.RETAINS_BUFFERS) {
            content.ifPresent(found -> found.bytes().retain());
        }
        return content;
    }

    private static boolean isFirstJournalSlot(String key) {
        return ChunkKey.parse(key).orElse(null) instanceof JournalKey slot && slot.offset() == JournalState.FIRST_SLOT;
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        return defect == Defect.IGNORES_DELETES ? new DeleteResult(keys, List.of()) : delegate.delete(keys);
    }
}
