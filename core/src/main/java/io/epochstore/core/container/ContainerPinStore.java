package io.epochstore.core.container;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.Pin;
import io.epochstore.core.api.PinStore;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.maintenance.gc.PinRequests;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs each request for a pin as maintenance of the serving epoch, which confirms its ownership before it replies. */
record ContainerPinStore(Function<Consumer<BackgroundWork>, CompletableFuture<Void>> submitMaintenance)
        implements PinStore {
    @Override
    public CompletableFuture<byte[]> createPin(long pinId, Duration timeout, String reason) {
        return submitRequest(pins -> {
            var writer = new BinaryWriter();
            pins.createPin(pinId, timeout, reason).writeTo(writer);
            return writer.toByteArray();
        });
    }

    @Override
    public CompletableFuture<Boolean> renewPin(long pinId) {
        return submitRequest(pins -> pins.renewPin(pinId));
    }

    @Override
    public CompletableFuture<Void> releasePin(long pinId) {
        return submitMaintenance.apply(background -> background.getPinRequests().releasePin(pinId));
    }

    @Override
    public CompletableFuture<List<Pin>> listPins() {
        return submitRequest(PinRequests::listPins);
    }

    private <T> CompletableFuture<T> submitRequest(Function<PinRequests, T> request) {
        var result = new AtomicReference<T>();
        return submitMaintenance
                .apply(background -> result.set(request.apply(background.getPinRequests())))
                .thenApply(_ -> requireNonNull(result.get()));
    }
}
