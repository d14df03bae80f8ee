package io.epochstore.core.container;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.PrefixListener;
import io.epochstore.core.api.PrefixSession;
import io.epochstore.core.api.PrefixStart;
import io.epochstore.core.read.prefix.PrefixSubscription;
import io.epochstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Starts a prefix subscription when the container serves, and forwards the calls of its session. */
final class ContainerPrefixSession implements PrefixSession {
    private final ContainerLifecycle lifecycle;
    private final CompletableFuture<Void> loaded = new CompletableFuture<>();

    // Confined to the container's executor.
    private @Nullable PrefixSubscription subscription;
    private int earlyRequestBytes;
    private boolean closed;

    ContainerPrefixSession(ContainerLifecycle lifecycle) {
        this.lifecycle = lifecycle;
    }

    void start(PrefixStart start, PrefixListener listener, NameScope scope, String tenant) {
        lifecycle.submitRequest(
                owner -> {
                    if (closed) {
                        loaded.complete(null);
                        return;
                    }
                    PrefixSubscription created = owner.getPrefixes().createSubscription(listener, tenant);
                    subscription = created;
                    created.requestBatch(earlyRequestBytes);
                    Futures.addListener(
                            created.start(start, scope, requireNonNull(lifecycle.getLineage())),
                            () -> loaded.complete(null));
                },
                failure -> {
                    loaded.complete(null);
                    if (!closed) {
                        listener.onFailure(failure);
                    }
                });
    }

    @Override
    public void requestBatch(int maxPayloadBytes) {
        checkArgument(maxPayloadBytes > 0, "maxPayloadBytes %s is not positive", maxPayloadBytes);
        lifecycle.executeNow(_ -> {
            if (subscription == null) {
                earlyRequestBytes = maxPayloadBytes;
            } else {
                subscription.requestBatch(maxPayloadBytes);
            }
        });
    }

    @Override
    public CompletableFuture<Void> whenLoaded() {
        return loaded;
    }

    @Override
    public void close() {
        lifecycle.executeNow(_ -> {
            closed = true;
            if (subscription != null) {
                subscription.close();
            }
        });
    }
}
