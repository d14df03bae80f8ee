package io.epochstore.objectstore;

/** The bytes of an object that a read requests. */
public sealed interface ByteRange {
    /** Returns the whole object. */
    static ByteRange all() {
        return new All();
    }

    /** Returns the {@code length} bytes from {@code offset}. */
    static ByteRange of(long offset, int length) {
        return new Bounded(offset, length);
    }

    /** Returns the last {@code length} bytes. */
    static ByteRange ofSuffix(int length) {
        return new Suffix(length);
    }

    /** Returns the first offset of this range in an object of {@code objectSize} bytes. */
    default long getStartOffset(long objectSize) {
        return switch (this) {
            case All() -> 0;
            case Bounded bounded -> Math.min(bounded.offset(), objectSize);
            case Suffix(int length) -> Math.max(0, objectSize - length);
        };
    }

    /** Returns the exclusive end offset of this range in an object of {@code objectSize} bytes. */
    default long getEndOffset(long objectSize) {
        return this instanceof Bounded(long offset, int length) ? Math.min(offset + length, objectSize) : objectSize;
    }

    /** See {@link ByteRange#all}. */
    record All() implements ByteRange {}

    /** See {@link ByteRange#of}. */
    record Bounded(long offset, int length) implements ByteRange {
        public Bounded {
            if (offset < 0 || length <= 0 || offset > Long.MAX_VALUE - length) {
                throw new IllegalArgumentException("invalid byte range: offset " + offset + ", length " + length);
            }
        }
    }

    /** See {@link ByteRange#ofSuffix}. */
    record Suffix(int length) implements ByteRange {
        public Suffix {
            if (length <= 0) {
                throw new IllegalArgumentException("invalid suffix length " + length);
            }
        }
    }
}
