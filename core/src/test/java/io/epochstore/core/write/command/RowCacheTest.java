package io.epochstore.core.write.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowCacheTest {
    private static final List<String> KEYS = List.of("a", "b", "c");

    private final RowCache<String, String> cache = new RowCache<>(2, (_, _) -> 10);

    @Test
    void evictsTheOldestRowThatWasNotUsedAgain() {
        loadRows(KEYS, 1);
        loadRows(List.of("a"), 2);

        cache.evict(Long.MAX_VALUE, 2);

        assertThat(loadRows(KEYS, 3)).containsExactly("b");
    }

    @Test
    void keepsTheRowsOfUncommittedCommands() {
        loadRows(KEYS, 1);
        loadRows(KEYS, 2);

        cache.evict(Long.MAX_VALUE, 1);
        cache.evict(Long.MAX_VALUE, 1);

        assertThat(loadRows(KEYS, 3)).isEmpty();
    }

    @Test
    void evictsDownToTheSizeLimit() {
        loadRows(KEYS, 1);
        cache.evict(15, 1);

        assertThat(cache.getSizeBytes()).isEqualTo(10);
        assertThat(loadRows(KEYS, 2)).containsExactly("a", "b");
    }

    /** Pins {@code keys}, and returns those that were not cached. */
    private List<String> loadRows(List<String> keys, long commandSerial) {
        keys.forEach(key -> cache.pin(key, commandSerial));
        RowCache.Load<String, String> load = cache.takeUnloaded();
        load.install(Maps.toMap(keys, key -> key));
        return load.getKeys();
    }

    @Test
    void unreadableRowIsLoadedAgainByAPinButNotByAPut() {
        var rows = new RowCache<String, String>(8, (_, _) -> 1);
        RowCache.Entry<String, String> entry = rows.pin("pinned", 1);
        rows.pin("put", 1);
        var failure = new ContainerException(ErrorCode.UNAVAILABLE, "injected");
        rows.takeUnloaded().installFailure(failure);
        assertThatThrownBy(entry::getValue).isSameAs(failure);

        rows.pin("pinned", 2);
        rows.put("put", "value", 2);
        assertThat(rows.takeUnloaded().getKeys()).containsExactly("pinned");
    }
}
