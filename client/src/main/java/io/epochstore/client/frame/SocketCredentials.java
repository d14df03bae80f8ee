package io.epochstore.client.frame;

import io.epochstore.protocol.frame.FrameFormat;
import io.grpc.Attributes;
import io.grpc.CallCredentials;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.CompositeChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.SecurityLevel;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.util.EnumSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** What a socket needs of gRPC's {@link ChannelCredentials}. Thread-safe. */
record SocketCredentials(@Nullable SslContext tls, @Nullable CallCredentials callCredentials) {
    /** Returns empty for credentials that only gRPC can apply. */
    static Optional<SocketCredentials> convertCredentials(ChannelCredentials credentials) {
        if (credentials instanceof InsecureChannelCredentials) {
            return Optional.of(new SocketCredentials(null, null));
        }
        if (credentials instanceof CompositeChannelCredentials composite) {
            return createTlsContext(composite.getChannelCredentials())
                    .map(tls -> new SocketCredentials(tls, composite.getCallCredentials()));
        }
        return createTlsContext(credentials).map(tls -> new SocketCredentials(tls, null));
    }

    /** Returns the headers of a call to {@code address}. The credentials may block on {@code executor}. */
    CompletableFuture<Metadata> requestHeaders(MethodDescriptor<?, ?> method, String address, Executor executor) {
        if (callCredentials == null) {
            return CompletableFuture.completedFuture(new Metadata());
        }
        var result = new CompletableFuture<Metadata>();
        callCredentials.applyRequestMetadata(
                new CallInfo(method, address), executor, new CallCredentials.MetadataApplier() {
                    @Override
                    public void apply(Metadata headers) {
                        result.complete(headers);
                    }

                    @Override
                    public void fail(Status status) {
                        result.completeExceptionally(status.asException());
                    }
                });
        return result;
    }

    private static Optional<SslContext> createTlsContext(ChannelCredentials credentials) {
        if (!(credentials instanceof TlsChannelCredentials tls)
                || !tls.incomprehensible(EnumSet.of(TlsChannelCredentials.Feature.MTLS))
                        .isEmpty()) {
            return Optional.empty();
        }
        try {
            SslContextBuilder builder = GrpcSslContexts.forClient()
                    .endpointIdentificationAlgorithm("HTTPS")
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            ApplicationProtocolConfig.Protocol.ALPN,
                            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                            FrameFormat.APPLICATION_PROTOCOL,
                            ApplicationProtocolNames.HTTP_2));
            if (tls.getRootCertificates() != null) {
                builder.trustManager(new ByteArrayInputStream(tls.getRootCertificates()));
            }
            if (tls.getPrivateKey() != null) {
                builder.keyManager(
                        new ByteArrayInputStream(tls.getCertificateChain()),
                        new ByteArrayInputStream(tls.getPrivateKey()),
                        tls.getPrivateKeyPassword());
            }
            return Optional.of(builder.build());
        } catch (SSLException invalid) {
            throw new IllegalArgumentException("invalid TLS credentials: " + invalid.getMessage(), invalid);
        }
    }

    private static final class CallInfo extends CallCredentials.RequestInfo {
        private final MethodDescriptor<?, ?> method;
        private final String address;

        CallInfo(MethodDescriptor<?, ?> method, String address) {
            this.method = method;
            this.address = address;
        }

        @Override
        public MethodDescriptor<?, ?> getMethodDescriptor() {
            return method;
        }

        @Override
        public CallOptions getCallOptions() {
            return CallOptions.DEFAULT;
        }

        @Override
        public SecurityLevel getSecurityLevel() {
            return SecurityLevel.PRIVACY_AND_INTEGRITY;
        }

        @Override
        public String getAuthority() {
            return address;
        }

        @Override
        public Attributes getTransportAttrs() {
            return Attributes.EMPTY;
        }
    }
}
