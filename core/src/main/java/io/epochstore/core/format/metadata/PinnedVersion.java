package io.epochstore.core.format.metadata;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import java.util.Comparator;
import java.util.List;

/**
 * The checkpointed state of a container: the tables of one journal version, without its live log. Versions of one history are
 * ordered by {@code epoch} and {@code journalOffset}.
 */
public record PinnedVersion(long epoch, long journalOffset, List<TableChunkDescriptor> tables)
        implements Comparable<PinnedVersion> {
    private static final Comparator<PinnedVersion> ORDER =
            Comparator.comparingLong(PinnedVersion::epoch).thenComparingLong(PinnedVersion::journalOffset);

    public PinnedVersion {
        tables = List.copyOf(tables);
    }

    public static PinnedVersion of(JournalState journal) {
        return new PinnedVersion(journal.epoch(), journal.offset(), journal.tables());
    }

    /** Returns whether a reader of this version, whose tables are {@code rows}, may need {@code key}. Blocks. */
    public boolean isReferenced(ChunkKey key, MetadataView rows) {
        return key.epoch() <= epoch
                && switch (key) {
                    case TableKey table ->
                        tables.stream().anyMatch(live -> live.key().equals(table));
                    case PackKey pack -> rows.isReferenced(pack);
                    case SegmentChunkKey chunk -> rows.isReferenced(chunk);
                    case LogKey slot -> rows.isReferenced(slot);
                    default -> false;
                };
    }

    @Override
    public int compareTo(PinnedVersion other) {
        return ORDER.compare(this, other);
    }

    public void writeTo(BinaryWriter writer) {
        writer.writeVarLong(epoch).writeVarLong(journalOffset).writeList(tables, TableChunkDescriptor::writeTo);
    }

    public static PinnedVersion readFrom(BinaryReader reader, int containerId) {
        return new PinnedVersion(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readList(table -> TableChunkDescriptor.readFrom(table, containerId)));
    }
}
