package io.epochstore.core.write.command;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.metadata.AttributeTables;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.AttributeRows;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.EventTimeIndex;
import io.epochstore.core.state.segment.EventTimeState;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.state.segment.Snapshot;
import io.epochstore.core.state.segment.WriterState;
import io.epochstore.runtime.Parallel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** The cached rows that one task loads. Only the actions that it returns, and {@link #installFailure}, change them. */
record RowLoad(
        RowTable.Load<Long, SegmentState> segments,
        RowTable.Load<String, NameRows.Binding> names,
        RowTable.Load<WriterKey, WriterState> writers,
        RowTable.Load<AttributeTables.Key, Attribute> attributes,
        RowTable.Load<Long, EventTimeState> eventTimes) {
    private static final int MAX_CONCURRENT_ROW_READS = 256;

    /**
     * Reads the rows, and returns the action that installs them on the epoch's executor. Blocks. An unreadable table block
     * fails only the commands that need one of its rows.
     */
    Runnable readRows(EpochContext context, CommittedState state) {
        List<Supplier<Runnable>> reads = new ArrayList<>();
        addRead(reads, context, state, segments, Snapshot::loadSegments);
        addRead(reads, context, state, writers, Snapshot::loadWriters);
        addRead(reads, context, state, attributes, AttributeRows::loadFingerprints);
        addRead(reads, context, state, eventTimes, RowLoad::loadEventTimes);
        addRead(reads, context, state, names, RowLoad::loadNames);
        // Each kind of row has its own table blocks, whose GETs would otherwise be serial.
        List<Runnable> actions =
                Parallel.map(context.getScheduler(), "load-table-rows", Integer.MAX_VALUE, reads, Supplier::get);
        return () -> actions.forEach(Runnable::run);
    }

    private static <K, V> void addRead(
            List<Supplier<Runnable>> reads,
            EpochContext context,
            CommittedState state,
            RowTable.Load<K, V> load,
            BiFunction<Snapshot, List<K>, Map<K, V>> query) {
        if (!load.keys().isEmpty()) {
            reads.add(() -> readRows(context, state, load, query));
        }
    }

    private static <K, V> Runnable readRows(
            EpochContext context,
            CommittedState state,
            RowTable.Load<K, V> load,
            BiFunction<Snapshot, List<K>, Map<K, V>> query) {
        try {
            Map<K, V> rows = state.read(snapshot -> query.apply(snapshot, load.keys()));
            return () -> load.install(rows);
        } catch (CorruptObjectException failure) {
            if (load.keys().size() <= 1) {
                return () -> load.installFailure(context.damage().toMutationError(failure));
            }
            List<Runnable> actions = Parallel.map(
                    context.getScheduler(),
                    "load-row",
                    MAX_CONCURRENT_ROW_READS,
                    load.splitByRow(),
                    row -> readRows(context, state, row, query));
            return () -> actions.forEach(Runnable::run);
        }
    }

    void installFailure(ContainerException failure) {
        segments.installFailure(failure);
        names.installFailure(failure);
        writers.installFailure(failure);
        attributes.installFailure(failure);
        eventTimes.installFailure(failure);
    }

    private static Map<Long, EventTimeState> loadEventTimes(Snapshot snapshot, List<Long> segmentIds) {
        Map<Long, EventTimeState> states = new HashMap<>();
        AttributeRows.loadFingerprints(
                        snapshot,
                        Lists.transform(
                                segmentIds, segmentId -> new AttributeTables.Key(segmentId, EventTimeIndex.STATE_KEY)))
                .forEach((key, state) -> states.put(key.segmentId(), EventTimeState.decode(state)));
        return states;
    }

    private static Map<String, NameRows.Binding> loadNames(Snapshot snapshot, List<String> names) {
        return Maps.transformValues(
                snapshot.loadSegmentsByName(names),
                segment -> new NameRows.Binding(segment.getId(), segment.getCreationToken()));
    }
}
