package io.epochstore.core.format.journal;

import com.google.common.collect.Lists;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The chunks with which an epoch begins. Journal slot 1 repeats them after its claim, as edits without an effect. If the
 * epoch record is lost, a repair can therefore tell a lost chunk from a collected one.
 *
 * @param logStart the first slot of the inherited log, unless that is empty
 */
public record InheritedChunks(List<TableChunkDescriptor> tables, Optional<JournalEdit.AdvanceLog> logStart) {
    /** Returns the edits that describe {@code firstVersion} and leave it unchanged. */
    static List<JournalEdit> buildEdits(JournalState firstVersion) {
        List<TableChunkDescriptor> tables = firstVersion.tables();
        return Stream.<JournalEdit>concat(
                        Stream.of(new JournalEdit.ReplaceTables(
                                Lists.transform(tables, TableChunkDescriptor::key), tables)),
                        firstVersion.inheritedLog().stream()
                                .limit(1)
                                .map(range -> new JournalEdit.AdvanceLog(range.epoch(), range.startOffset(), 0)))
                .toList();
    }

    /** Returns what {@code firstSlot} repeats, or empty if it was written in format 3 or earlier. */
    public static Optional<InheritedChunks> findIn(JournalRecord.Delta firstSlot) {
        List<JournalEdit> edits = firstSlot.edits();
        if (firstSlot.findClaim().isEmpty()
                || edits.size() < 2
                || !(edits.get(1) instanceof JournalEdit.ReplaceTables tables)) {
            return Optional.empty();
        }
        return Optional.of(new InheritedChunks(
                tables.added(),
                edits.size() > 2 && edits.get(2) instanceof JournalEdit.AdvanceLog start
                        ? Optional.of(start)
                        : Optional.empty()));
    }

    /** Returns a lower bound on the end of the log of {@code epoch}. */
    public long getMinLogEnd(long epoch) {
        return logStart.filter(start -> start.epoch() == epoch)
                .map(start -> start.offset() + 1)
                .orElse(0L);
    }

    /** Returns the parts of {@code ranges} from {@code logStart} on. */
    public List<LogRange> selectLiveLog(List<LogRange> ranges) {
        return logStart.stream()
                .flatMap(start -> ranges.stream()
                        .filter(range -> range.epoch() > start.epoch()
                                || (range.epoch() == start.epoch() && range.endOffset() > start.offset()))
                        .map(range -> range.epoch() == start.epoch()
                                ? range.withOffsets(Math.max(start.offset(), range.startOffset()), range.endOffset())
                                : range))
                .toList();
    }
}
