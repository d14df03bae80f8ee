package io.epochstore.core.state.segment;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A reference model of one attribute namespace, which also draws updates whose conditions hold. Not thread-safe. */
public final class AttributeModel {
    private static final List<Long> EXTREME_INDEXES = List.of(Long.MIN_VALUE, -1L, 0L, Long.MAX_VALUE);
    private static final int MAX_INDEX = 12;

    private final long namespace;
    private final RandomGenerator random;
    private final NavigableMap<Long, AttributeUpdate.Put> puts = new TreeMap<>();

    /** The end of the append of each put that expires, once it is known. */
    private final IdentityHashMap<AttributeUpdate.Put, Long> expiryOffsets = new IdentityHashMap<>();

    public AttributeModel(long namespace, RandomGenerator random) {
        this.namespace = namespace;
        this.random = random;
    }

    /** Draws the update that follows all earlier ones, and applies it. */
    public AttributeUpdate drawAndApplyUpdate(boolean hasAppend) {
        List<AttributeUpdate.Condition> conditions = Stream.generate(this::drawKey)
                .limit(random.nextInt(4))
                // A concurrent truncation could remove an attribute that expires.
                .filter(key -> findPut(key)
                        .filter(AttributeUpdate.Put::expiresWithAppend)
                        .isEmpty())
                .map(key -> new AttributeUpdate.Condition(key, findPut(key).map(AttributeUpdate.Put::value)))
                .toList();
        List<AttributeRange> deletions = random.nextInt(4) == 0 ? List.of(drawRange()) : List.of();
        List<AttributeUpdate.Put> newPuts = Stream.generate(() -> new AttributeUpdate.Put(
                        drawKey(), AttributeValue.ofLongs(random.nextLong()), hasAppend && random.nextInt(4) == 0))
                .limit(random.nextInt(4))
                .toList();
        deletions.forEach(range -> selectRange(range).clear());
        newPuts.forEach(put -> puts.put(put.key().index(), put));
        return new AttributeUpdate(conditions, deletions, newPuts);
    }

    public void recordAppendEnd(AttributeUpdate update, long endOffset) {
        update.puts().stream()
                .filter(AttributeUpdate.Put::expiresWithAppend)
                .forEach(put -> expiryOffsets.put(put, endOffset));
    }

    public AttributeRange drawRange() {
        long first = drawKey().index();
        long second = drawKey().index();
        return new AttributeRange(namespace, Math.min(first, second), Math.max(first, second));
    }

    /** Returns the expected result of a scan, once the appends of all updates are recorded. */
    public List<Attribute> scanDescending(AttributeRange range, int limit, long startOffset) {
        return selectRange(range).descendingMap().values().stream()
                .map(put ->
                        new Attribute(put.key(), put.value(), expiryOffsets.getOrDefault(put, Attribute.NEVER_EXPIRES)))
                .filter(attribute -> attribute.expiryOffset() > startOffset)
                .limit(limit)
                .toList();
    }

    private NavigableMap<Long, AttributeUpdate.Put> selectRange(AttributeRange range) {
        return puts.subMap(range.firstIndex(), true, range.lastIndex(), true);
    }

    private Optional<AttributeUpdate.Put> findPut(AttributeKey key) {
        return Optional.ofNullable(puts.get(key.index()));
    }

    private AttributeKey drawKey() {
        return new AttributeKey(
                namespace,
                random.nextInt(8) == 0
                        ? EXTREME_INDEXES.get(random.nextInt(EXTREME_INDEXES.size()))
                        : random.nextInt(-2, MAX_INDEX));
    }
}
