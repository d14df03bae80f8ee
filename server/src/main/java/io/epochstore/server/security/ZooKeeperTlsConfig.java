package io.epochstore.server.security;

import static java.util.Objects.requireNonNull;

import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.client.ZKClientConfig;
import org.jspecify.annotations.Nullable;

/**
 * Gives a ZooKeeper client a TLS context from memory. From files, it would read them again for each connection, and trust only
 * one authority of each subject.
 *
 * <p>ZooKeeper accepts only the name of a supplier class. It reads that property and calls the supplier on one thread, so the
 * context is passed in a thread-local variable.
 */
public final class ZooKeeperTlsConfig extends ZKClientConfig {
    private static final String SUPPLIER_PROPERTY = "zookeeper.ssl.context.supplier.class";
    private static final ThreadLocal<SSLContext> REQUESTED_CONTEXT = new ThreadLocal<>();

    private final SSLContext context;

    /** ZooKeeper instantiates this class by reflection. */
    public static final class ContextSupplier implements Supplier<SSLContext> {
        @Override
        public SSLContext get() {
            return requireNonNull(REQUESTED_CONTEXT.get(), "this thread has not read " + SUPPLIER_PROPERTY);
        }
    }

    ZooKeeperTlsConfig(SSLContext context) {
        this.context = context;
        setProperty(SECURE_CLIENT, "true");
        setProperty(ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
        setProperty(SUPPLIER_PROPERTY, ContextSupplier.class.getName());
    }

    @Override
    public @Nullable String getProperty(String key) {
        if (key.equals(SUPPLIER_PROPERTY)) {
            REQUESTED_CONTEXT.set(context);
        }
        return super.getProperty(key);
    }
}
