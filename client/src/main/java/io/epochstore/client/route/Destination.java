package io.epochstore.client.route;

import io.epochstore.protocol.v1.ErrorDetail;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The node that a request should go to, which may change while the request is pending. Confined to the event loop. */
public sealed class Destination permits ContainerRoute {
    private final Set<Runnable> listeners = new LinkedHashSet<>();
    private final ContainerReceipts receipts = new ContainerReceipts(this);
    private @Nullable String address;

    /** Returns the receipts that calls to this destination present. Only the owner of a container issues any. */
    public final ContainerReceipts getReceipts() {
        return receipts;
    }

    /** Returns the node's address, or null if no node is known. */
    public final @Nullable String getAddress() {
        return address;
    }

    /** Changes the address for later attempts only. */
    public final void setAddress(@Nullable String address) {
        this.address = address;
    }

    /** Changes the address and notifies pending requests, which then switch to it or end their backoff. */
    final void publishAddress(String address) {
        this.address = address;
        List.copyOf(listeners).forEach(Runnable::run);
    }

    public final void addListener(Runnable listener) {
        listeners.add(listener);
    }

    final void removeListener(Runnable listener) {
        listeners.remove(listener);
    }

    /** Reports that an attempt at {@code failedAddress} ended with a retryable error. May notify the listeners. */
    void reportFailure(String failedAddress, ErrorDetail error) {}
}
