package io.epochstore.client;

import io.epochstore.client.call.UnaryMethod;
import io.epochstore.protocol.v1.CreatePinRequest;
import io.epochstore.protocol.v1.CreatePinResponse;
import io.epochstore.protocol.v1.ListPinsRequest;
import io.epochstore.protocol.v1.ListPinsResponse;
import io.epochstore.protocol.v1.PinReport;
import io.epochstore.protocol.v1.PinRequest;
import io.epochstore.protocol.v1.PinServiceGrpc;
import io.epochstore.protocol.v1.ReleasePinResponse;
import io.epochstore.protocol.v1.RenewPinResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Manages pins, which keep a container's chunks from its collector. Thread-safe. Its futures behave like those of {@link EpochstoreClient}. */
public final class PinClient {
    private static final UnaryMethod<CreatePinRequest, CreatePinResponse> CREATE =
            UnaryMethod.ofMutation(PinServiceGrpc.getCreatePinMethod(), CreatePinResponse::getError);
    private static final UnaryMethod<PinRequest, RenewPinResponse> RENEW =
            UnaryMethod.ofMutation(PinServiceGrpc.getRenewPinMethod(), RenewPinResponse::getError);
    private static final UnaryMethod<PinRequest, ReleasePinResponse> RELEASE =
            UnaryMethod.ofMutation(PinServiceGrpc.getReleasePinMethod(), ReleasePinResponse::getError);
    private static final UnaryMethod<ListPinsRequest, ListPinsResponse> LIST =
            UnaryMethod.ofQuery(PinServiceGrpc.getListPinsMethod(), ListPinsResponse::getError);

    private final AdminClient admin;

    PinClient(AdminClient admin) {
        this.admin = admin;
    }

    /**
     * Pins a version that contains every operation that the container acknowledged before this call, and returns it in its stored
     * encoding. An owner releases the pin after {@code timeout} without a renewal.
     */
    public CompletableFuture<byte[]> createPin(int containerId, long pinId, Duration timeout, String reason) {
        CreatePinRequest request = CreatePinRequest.newBuilder()
                .setContainerId(containerId)
                .setPinId(pinId)
                .setTimeoutMillis(timeout.toMillis())
                .setReason(reason)
                .build();
        return admin.sendToOwner(
                containerId, CREATE, request, response -> response.getVersion().toByteArray());
    }

    /** Restarts the timeout of a pin. The result is false if the pin has been released, which is final. */
    public CompletableFuture<Boolean> renewPin(int containerId, long pinId) {
        return admin.sendToOwner(containerId, RENEW, buildRequest(containerId, pinId), RenewPinResponse::getRenewed);
    }

    /** Releases a pin of a backup or a restore, if it exists. */
    public CompletableFuture<Void> releasePin(int containerId, long pinId) {
        return admin.sendToOwner(containerId, RELEASE, buildRequest(containerId, pinId), response -> null);
    }

    public CompletableFuture<List<PinReport>> listPins(int containerId) {
        ListPinsRequest request =
                ListPinsRequest.newBuilder().setContainerId(containerId).build();
        return admin.sendToOwner(containerId, LIST, request, ListPinsResponse::getPinsList);
    }

    private static PinRequest buildRequest(int containerId, long pinId) {
        return PinRequest.newBuilder()
                .setContainerId(containerId)
                .setPinId(pinId)
                .build();
    }
}
