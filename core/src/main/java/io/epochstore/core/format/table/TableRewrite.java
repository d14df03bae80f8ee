package io.epochstore.core.format.table;

import io.epochstore.core.format.layout.TableChunkDescriptor;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Plans the merges that drop every deleted or replaced row, and every tombstone, that the tree has at the start. Not thread-safe.
 *
 * <p>It moves each level into the next, in key order, and rewrites the deepest in place. No such row is left above the current level,
 * or before the cursor in it. Ordinary merges may run in between, since they move rows only downward.
 */
public final class TableRewrite {

    private final Predicate<TableChunkDescriptor> isSelected;
    private int level;
    private byte[] cursor = new byte[0];
    /** The last key of the level when its turn came. Null before that. */
    private byte @Nullable [] endKey;

    private Runnable advance = () -> {};

    /** Creates a rewrite that may skip the chunks that are not {@code isSelected}. */
    public TableRewrite(Predicate<TableChunkDescriptor> isSelected) {
        this.isSelected = isSelected;
    }

    /** Returns the next merge of the live {@code chunks}, or empty when the rewrite is complete. */
    Optional<MergePlan> planMerge(TableSettings settings, List<TableChunkDescriptor> chunks) {
        var policy = new MergePolicy(settings, chunks);
        int deepestLevel =
                chunks.stream().mapToInt(TableChunkDescriptor::level).max().orElse(0);
        for (; level <= deepestLevel; startNextLevel()) {
            List<TableChunkDescriptor> current =
                    chunks.stream().filter(chunk -> chunk.level() == level).toList();
            if (level == 0 && !current.isEmpty()) {
                advance = this::startNextLevel;
                return Optional.of(policy.planDescent(current));
            }
            List<TableChunkDescriptor> unit =
                    findNextUnit(new SortedRun(current)).orElse(null);
            if (unit != null) {
                MergePlan plan = level == deepestLevel ? policy.planRewrite(unit) : policy.planDescent(unit);
                // The parts of a split unit have yet to descend.
                byte[] nextCursor = plan.splitKeys().isEmpty() ? unit.getLast().lastKey() : cursor;
                advance = () -> cursor = nextCursor;
                return Optional.of(plan);
            }
        }
        return Optional.empty();
    }

    /** Records that the latest planned merge is durable. */
    public void recordMerge() {
        advance.run();
    }

    private Optional<List<TableChunkDescriptor>> findNextUnit(SortedRun run) {
        if (run.chunks().isEmpty()) {
            return Optional.empty();
        }
        byte[] lastKey =
                Objects.requireNonNullElse(endKey, run.chunks().getLast().lastKey());
        endKey = lastKey;
        return run.listMergeUnits().stream()
                .filter(unit -> Row.KEY_ORDER.compare(cursor, lastKey) < 0
                        && Row.KEY_ORDER.compare(unit.getLast().lastKey(), cursor) > 0)
                .filter(unit -> unit.stream().anyMatch(isSelected))
                .findFirst();
    }

    private void startNextLevel() {
        level++;
        cursor = new byte[0];
        endKey = null;
    }
}
