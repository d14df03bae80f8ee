package io.epochstore.server.listener;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import java.io.InputStream;
import java.util.List;
import java.util.function.UnaryOperator;

/** Transformations of gRPC services that preserve what the reflection service needs. */
public final class ServiceDefinitions {
    /** Leaves messages serialized. A received stream is valid only until its {@code onMessage} returns. */
    private static final MethodDescriptor.Marshaller<InputStream> SERIALIZED = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(InputStream message) {
            return message;
        }

        @Override
        public InputStream parse(InputStream message) {
            return message;
        }
    };

    private ServiceDefinitions() {}

    /** Intercepts calls at the level of serialized messages. */
    @FunctionalInterface
    public interface SerializedInterceptor {
        ServerCall.Listener<InputStream> interceptCall(
                ServerCall<InputStream, InputStream> call,
                Metadata headers,
                ServerCallHandler<InputStream, InputStream> next);
    }

    public static ServerServiceDefinition replaceMethods(
            ServerServiceDefinition service, UnaryOperator<ServerMethodDefinition<?, ?>> replacement) {
        List<ServerMethodDefinition<?, ?>> methods = service.getMethods().stream()
                .<ServerMethodDefinition<?, ?>>map(replacement)
                .toList();
        ServiceDescriptor.Builder descriptor = ServiceDescriptor.newBuilder(
                        service.getServiceDescriptor().getName())
                .setSchemaDescriptor(service.getServiceDescriptor().getSchemaDescriptor());
        methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
        ServerServiceDefinition.Builder result = ServerServiceDefinition.builder(descriptor.build());
        methods.forEach(result::addMethod);
        return result.build();
    }

    /** Adds {@code interceptor} in front of the parsers of {@code service}, and makes those apply the request limits. */
    public static ServerServiceDefinition interceptSerialized(
            ServerServiceDefinition service, SerializedInterceptor interceptor) {
        ServerServiceDefinition serialized = ServerInterceptors.useMarshalledMessages(
                replaceMethods(service, ServiceDefinitions::limitRequests), SERIALIZED);
        return replaceMethods(serialized, untyped -> {
            @SuppressWarnings("unchecked") // Both of its marshallers are SERIALIZED.
            var method = (ServerMethodDefinition<InputStream, InputStream>) untyped;
            return method.withServerCallHandler(
                    (call, headers) -> interceptor.interceptCall(call, headers, method.getServerCallHandler()));
        });
    }

    private static <Q, R> ServerMethodDefinition<Q, R> limitRequests(ServerMethodDefinition<Q, R> definition) {
        MethodDescriptor<Q, R> method = definition.getMethodDescriptor();
        return ServerMethodDefinition.create(
                method.toBuilder()
                        .setRequestMarshaller(BoundedRequestParser.forMethod(method))
                        .build(),
                definition.getServerCallHandler());
    }
}
