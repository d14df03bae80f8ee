package io.epochstore.core.api;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** An atomic change of one segment's attributes: if all conditions hold, the deletions apply, and then the puts in order. */
public record AttributeUpdate(List<Condition> conditions, List<AttributeRange> deletions, List<Put> puts) {
    public static final AttributeUpdate NONE = new AttributeUpdate(List.of(), List.of(), List.of());

    /** Requires that {@code key} has {@code expectedValue} or, if that is empty, is absent. */
    public record Condition(AttributeKey key, Optional<AttributeValue> expectedValue) {}

    /**
     * Sets an attribute.
     *
     * @param expiresWithAppend whether the attribute ends when the append that carries this update is completely truncated
     */
    public record Put(AttributeKey key, AttributeValue value, boolean expiresWithAppend) {
        public Put(AttributeKey key, AttributeValue value) {
            this(key, value, false);
        }
    }

    public AttributeUpdate {
        conditions = List.copyOf(conditions);
        deletions = List.copyOf(deletions);
        puts = List.copyOf(puts);
    }

    public static AttributeUpdate ofPuts(List<Put> puts) {
        return new AttributeUpdate(List.of(), List.of(), puts);
    }

    public int getItemCount() {
        return conditions.size() + deletions.size() + puts.size();
    }

    /** Returns the size of the new and the expected values. */
    public long sumValueBytes() {
        return Stream.concat(
                        puts.stream().map(Put::value),
                        conditions.stream().flatMap(condition -> condition.expectedValue().stream()))
                .mapToLong(AttributeValue::getSizeBytes)
                .sum();
    }
}
