package io.epochstore.core.format.table;

import com.google.common.collect.AbstractIterator;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges sorted sources, and returns for each key only the row or tombstone of the newest source. Not thread-safe. */
final class MergingIterator extends AbstractIterator<Row> {
    /** A source and its current row; a lower {@code age} is newer. */
    private static final class Head {
        final Iterator<Row> source;
        final int age;
        Row row = NO_ROW;

        Head(Iterator<Row> source, int age) {
            this.source = source;
            this.age = age;
        }
    }

    private static final Row NO_ROW = new Row(new byte[0], null);

    private final boolean includesTombstones;

    /** The sources that have a current row, the next to return last. They are few, and one of them usually stays last. */
    private final Head[] heads;

    private int headCount;

    /** The consumed sources follow the others up to this index. They advance only for the next row, since that may cost a GET. */
    private int sourceCount;

    /** Merges {@code sources}, which are ordered from the newest to the oldest. */
    MergingIterator(List<Iterator<Row>> sources, boolean includesTombstones) {
        this.includesTombstones = includesTombstones;
        sourceCount = sources.size();
        heads = new Head[sourceCount];
        for (int age = 0; age < sourceCount; age++) {
            heads[age] = new Head(sources.get(age), age);
        }
    }

    @Override
    protected @Nullable Row computeNext() {
        while (true) {
            advanceConsumedSources();
            if (headCount == 0) {
                return endOfData();
            }
            Row newest = heads[--headCount].row;
            while (headCount > 0 && Arrays.equals(heads[headCount - 1].row.getKey(), newest.getKey())) {
                headCount--;
            }
            if (includesTombstones || !newest.isTombstone()) {
                return newest;
            }
        }
    }

    private void advanceConsumedSources() {
        for (int index = headCount; index < sourceCount; index++) {
            Head head = heads[index];
            if (head.source.hasNext()) {
                head.row = head.source.next();
                int target = headCount++;
                for (; target > 0 && precedes(heads[target - 1], head); target--) {
                    heads[target] = heads[target - 1];
                }
                heads[target] = head;
            }
        }
        sourceCount = headCount;
    }

    private static boolean precedes(Head left, Head right) {
        int keyOrder = Row.compareKeys(left.row.getKey(), right.row.getKey());
        return keyOrder != 0 ? keyOrder < 0 : left.age < right.age;
    }
}
