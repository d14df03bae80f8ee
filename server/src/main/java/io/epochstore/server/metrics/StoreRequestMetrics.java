package io.epochstore.server.metrics;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Futures;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The attempts of one store operation. Instances for the same operation share their series. Thread-safe. */
public final class StoreRequestMetrics {
    private final Timer requests;
    private final Map<ObjectStoreException.Kind, Counter> errors;

    public StoreRequestMetrics(MeterRegistry registry, String operation) {
        requests = Meters.buildTimer(
                        "epochstore.store.request.duration", "Object store requests, including failed ones")
                .tag("operation", operation)
                .register(registry);
        errors = Maps.toMap(
                EnumSet.allOf(ObjectStoreException.Kind.class),
                kind -> Counter.builder("epochstore.store.errors")
                        .description("Failed object store requests")
                        .tags("operation", operation, "kind", Meters.toLabel(kind))
                        .register(registry));
    }

    /** Runs {@code request}, and records its duration and any failure. */
    public <T> T measureRequest(Supplier<T> request) {
        long startNanos = System.nanoTime();
        try {
            return request.get();
        } catch (ObjectStoreException failure) {
            recordError(failure.getKind());
            throw failure;
        } finally {
            requests.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        }
    }

    /** Like {@link #measureRequest}, for a {@code request} that does not block. */
    public <T> CompletableFuture<T> measureAsyncRequest(Supplier<CompletableFuture<T>> request) {
        long startNanos = System.nanoTime();
        return request.get().whenComplete((_, failure) -> {
            requests.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
            if (failure != null && Futures.unwrap(failure) instanceof ObjectStoreException storeFailure) {
                recordError(storeFailure.getKind());
            }
        });
    }

    public void recordError(ObjectStoreException.Kind kind) {
        requireNonNull(errors.get(kind)).increment();
    }
}
