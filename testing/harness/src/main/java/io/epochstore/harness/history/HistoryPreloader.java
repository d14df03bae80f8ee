package io.epochstore.harness.history;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterators;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBulkLoader;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.protocol.Routing;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes the first epoch of each container: an epoch record, the tables of a {@link History}, and a journal record that
 * publishes them. To the first node, the result looks like the state of an owner that crashed after a checkpoint.
 */
public final class HistoryPreloader {
    private static final String OWNER_ID = "history-preloader";

    /** Each container in progress holds a few table chunks on the heap. */
    private static final int MAX_CONCURRENT_CONTAINERS = 16;

    private HistoryPreloader() {}

    /**
     * Preloads every container that has a segment, and blocks until that is done. No node may have run on the cluster.
     *
     * @param objects retries each request until its outcome is definite
     */
    public static void preload(History history, ObjectStore objects, Environment environment) {
        Map<Integer, List<HistorySegment>> segmentsByContainer = history.getSegments().stream()
                .collect(Collectors.groupingBy(segment -> Routing.getContainerOfSegment(segment.id())));
        Parallel.forEach(
                environment.scheduler(),
                "preload-history",
                MAX_CONCURRENT_CONTAINERS,
                List.copyOf(segmentsByContainer.entrySet()),
                entry -> {
                    ContainerStore store =
                            new ContainerStore(objects, history.getPlan().clusterId(), entry.getKey());
                    preloadContainer(store, entry.getValue(), environment);
                });
    }

    private static void preloadContainer(ContainerStore store, List<HistorySegment> segments, Environment environment) {
        checkState(
                !store.isSuperseded(History.EPOCH - 1),
                "cannot preload container %s: it has had an owner",
                store.containerId());
        JournalState journal = new Takeover(store, environment)
                .claim(OWNER_ID, TakeoverHint.NONE)
                .journal();
        checkState(
                journal.epoch() == History.EPOCH,
                "a node claimed container %s during the preload",
                store.containerId());

        TableStore tables = new TableStore(store, environment.scheduler(), new BlockCache(0), TableSettings.DEFAULT);
        AtomicLong nextTableOffset = new AtomicLong();
        List<TableChunkDescriptor> chunks = MetadataBulkLoader.loadTables(
                tables,
                segments.stream().map(HistoryPreloader::createSegmentRow).toList(),
                Iterators.concat(Iterators.transform(segments.iterator(), HistoryPreloader::createExtentRows)),
                segments.getLast().id() / Format.MAX_CONTAINERS + 1,
                () -> new TableKey(store.containerId(), History.EPOCH, nextTableOffset.getAndIncrement()));

        // The intents follow the uploads, whose number was unknown. The audit collects those of an interrupted preload.
        List<JournalEdit> edits = new ArrayList<>();
        chunks.forEach(chunk -> edits.add(new JournalEdit.AddIntent(chunk.key())));
        edits.add(new JournalEdit.ReplaceTables(List.of(), chunks));
        environment.scheduler().await(new JournalWriter(store, environment, journal).submit(edits));
    }

    private static SegmentRow createSegmentRow(HistorySegment segment) {
        long lastCommitTimeMillis = segment.length() == 0 ? 0 : segment.getCommitTimeMillis(segment.length() - 1);
        return new SegmentRow(
                segment.id(),
                segment.name(),
                /* creationToken= */ 0,
                SegmentRow.State.OPEN,
                /* startOffset= */ 0,
                segment.length(),
                RetentionPolicy.KEEP_ALL,
                lastCommitTimeMillis);
    }

    private static Iterator<ExtentRow> createExtentRows(HistorySegment segment) {
        return IntStream.range(0, (int) segment.chunkCount())
                .mapToObj(index -> createExtentRow(new HistoryChunk(segment, index)))
                .iterator();
    }

    private static ExtentRow createExtentRow(HistoryChunk chunk) {
        TimeIndex timeIndex = TimeIndex.of(chunk.getStartOffset() + History.CHUNK_BYTES, chunk.getCommitTimeMillis());
        return new ExtentRow(
                chunk.segment().id(),
                chunk.getStartOffset(),
                History.CHUNK_BYTES,
                chunk.getKey(),
                /* position= */ 0,
                timeIndex);
    }
}
