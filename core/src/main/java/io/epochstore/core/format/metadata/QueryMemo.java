package io.epochstore.core.format.metadata;

import io.epochstore.core.format.table.TableView;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The latest result of a query of one table, which a job repeats for each of its segments. A change of that table in the view's batch
 * discards it. As thread-safe as the view.
 */
final class QueryMemo<T> {
    private record Result<T>(T value, int changeCount) {}

    private final TableView rows;
    private final Table table;
    private volatile @Nullable Result<T> latest;

    QueryMemo(TableView rows, Table table) {
        this.rows = rows;
        this.table = table;
    }

    /** Returns the latest result if it {@code isSufficient}, and otherwise that of {@code query}, which may block. */
    T getOrCompute(Predicate<T> isSufficient, Supplier<T> query) {
        int changeCount = rows.getChangeCount(table.getPrefix());
        Result<T> result = latest;
        if (result == null || result.changeCount != changeCount || !isSufficient.test(result.value)) {
            result = new Result<>(query.get(), changeCount);
            latest = result;
        }
        return result.value;
    }
}
