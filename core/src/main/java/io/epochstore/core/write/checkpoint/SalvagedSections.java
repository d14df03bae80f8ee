package io.epochstore.core.write.checkpoint;

import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.SegmentOperations;
import java.util.ArrayList;
import java.util.List;

/**
 * The payloads of a damaged log chunk, divided into runs of consecutive appends by their checksums.
 *
 * @param intact the runs that match their checksums, in the order of the header
 */
record SalvagedSections(List<SegmentOperations> intact, List<SegmentOperations> damaged) {
    /** Divides {@code chunk}, whose header is verified and whose bytes may be wrong or incomplete. */
    static SalvagedSections classifyAppends(LogChunk chunk) {
        var result = new SalvagedSections(new ArrayList<>(), new ArrayList<>());
        for (SegmentOperations section : chunk.header().segments()) {
            for (LogOperation operation : section.decodeOperations()) {
                if (operation instanceof LogOperation.AppendData append) {
                    int position = section.getPosition(append.offset());
                    boolean matches = position + append.length()
                                    <= chunk.bytes().readableBytes()
                            && Checksums.computeCrc32c(chunk.bytes(), position, append.length()) == append.crc32c();
                    addAppend(matches ? result.intact : result.damaged, section, append);
                }
            }
        }
        return result;
    }

    private static void addAppend(
            List<SegmentOperations> runs, SegmentOperations section, LogOperation.AppendData append) {
        boolean continuesRun = !runs.isEmpty()
                && runs.getLast().segmentId() == section.segmentId()
                && runs.getLast().getEndOffset() == append.offset();
        long startOffset = continuesRun ? runs.removeLast().startOffset() : append.offset();
        runs.add(new SegmentOperations(
                section.header(),
                section.index(),
                section.segmentId(),
                startOffset,
                section.getPosition(startOffset),
                (int) (append.getEndOffset() - startOffset)));
    }
}
