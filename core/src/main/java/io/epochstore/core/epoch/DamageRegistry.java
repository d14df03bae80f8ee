package io.epochstore.core.epoch;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.Damage;
import io.epochstore.core.api.Damage.DamagedObject;
import io.epochstore.core.api.Damage.DamagedRange;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.layout.ChunkKey;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.layout.TableKey;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The confirmed damage that one epoch, or the takeover before it, has met. Thread-safe. */
public final class DamageRegistry {
    public static final int MAX_RANGES = 256;

    private static final int MAX_OBJECTS = 256;

    /** {@code DATA_CORRUPTED} ends a writer, so mutations get it only for damage that outlasts a store's restart. */
    private static final Duration RETRYABLE_DURATION = Duration.ofMinutes(2);

    private final Clock clock;
    private final Map<String, Entry> objects = new LinkedHashMap<>();
    private final Set<DamagedRange> ranges = new LinkedHashSet<>();

    private record Entry(DamagedObject object, long detectionNanos) {}

    public DamageRegistry(Clock clock) {
        this.clock = clock;
    }

    /** Returns the error for a mutation that needs an object which has been damaged for {@code duration}. */
    public static ContainerException toMutationError(String cause, Duration duration) {
        return new ContainerException(
                duration.compareTo(RETRYABLE_DURATION) < 0 ? ErrorCode.UNAVAILABLE : ErrorCode.DATA_CORRUPTED, cause);
    }

    /** Records the object of {@code failure}. Of a served epoch's metadata, only the tables are not in memory. */
    public synchronized void addObject(CorruptObjectException failure) {
        String key = failure.getKey();
        boolean metadata = ChunkKey.parse(key).map(TableKey.class::isInstance).orElse(true);
        if (metadata || objects.size() < MAX_OBJECTS) {
            objects.putIfAbsent(
                    key,
                    new Entry(
                            new DamagedObject(key, String.valueOf(failure.getMessage()), metadata), clock.nanoTime()));
        }
    }

    public synchronized boolean containsObject(String key) {
        return objects.containsKey(key);
    }

    public synchronized Damage getDamage() {
        return new Damage(objects.values().stream().map(Entry::object).toList(), List.copyOf(ranges));
    }
}
