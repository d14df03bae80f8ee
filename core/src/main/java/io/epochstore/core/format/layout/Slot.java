package io.epochstore.core.format.layout;

import java.util.function.Function;

/** What a read of a log or journal slot found. */
public sealed interface Slot<T> {
    /** No object. This says nothing about any later time. */
    record Absent<T>() implements Slot<T> {}

    /**
     * A seal.
     *
     * @param committedOffset the seal's own offset if the epoch's owner wrote it, or 0 if a contender did
     */
    record Sealed<T>(long committedOffset) implements Slot<T> {}

    /**
     * Content that the epoch's owner wrote.
     *
     * @param committedOffset the owner had committed every slot below this offset when it wrote the content
     */
    record Written<T>(T content, long committedOffset) implements Slot<T> {}

    /** Returns this slot with {@code mapper} applied to its content, if it has any. */
    default <R> Slot<R> map(Function<T, R> mapper) {
        return switch (this) {
            case Absent<T> _ -> new Absent<>();
            case Sealed<T>(long committedOffset) -> new Sealed<>(committedOffset);
            case Written<T>(T content, long committedOffset) -> new Written<>(mapper.apply(content), committedOffset);
        };
    }
}
