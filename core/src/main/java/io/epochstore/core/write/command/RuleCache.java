package io.epochstore.core.write.command;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.epochstore.core.format.metadata.RuleSet;
import io.epochstore.core.state.segment.Snapshot;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The container's rules, cached as one row. Only the commands that depend on them load it. */
final class RuleCache extends RowTable<Integer, RuleSet> {
    private static final int ONLY_KEY = 0;

    RuleCache() {
        super(/* keyWords= */ 1, /* valueWords= */ 0, /* maxRowCount= */ 1, /* hashSeed= */ 0);
    }

    static Map<Integer, RuleSet> loadRules(Snapshot snapshot, List<Integer> keys) {
        return Maps.toMap(keys, _ -> snapshot.loadRules());
    }

    void pinRules(long commandSerial) {
        pin(ONLY_KEY, commandSerial);
    }

    /** Returns the pinned rules, or throws if they are unreadable. */
    RuleSet getRules() {
        int row = findOrInsertRow(ONLY_KEY);
        checkState(exists(row), "the loaded rules are absent");
        return (RuleSet) requireNonNull(getAttachment(row));
    }

    void putRules(RuleSet rules, long commandSerial) {
        put(ONLY_KEY, rules, commandSerial);
    }

    @Override
    RowTable.Key encodeKey(Integer key) {
        return new RowTable.Key(key, 0, 0);
    }

    @Override
    Object encodeValue(int row, RuleSet rules) {
        return rules;
    }

    @Override
    int estimateAttachmentBytes(@Nullable Object attachment) {
        return attachment instanceof RuleSet rules ? rules.estimateHeapBytes() : 0;
    }
}
