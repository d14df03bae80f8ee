package io.epochstore.server.security;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.NameScope;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** An authenticated principal and what it may do. Immutable. */
public final class Caller {
    /** The caller of a listener without authentication. */
    static final Caller UNRESTRICTED =
            new Caller("", List.of(new Grant("", Grant.Role.ADMIN, ""), new Grant("", Grant.Role.NODE, "")));

    private final String principal;
    private final Map<Permission, NameScope> scopes = new EnumMap<>(Permission.class);

    Caller(String principal, List<Grant> grants) {
        this(
                principal,
                permission -> grants.stream()
                        .filter(grant -> grant.role().includes(permission))
                        .map(Grant::namePrefix));
    }

    private Caller(String principal, Function<Permission, Stream<String>> findPrefixes) {
        this.principal = principal;
        for (Permission permission : Permission.values()) {
            List<String> prefixes = findPrefixes.apply(permission).distinct().toList();
            scopes.put(permission, prefixes.contains("") ? NameScope.ALL : new NameScope(prefixes));
        }
        if (!getScope(Permission.ADMINISTER).contains(NameScope.INTERNAL_PREFIX)) {
            scopes.put(
                    Permission.WRITE,
                    new NameScope(getScope(Permission.WRITE).prefixes(), /* includesInternal= */ false));
        }
    }

    /** Returns this caller with each permission limited to the names that are also in {@code limit}. */
    Caller restrictToScope(Delegation.Limit limit) {
        return new Caller(principal, permission -> limit.intersectWith(getScope(permission)));
    }

    /** Returns this caller as one that {@linkplain NameScope#writesPartitions keeps Kafka's partitions consistent}. */
    Caller permitPartitionChanges() {
        var caller = new Caller(principal, permission -> getScope(permission).prefixes().stream());
        caller.scopes.replaceAll(
                (_, scope) -> new NameScope(scope.prefixes(), scope.includesInternal(), /* writesPartitions= */ true));
        return caller;
    }

    public String getPrincipal() {
        return principal;
    }

    /** Returns the segment names on which the caller has {@code permission}. */
    public NameScope getScope(Permission permission) {
        return requireNonNull(scopes.get(permission));
    }

    /** Returns whether the caller has {@code permission} on every name, as a call about the cluster requires. */
    public boolean hasClusterPermission(Permission permission) {
        return getScope(permission).equals(NameScope.ALL);
    }

    /** Returns whether the caller has {@code permission} on at least one name. */
    public boolean hasSegmentPermission(Permission permission) {
        return !getScope(permission).prefixes().isEmpty();
    }
}
