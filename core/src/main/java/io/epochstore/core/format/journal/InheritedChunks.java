package io.epochstore.core.format.journal;

import com.google.common.collect.Lists;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import java.util.List;
import java.util.Optional;

/**
 * The chunks with which an epoch begins. Journal slot 1 repeats them after its claim, as edits without an effect, so that a repair
 * can do without the epoch record.
 */
public final class InheritedChunks {
    private InheritedChunks() {}

    /** Returns the edits that describe {@code firstVersion} and leave it unchanged. */
    static List<JournalEdit> buildEdits(JournalState firstVersion) {
        List<TableChunkDescriptor> tables = firstVersion.tables();
        return List.of(
                new JournalEdit.ReplaceTables(Lists.transform(tables, TableChunkDescriptor::key), tables),
                new JournalEdit.RepeatInheritedLog(firstVersion.inheritedLog()));
    }

    /**
     * Returns the first version of {@code epoch} without its marks, if the edits of its first slot describe all of it. Format 3
     * repeats nothing, and formats 4 and 5 only the start of an inherited log.
     */
    public static Optional<JournalState> restoreFirstVersion(int containerId, long epoch, List<JournalEdit> firstSlot) {
        if (firstSlot.size() < 2
                || !(firstSlot.getFirst() instanceof JournalEdit.ConfirmClaim claim)
                || !(firstSlot.get(1) instanceof JournalEdit.ReplaceTables tables)
                || (firstSlot.size() > 2 && firstSlot.get(2) instanceof JournalEdit.AdvanceLog)) {
            return Optional.empty();
        }
        List<LogRange> inheritedLog =
                firstSlot.size() > 2 && firstSlot.get(2) instanceof JournalEdit.RepeatInheritedLog log
                        ? log.ranges()
                        : List.of();
        return Optional.of(new JournalState(
                containerId,
                epoch,
                0,
                tables.added(),
                inheritedLog,
                0,
                List.of(),
                List.of(),
                claim.placement(),
                0,
                /* reducedWriteSet= */ List.of()));
    }
}
