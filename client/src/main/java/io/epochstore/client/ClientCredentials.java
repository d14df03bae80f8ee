package io.epochstore.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.protocol.CallHeaders;
import io.epochstore.protocol.TrustStores;
import io.grpc.CallCredentials;
import io.grpc.ChannelCredentials;
import io.grpc.CompositeChannelCredentials;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import javax.net.ssl.TrustManagerFactory;

/** Creates the argument of {@link ClientConfig#setCredentials}. The host names of nodes are always verified. */
public final class ClientCredentials {
    private static final Pattern TOKEN_PATTERN = Pattern.compile("[!-~]{1,4096}");

    private ClientCredentials() {}

    /**
     * Authenticates with a client certificate.
     *
     * @param authorityFile PEM: the authorities of the nodes' certificates
     * @param identityFile PEM: the client's unencrypted PKCS #8 key and its certificate chain
     */
    public static ChannelCredentials ofCertificate(Path authorityFile, Path identityFile) throws IOException {
        return validateTls(
                TlsChannelCredentials.newBuilder()
                        .trustManager(authorityFile.toFile())
                        .keyManager(identityFile.toFile(), identityFile.toFile())
                        .build(),
                List.of(authorityFile, identityFile));
    }

    /**
     * Authenticates with a bearer token, over TLS.
     *
     * @param authorityFile PEM: the authorities of the nodes' certificates
     */
    public static ChannelCredentials ofToken(Path authorityFile, String token) throws IOException {
        checkArgument(
                TOKEN_PATTERN.matcher(token).matches(),
                "a token has 1 to 4096 printable ASCII characters and no space");
        ChannelCredentials tls = TlsChannelCredentials.newBuilder()
                .trustManager(authorityFile.toFile())
                .build();
        return CompositeChannelCredentials.create(validateTls(tls, List.of(authorityFile)), new CallCredentials() {
            @Override
            public void applyRequestMetadata(RequestInfo request, Executor executor, MetadataApplier applier) {
                Metadata headers = new Metadata();
                headers.put(CallHeaders.AUTHORIZATION, "Bearer " + token);
                applier.apply(headers);
            }
        });
    }

    /** Returns {@code credentials} for a gRPC channel, with a trust manager from {@link TrustStores} for their root certificates. */
    static ChannelCredentials convertRootCertificates(ChannelCredentials credentials) {
        if (credentials instanceof CompositeChannelCredentials composite) {
            return CompositeChannelCredentials.create(
                    convertRootCertificates(composite.getChannelCredentials()), composite.getCallCredentials());
        }
        if (!(credentials instanceof TlsChannelCredentials tls)
                || tls.getRootCertificates() == null
                || !tls.incomprehensible(EnumSet.of(TlsChannelCredentials.Feature.MTLS))
                        .isEmpty()) {
            return credentials;
        }
        try {
            var authorities = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            authorities.init(TrustStores.createTrustStore(CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(tls.getRootCertificates()))));
            var builder = TlsChannelCredentials.newBuilder().trustManager(authorities.getTrustManagers());
            if (tls.getPrivateKey() != null) {
                builder.keyManager(
                        new ByteArrayInputStream(tls.getCertificateChain()),
                        new ByteArrayInputStream(tls.getPrivateKey()),
                        tls.getPrivateKeyPassword());
            }
            return builder.build();
        } catch (IOException | GeneralSecurityException invalid) {
            throw new IllegalArgumentException("invalid TLS root certificates: " + invalid.getMessage(), invalid);
        }
    }

    /** Only a channel builder parses the files. It is never built, so nothing connects. */
    private static ChannelCredentials validateTls(ChannelCredentials tls, List<Path> files) {
        try {
            var unused = NettyChannelBuilder.forTarget("localhost", tls);
            return tls;
        } catch (IllegalArgumentException invalid) {
            throw new IllegalArgumentException(
                    "invalid PEM content in " + files + ": " + invalid.getMessage(), invalid);
        }
    }
}
