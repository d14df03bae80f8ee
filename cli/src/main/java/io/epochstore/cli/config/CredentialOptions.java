package io.epochstore.cli.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.client.ClientCredentials;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command authenticates to the nodes. */
public final class CredentialOptions {
    @Option(
            names = "--tls-ca",
            paramLabel = "FILE",
            defaultValue = "${env:EPOCHSTORE_TLS_CA}",
            description =
                    "PEM certificates of the nodes' authorities. Enables TLS. EPOCHSTORE_TLS_CA sets the default.")
    private @Nullable Path authorityFile;

    @Option(
            names = "--tls-identity",
            paramLabel = "FILE",
            defaultValue = "${env:EPOCHSTORE_TLS_IDENTITY}",
            description = "PEM private key and client certificate. EPOCHSTORE_TLS_IDENTITY sets the default.")
    private @Nullable Path identityFile;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            defaultValue = "${env:EPOCHSTORE_TOKEN_FILE}",
            description =
                    "Holds a bearer token, which replaces --tls-identity. EPOCHSTORE_TOKEN_FILE sets the default.")
    private @Nullable Path tokenFile;

    public boolean isPlaintext() {
        return authorityFile == null;
    }

    public ChannelCredentials loadCredentials() {
        checkNotEmpty(authorityFile, "--tls-ca or EPOCHSTORE_TLS_CA");
        checkNotEmpty(identityFile, "--tls-identity or EPOCHSTORE_TLS_IDENTITY");
        checkNotEmpty(tokenFile, "--token-file or EPOCHSTORE_TOKEN_FILE");
        if (authorityFile == null) {
            checkArgument(
                    identityFile == null && tokenFile == null, "--tls-identity and --token-file require --tls-ca");
            return InsecureChannelCredentials.create();
        }
        try {
            if (tokenFile != null) {
                return ClientCredentials.ofToken(authorityFile, SecretFiles.readSecret(tokenFile));
            }
            if (identityFile != null) {
                return ClientCredentials.ofCertificate(authorityFile, identityFile);
            }
        } catch (IOException unreadable) {
            throw new IllegalArgumentException("cannot read " + unreadable.getMessage(), unreadable);
        }
        throw new IllegalArgumentException("--tls-ca requires --tls-identity or --token-file");
    }

    private static void checkNotEmpty(@Nullable Path file, String origin) {
        checkArgument(file == null || !file.toString().isEmpty(), "%s is empty; expected a file", origin);
    }
}
