package io.epochstore.cli.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.server.security.Grant;
import io.epochstore.server.security.ListenerSecurity;
import io.epochstore.server.security.TlsIdentity;
import io.epochstore.server.security.TokenDigest;
import io.epochstore.server.security.ZooKeeperSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Who may call a node, and how the node authenticates to ZooKeeper. */
public final class NodeSecurityOptions {
    @Option(
            names = "--grant",
            showDefaultValue = Visibility.NEVER,
            paramLabel = "'PRINCIPAL ROLE [PREFIX]'",
            converter = GrantConverter.class,
            description = "Gives a principal the role read, write, admin or node. Repeatable.")
    private List<Grant> grants = new ArrayList<>();

    @Option(
            names = "--token-digest",
            showDefaultValue = Visibility.NEVER,
            paramLabel = "'PRINCIPAL SHA256'",
            converter = TokenDigestConverter.class,
            description = "Authenticates the bearer of the token with this digest. Repeatable.")
    private List<TokenDigest> tokenDigests = new ArrayList<>();

    @Option(
            names = "--zookeeper-plaintext",
            description = "Connect to ZooKeeper without TLS, although --tls-identity is set.")
    private boolean zookeeperPlaintext;

    @Option(
            names = "--zookeeper-credentials-file",
            paramLabel = "FILE",
            description = "Holds user:password for ZooKeeper's digest scheme, the same on all nodes.")
    private @Nullable Path zookeeperCredentialsFile;

    public ListenerSecurity createListenerSecurity(Optional<TlsIdentity> identity) {
        checkArgument(
                identity.isPresent() || (grants.isEmpty() && tokenDigests.isEmpty()),
                "grant and token-digest have no effect without tls-identity and tls-ca");
        return identity.map(tls -> ListenerSecurity.create(tls, tokenDigests, grants))
                .orElse(ListenerSecurity.NONE);
    }

    public ZooKeeperSecurity createZooKeeperSecurity(Optional<TlsIdentity> identity, ListenerOptions listener)
            throws IOException {
        var security = new ZooKeeperSecurity(
                zookeeperPlaintext ? null : identity.orElse(null),
                zookeeperCredentialsFile == null ? null : SecretFiles.readSecret(zookeeperCredentialsFile));
        if (!security.isAuthenticated()) {
            listener.checkUnprotectedPermitted("ZooKeeper authentication: set zookeeper-credentials-file");
        }
        return security;
    }

    /** picocli would print any other type of exception together with the text, which may be a secret. */
    private static <T> T parseValue(String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException invalid) {
            throw new TypeConversionException(invalid.getMessage());
        }
    }

    static final class GrantConverter implements ITypeConverter<Grant> {
        @Override
        public Grant convert(String text) {
            return parseValue(text, Grant::parse);
        }
    }

    static final class TokenDigestConverter implements ITypeConverter<TokenDigest> {
        @Override
        public TokenDigest convert(String text) {
            return parseValue(text, TokenDigest::parse);
        }
    }
}
