package io.epochstore.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.api.ACLProvider;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.data.ACL;
import org.jspecify.annotations.Nullable;

/** How a node authenticates to ZooKeeper. An authenticated node creates znodes that only its identities can access. */
public final class ZooKeeperSecurity {
    public static final ZooKeeperSecurity NONE = new ZooKeeperSecurity(null, null);
    public static final String DIGEST_SCHEME = "digest";

    private static final Pattern CREDENTIALS = Pattern.compile("[!-9;-~]+:.+");

    private final @Nullable TlsIdentity identity;
    private final @Nullable String digestCredentials;
    private final Supplier<Optional<SslContext>> tlsContext = Suppliers.memoize(this::createTlsContext);

    /**
     * Creates the settings of a session.
     *
     * @param identity for mutual TLS, or null for plaintext
     * @param digestCredentials {@code user:password} for the digest scheme, or null
     */
    public ZooKeeperSecurity(@Nullable TlsIdentity identity, @Nullable String digestCredentials) {
        checkArgument(
                digestCredentials == null
                        || CREDENTIALS.matcher(digestCredentials).matches(),
                "the ZooKeeper credentials are not one line of the form user:password");
        this.identity = identity;
        this.digestCredentials = digestCredentials;
    }

    public Optional<byte[]> findDigestCredentials() {
        return Optional.ofNullable(digestCredentials).map(credentials -> credentials.getBytes(UTF_8));
    }

    /** Returns a client's TLS context that verifies host names, or empty for plaintext. Its native engine costs less than the JDK's. */
    public Optional<SslContext> findTlsContext() {
        return tlsContext.get();
    }

    private Optional<SslContext> createTlsContext() {
        if (identity == null) {
            return Optional.empty();
        }
        try {
            return Optional.of(SslContextBuilder.forClient()
                    .keyManager(identity.getKeys())
                    .trustManager(identity.getAuthorities())
                    .endpointIdentificationAlgorithm("HTTPS")
                    .build());
        } catch (SSLException failure) {
            throw new UncheckedIOException("cannot initialize TLS for ZooKeeper", failure);
        }
    }

    public boolean isAuthenticated() {
        return identity != null || digestCredentials != null;
    }

    /**
     * Returns the builder of a session with these settings. A chroot in {@code connectString} becomes Curator's namespace,
     * because a chrooted session cannot create its own root.
     */
    public CuratorFrameworkFactory.Builder createCuratorBuilder(String connectString) {
        String chroot = Objects.requireNonNullElse(new ConnectStringParser(connectString).getChrootPath(), "/");
        CuratorFrameworkFactory.Builder builder = CuratorFrameworkFactory.builder()
                .connectString(connectString.replaceFirst("/.*", ""))
                .namespace(Strings.emptyToNull(chroot.substring(1)));
        if (identity != null) {
            builder.zkClientConfig(new ZooKeeperTlsConfig(identity.getContext()));
        }
        findDigestCredentials().ifPresent(credentials -> builder.authorization(DIGEST_SCHEME, credentials));
        return isAuthenticated()
                ? builder.aclProvider(
                        new CreatorAclProvider(ZKPaths.split(chroot).size() + 1))
                : builder;
    }

    private record CreatorAclProvider(int sharedDepth) implements ACLProvider {
        @Override
        public List<ACL> getDefaultAcl() {
            return ZooDefs.Ids.CREATOR_ALL_ACL;
        }

        /** Clusters with other identities add their subtrees to the znodes down to {@code sharedDepth}, which have no data. */
        @Override
        public List<ACL> getAclForPath(String path) {
            List<ACL> entries = new ArrayList<>(getDefaultAcl());
            if (ZKPaths.split(path).size() <= sharedDepth) {
                entries.add(new ACL(ZooDefs.Perms.READ | ZooDefs.Perms.CREATE, ZooDefs.Ids.ANYONE_ID_UNSAFE));
            }
            return entries;
        }
    }
}
