package io.epochstore.core.format.table;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Merges sorted sources, and returns for each key only the row or tombstone of the newest source. Not thread-safe. */
final class MergingIterator extends AbstractIterator<Row> {
    /** The current row of a source; a lower {@code age} is newer. */
    private record Head(Row row, int age) {}

    private final List<Iterator<Row>> sources;
    private final Queue<Head> heads = new PriorityQueue<>(MergingIterator::compareHeads);

    /** Sources advance only when the next row is requested, since advancing may cost a GET. */
    private final List<Integer> consumedAges = new ArrayList<>();

    /** Merges {@code sources}, which are ordered from the newest to the oldest. */
    MergingIterator(List<Iterator<Row>> sources) {
        this.sources = sources;
        IntStream.range(0, sources.size()).forEach(consumedAges::add);
    }

    @Override
    protected @Nullable Row computeNext() {
        for (int age : consumedAges) {
            Iterator<Row> source = sources.get(age);
            if (source.hasNext()) {
                heads.add(new Head(source.next(), age));
            }
        }
        consumedAges.clear();
        if (heads.isEmpty()) {
            return endOfData();
        }
        Row newest = heads.element().row();
        while (!heads.isEmpty() && Arrays.equals(heads.element().row().getKey(), newest.getKey())) {
            consumedAges.add(heads.remove().age());
        }
        return newest;
    }

    private static int compareHeads(Head left, Head right) {
        int keyOrder = Row.KEY_ORDER.compare(left.row().getKey(), right.row().getKey());
        return keyOrder != 0 ? keyOrder : Integer.compare(left.age(), right.age());
    }
}
