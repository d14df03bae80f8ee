package io.epochstore.server.rpc;

import static io.epochstore.server.rpc.call.Calls.completeCall;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.AdminResponse;
import io.epochstore.protocol.v1.BeginImportRequest;
import io.epochstore.protocol.v1.BeginImportResponse;
import io.epochstore.protocol.v1.ImportMetadataRequest;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.rpc.call.RequestRouter;
import io.grpc.stub.StreamObserver;

/** Passes the requests of a segment's import to its container. Thread-safe. */
record ImportCalls(RequestRouter router, CallContext call) {
    void beginImport(BeginImportRequest request, StreamObserver<BeginImportResponse> responses) {
        BeginImportResponse.Builder response = BeginImportResponse.newBuilder();
        router.dispatchRequest(
                call,
                router.getContainerOfName(request.getName()),
                container -> container
                        .getImports()
                        .beginImport(
                                request.getName(),
                                request.getStartOffset(),
                                request.getCreationToken(),
                                request.getExclusive(),
                                Calls.toOptional(request.hasExpectedVersion(), request.getExpectedVersion())),
                segment -> completeCall(
                        responses, response.setSegmentId(segment.segmentId()).build()),
                error -> completeCall(responses, response.setError(error).build()));
    }

    void importMetadata(ImportMetadataRequest request, StreamObserver<AdminResponse> responses) {
        AdminResponse.Builder response = AdminResponse.newBuilder();
        router.dispatchRequest(
                call,
                Routing.getContainerOfSegment(request.getSegmentId()),
                container -> container
                        .getImports()
                        .importMetadata(request.getSegmentId(), request.getCreationToken(), toMetadata(request)),
                _ -> completeCall(responses, response.build()),
                error -> completeCall(responses, response.setError(error).build()));
    }

    private static SegmentImports.Metadata toMetadata(ImportMetadataRequest request) {
        return new SegmentImports.Metadata(
                request.getAttributesList().stream()
                        .map(attribute -> new Attribute(
                                new AttributeKey(attribute.getNamespaceId(), attribute.getIndex()),
                                AttributeValue.wrap(attribute.getValue().toByteArray()),
                                attribute.getExpiryOffset()))
                        .toList(),
                request.getStartOffset(),
                request.getCommitTimesList().stream()
                        .map(time -> new SegmentImports.CommitTime(time.getEndOffset(), time.getTimeMillis()))
                        .toList(),
                request.getWritersList().stream()
                        .map(RemovalMessages::toProgress)
                        .toList(),
                request.getDeletedAttributesList().stream()
                        .map(attribute -> new AttributeKey(attribute.getNamespaceId(), attribute.getIndex()))
                        .toList());
    }
}
