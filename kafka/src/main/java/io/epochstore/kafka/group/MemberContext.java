package io.epochstore.kafka.group;

import java.net.InetAddress;
import java.util.function.Predicate;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;

/** The sender of a request, as the state machine sees it. */
public record MemberContext(
        int requestType,
        int requestVersion,
        String clientId,
        InetAddress clientAddress,
        Predicate<String> isVisibleTopic)
        implements AuthorizableRequestContext {
    @Override
    public String listenerName() {
        return "";
    }

    @Override
    public SecurityProtocol securityProtocol() {
        return SecurityProtocol.PLAINTEXT;
    }

    @Override
    public KafkaPrincipal principal() {
        return KafkaPrincipal.ANONYMOUS;
    }

    @Override
    public int correlationId() {
        return 0;
    }
}
