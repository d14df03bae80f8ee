package io.epochstore.emulator.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.emulator.s3.S3Error;
import io.epochstore.emulator.s3.S3Exception;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.security.MessageDigest;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** TLS and a shared token, which S3 clients send as their session token. Signatures are not verified. Thread-safe. */
public final class ConnectionSecurity {
    /** Plaintext without authentication. */
    public static final ConnectionSecurity NONE = new ConnectionSecurity(null, "");

    private final @Nullable SslContext sslContext;
    private final byte[] token;

    private ConnectionSecurity(@Nullable SslContext sslContext, String token) {
        this.sslContext = sslContext;
        this.token = token.getBytes(UTF_8);
    }

    public static ConnectionSecurity create(KeyManagerFactory keys, String token) throws SSLException {
        checkArgument(!token.isEmpty(), "token is empty");
        return new ConnectionSecurity(SslContextBuilder.forServer(keys).build(), token);
    }

    public String getScheme() {
        return sslContext == null ? "http" : "https";
    }

    void addEncryption(ChannelPipeline pipeline) {
        if (sslContext != null) {
            pipeline.addFirst(sslContext.newHandler(pipeline.channel().alloc()));
        }
    }

    void authenticateRequest(HttpRequest request) {
        if (sslContext != null
                && !MessageDigest.isEqual(
                        request.headers().get(EmulatorClient.TOKEN_HEADER, "").getBytes(UTF_8), token)) {
            throw new S3Exception(
                    S3Error.ACCESS_DENIED, "the session token (AWS_SESSION_TOKEN) is not the emulator's token");
        }
    }
}
