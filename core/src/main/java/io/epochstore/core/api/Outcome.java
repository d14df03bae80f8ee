package io.epochstore.core.api;

/** The result of one item of a batch. */
public sealed interface Outcome<T> {
    /** Returns the value of a success, or throws the {@link ContainerException} of a failure. */
    default T getOrThrow() {
        return switch (this) {
            case Success<T> success -> success.value();
            case Failure<T> failure -> throw failure.toException();
        };
    }

    /** The item is durable. */
    record Success<T>(T value) implements Outcome<T> {}

    /** The item was refused and changed nothing. See {@link ContainerException#getOffset()}. */
    record Failure<T>(ErrorCode code, String message, long offset, long newSegmentId) implements Outcome<T> {
        public Failure(ErrorCode code, String message, long offset) {
            this(code, message, offset, 0);
        }

        public static <T> Failure<T> of(ContainerException rejection) {
            return new Failure<>(
                    rejection.getCode(),
                    String.valueOf(rejection.getMessage()),
                    rejection.getOffset(),
                    rejection.getNewSegmentId());
        }

        public ContainerException toException() {
            return new ContainerException(code, message, offset, newSegmentId);
        }
    }
}
