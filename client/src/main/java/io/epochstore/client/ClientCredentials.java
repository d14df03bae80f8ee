package io.epochstore.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.protocol.CallHeaders;
import io.grpc.CallCredentials;
import io.grpc.ChannelCredentials;
import io.grpc.CompositeChannelCredentials;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;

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
