package io.epochstore.core.api;

import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;

/**
 * The damage that a container instance has found and that still lasts. Both lists are bounded; {@code fsck} finds all.
 */
public record Damage(List<DamagedObject> objects, List<DamagedRange> ranges) {
    public static final Damage NONE = new Damage(List.of(), List.of());

    public Damage {
        objects = List.copyOf(objects);
        ranges = List.copyOf(ranges);
    }

    /**
     * An object that stayed corrupt or absent when it was read again.
     *
     * @param cause a sentence that names the key and the failed check
     * @param metadata whether the container lacks metadata, and not only bytes of segments
     */
    public record DamagedObject(String key, String cause, boolean metadata) {}

    /** Bytes of a segment, up to the exclusive {@code endOffset}, that are unreadable because of the object {@code key}. */
    public record DamagedRange(long segmentId, long startOffset, long endOffset, String key) {}

    public Damage replaceSegmentIds(LongUnaryOperator replace) {
        return new Damage(
                objects,
                ranges.stream()
                        .map(range -> new DamagedRange(
                                replace.applyAsLong(range.segmentId), range.startOffset, range.endOffset, range.key))
                        .toList());
    }

    /** Returns an object because of which the container as a whole is damaged. */
    public Optional<DamagedObject> findMetadataObject() {
        return objects.stream().filter(DamagedObject::metadata).findFirst();
    }
}
