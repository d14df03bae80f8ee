package io.epochstore.server.rpc;

import static io.epochstore.server.rpc.call.Calls.completeCall;

import com.google.protobuf.ByteString;
import io.epochstore.core.api.Pin;
import io.epochstore.protocol.v1.CreatePinRequest;
import io.epochstore.protocol.v1.CreatePinResponse;
import io.epochstore.protocol.v1.ListPinsRequest;
import io.epochstore.protocol.v1.ListPinsResponse;
import io.epochstore.protocol.v1.PinReport;
import io.epochstore.protocol.v1.PinRequest;
import io.epochstore.protocol.v1.PinServiceGrpc;
import io.epochstore.protocol.v1.ReleasePinResponse;
import io.epochstore.protocol.v1.RenewPinResponse;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.rpc.call.RequestRouter;
import io.grpc.stub.StreamObserver;
import java.time.Duration;

/** Passes requests for pins to the local containers. Thread-safe. */
public final class PinService extends PinServiceGrpc.PinServiceImplBase {
    private final RequestRouter router;

    public PinService(RequestRouter router) {
        this.router = router;
    }

    @Override
    public void createPin(CreatePinRequest request, StreamObserver<CreatePinResponse> responses) {
        CreatePinResponse.Builder response = CreatePinResponse.newBuilder();
        router.dispatchRequest(
                CallContext.capture(),
                request.getContainerId(),
                container -> container
                        .getPins()
                        .createPin(
                                request.getPinId(), Duration.ofMillis(request.getTimeoutMillis()), request.getReason()),
                version -> completeCall(
                        responses,
                        response.setVersion(ByteString.copyFrom(version)).build()),
                error -> completeCall(responses, response.setError(error).build()));
    }

    @Override
    public void renewPin(PinRequest request, StreamObserver<RenewPinResponse> responses) {
        RenewPinResponse.Builder response = RenewPinResponse.newBuilder();
        router.dispatchRequest(
                CallContext.capture(),
                request.getContainerId(),
                container -> container.getPins().renewPin(request.getPinId()),
                renewed -> completeCall(responses, response.setRenewed(renewed).build()),
                error -> completeCall(responses, response.setError(error).build()));
    }

    @Override
    public void releasePin(PinRequest request, StreamObserver<ReleasePinResponse> responses) {
        ReleasePinResponse.Builder response = ReleasePinResponse.newBuilder();
        router.dispatchRequest(
                CallContext.capture(),
                request.getContainerId(),
                container -> container.getPins().releasePin(request.getPinId()),
                _ -> completeCall(responses, response.build()),
                error -> completeCall(responses, response.setError(error).build()));
    }

    @Override
    public void listPins(ListPinsRequest request, StreamObserver<ListPinsResponse> responses) {
        ListPinsResponse.Builder response = ListPinsResponse.newBuilder();
        router.dispatchRequest(
                CallContext.capture(),
                request.getContainerId(),
                container -> container.getPins().listPins(),
                pins -> {
                    pins.forEach(pin -> response.addPins(toReport(request.getContainerId(), pin)));
                    completeCall(responses, response.build());
                },
                error -> completeCall(responses, response.setError(error).build()));
    }

    private static PinReport toReport(int containerId, Pin pin) {
        return PinReport.newBuilder()
                .setContainerId(containerId)
                .setPinId(pin.pinId())
                .setHolder(pin.holder())
                .setReason(pin.reason())
                .setCreateTimeMillis(pin.createTimeMillis())
                .setExpiryTimeMillis(pin.expiryTimeMillis())
                .setKeyCount(pin.keyCount())
                .setRetainedBytes(pin.retainedBytes())
                .build();
    }
}
