package io.epochstore.simulator;

import io.epochstore.objectstore.ObjectStoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** What goes wrong with one request to a {@link SimulatedObjectStore}. */
public sealed interface StoreFault {
    /** The request executes and is answered. */
    record None() implements StoreFault {}

    /** The request fails without effect. */
    record Fail(ObjectStoreException.Kind kind) implements StoreFault {}

    /** The request executes, but the caller gets a transient failure. */
    record LoseResponse() implements StoreFault {}

    /** The request waits until {@code outcome} completes, and then has that fault. */
    record Defer(CompletableFuture<StoreFault> outcome) implements StoreFault {}

    /** The request executes and is answered after an additional {@code delay}. */
    record Delay(Duration delay) implements StoreFault {}

    /** The request executes and is answered once {@code release} completes, even if its sender has died. */
    record Hold(CompletableFuture<?> release) implements StoreFault {}

    /** The request executes at once, and is answered once {@code release} completes. */
    record HoldResponse(CompletableFuture<?> release) implements StoreFault {}

    /** The caller gets a transient failure, and the request executes {@code delay} later. */
    record ExecuteLate(Duration delay) implements StoreFault {}

    /** The request executes and is answered, and executes again {@code delay} later. */
    record Duplicate(Duration delay) implements StoreFault {}

    /** The response to a read has one bit inverted, but see {@link SimulatedObjectStore#enableUncorrectableCorruption}. Other requests are not affected. */
    record CorruptResponse() implements StoreFault {}

    /** A read finds no object, although it may exist. Other requests are not affected. */
    record ReportAbsent() implements StoreFault {}

    /** A create replaces an existing object, and reports that the key was free. Other requests are not affected. */
    record OverwriteObject() implements StoreFault {}

    /** A delete is throttled for a random half of its keys. Other requests are not affected. */
    record PartialDelete() implements StoreFault {}
}
