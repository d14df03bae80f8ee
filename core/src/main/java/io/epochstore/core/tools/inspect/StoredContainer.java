package io.epochstore.core.tools.inspect;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.read.query.SegmentQueries;
import io.epochstore.runtime.Environment;
import java.util.ArrayList;
import java.util.List;

/** Finds the segments of one container from the store alone, with every append acknowledged before it was opened. One task uses an instance; methods block. */
public final class StoredContainer {
    private static final int PAGE_SIZE = 16_384;

    private final ContainerInspector inspector;
    private final Environment environment;

    public StoredContainer(ContainerStore store, Environment environment) {
        this(store, environment, new BlockCache(ContainerInspector.BLOCK_CACHE_BYTES));
    }

    /** Recovers the container of {@code store} read-only. */
    public StoredContainer(ContainerStore store, Environment environment, BlockCache cache) {
        this(
                new ContainerInspector(
                        store.withObjects(new ToolObjectStore(store.objects(), store.buckets(), damage -> damage)),
                        environment,
                        cache),
                environment);
        inspector.verifyEndsByListing();
    }

    private StoredContainer(ContainerInspector inspector, Environment environment) {
        this.inspector = inspector;
        this.environment = environment;
    }

    /** Returns an instance for another task, without a further recovery. */
    public StoredContainer copy() {
        return new StoredContainer(new ContainerInspector(inspector, environment), environment);
    }

    /** Returns the names that start with {@code prefix}, in order. */
    public List<String> listNames(String prefix) {
        List<String> names = new ArrayList<>();
        List<SegmentInfo> page;
        do {
            String afterName = names.isEmpty() ? "" : names.getLast();
            page = inspector.runQuery(
                    version -> SegmentQueries.listPage(version.toSnapshot(), prefix, afterName, PAGE_SIZE));
            page.forEach(segment -> names.add(segment.name()));
        } while (page.size() == PAGE_SIZE);
        return names;
    }

    /**
     * Opens a segment for the task that uses this instance.
     *
     * @throws ContainerException if there is no such segment
     */
    public StoredSegment openSegment(String name) {
        SegmentInfo segment = inspector
                .runQuery(version -> StoredSegment.findByName(version, name))
                .orElseThrow(() ->
                        new ContainerException(ErrorCode.SEGMENT_NOT_FOUND, "segment '" + name + "' does not exist"));
        return new StoredSegment(inspector, environment.scheduler(), segment);
    }
}
