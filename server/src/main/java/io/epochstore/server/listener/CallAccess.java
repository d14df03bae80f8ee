package io.epochstore.server.listener;

import io.epochstore.core.api.NameScope;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The rights of an admitted call.
 *
 * @param scope the segment names that it may access
 * @param forwarded whether another node has forwarded it
 */
public record CallAccess(
        String principal,
        NameScope scope,
        boolean forwarded,
        @Nullable SocketAddress remoteAddress) {
    public AuditLog openAuditLog() {
        return new AuditLog(principal, remoteAddress, forwarded);
    }
}
