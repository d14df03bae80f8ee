package io.epochstore.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** How a node's listeners encrypt, authenticate and authorize. TLS always comes with authentication. Thread-safe. */
public final class ListenerSecurity {
    /** Plaintext, and every caller may do everything. */
    public static final ListenerSecurity NONE = new ListenerSecurity(null, Map.of(), Map.of());

    private static final String BEARER_PREFIX = "Bearer ";
    private static final int SUMMARY_BIT_COUNT = 2048;

    private final @Nullable TlsIdentity identity;
    private final Map<HashCode, String> principalsByDigest;
    private final Map<String, Caller> callers;

    private ListenerSecurity(
            @Nullable TlsIdentity identity, Map<HashCode, String> principalsByDigest, Map<String, Caller> callers) {
        this.identity = identity;
        this.principalsByDigest = principalsByDigest;
        this.callers = callers;
    }

    /** Accepts client certificates and {@code tokens}. The principal of {@code identity} has the role node. */
    public static ListenerSecurity create(TlsIdentity identity, List<TokenDigest> tokens, List<Grant> grants) {
        Map<HashCode, String> principalsByDigest = new HashMap<>();
        for (TokenDigest token : tokens) {
            String previous = principalsByDigest.put(token.sha256(), token.principal());
            checkArgument(previous == null, "the token digest of %s repeats that of %s", token.principal(), previous);
        }
        Map<String, Caller> callers = new HashMap<>();
        Stream.concat(grants.stream(), Stream.of(new Grant(identity.getPrincipal(), Grant.Role.NODE, "")))
                .collect(Collectors.groupingBy(Grant::principal))
                .forEach((principal, ownGrants) -> callers.put(principal, new Caller(principal, ownGrants)));
        return new ListenerSecurity(identity, principalsByDigest, callers);
    }

    /** Returns the identity for TLS, or empty for plaintext. */
    public Optional<TlsIdentity> getIdentity() {
        return Optional.ofNullable(identity);
    }

    /**
     * Identifies the sender of a request by its token or, if it has none, by its certificate. Returns empty if the
     * credentials are absent or invalid.
     *
     * @param authorization the request's {@code Authorization} header
     */
    public Optional<Caller> authenticateCaller(@Nullable SSLSession session, @Nullable String authorization) {
        if (identity == null) {
            return Optional.of(Caller.UNRESTRICTED);
        }
        if (session == null) {
            return Optional.empty();
        }
        return (authorization == null ? findCertificatePrincipal(session) : findTokenPrincipal(authorization))
                .map(this::getCaller);
    }

    /**
     * Returns the original caller of a forwarded call, with the rights that both nodes grant it. Returns empty unless the
     * certificate of {@code session} has the role node.
     */
    public Optional<Caller> authenticateDelegation(@Nullable SSLSession session, Delegation delegation) {
        return authenticateCaller(session, null)
                .filter(relay -> relay.hasClusterPermission(Permission.COORDINATE))
                .map(_ -> identity == null ? Caller.UNRESTRICTED : getDelegator(delegation))
                .map(caller -> caller.restrictToScope(delegation.limit()))
                .map(caller -> delegation.isOfNode() ? caller.permitPartitionChanges() : caller);
    }

    /** Returns a Bloom filter of the tokens and the grants on segments, which shows whether a node lacks one that another has. */
    public BitSet summarizeCredentials() {
        List<String> credentials = new ArrayList<>();
        principalsByDigest.forEach((digest, principal) -> credentials.add(principal + " " + digest));
        callers.forEach((principal, caller) -> {
            for (Permission permission : List.of(Permission.READ, Permission.WRITE)) {
                caller.getScope(permission)
                        .prefixes()
                        .forEach(prefix -> credentials.add(principal + " " + permission + " " + prefix));
            }
        });
        var summary = new BitSet();
        credentials.forEach(text -> summary.set(
                Math.floorMod(Hashing.sha256().hashUnencodedChars(text).asInt(), SUMMARY_BIT_COUNT)));
        return summary;
    }

    private Caller getDelegator(Delegation delegation) {
        return delegation.principal().equals(Delegation.NODE_PRINCIPAL)
                ? new Caller(
                        Delegation.NODE_PRINCIPAL,
                        Delegation.NODE_SCOPE.prefixes().stream()
                                .map(prefix -> new Grant(Delegation.NODE_PRINCIPAL, Grant.Role.ADMIN, prefix))
                                .toList())
                : getCaller(delegation.principal());
    }

    private Caller getCaller(String principal) {
        return Objects.requireNonNullElseGet(callers.get(principal), () -> new Caller(principal, List.of()));
    }

    /** The look-up compares digests, so its duration reveals nothing about a token. */
    private Optional<String> findTokenPrincipal(String authorization) {
        if (!authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            return Optional.empty();
        }
        return Optional.ofNullable(
                principalsByDigest.get(TokenDigest.hashToken(authorization.substring(BEARER_PREFIX.length()))));
    }

    private static Optional<String> findCertificatePrincipal(SSLSession session) {
        try {
            return TlsIdentity.findPrincipal((X509Certificate) session.getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException _) {
            return Optional.empty();
        }
    }
}
