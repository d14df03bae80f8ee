package io.epochstore.server.assignment;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link TransactionConnection} beside a session's own connection, while transactions are frequent. Thread-safe. */
final class TransactionConnector {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionConnector.class);

    /** A session costs the ensemble two writes, so a node opens one only for this many transactions within {@link #COUNT_INTERVAL}. */
    static final int MIN_TRANSACTION_COUNT = 16;

    private static final Duration COUNT_INTERVAL = Duration.ofSeconds(4);

    private final Supplier<Optional<TransactionConnection>> connectionFactory;
    private final List<Runnable> connectionListeners = new CopyOnWriteArrayList<>();

    @GuardedBy("this")
    private @Nullable TransactionConnection connection;

    @GuardedBy("this")
    private boolean usable;

    @GuardedBy("this")
    private long intervalStartNanos = System.nanoTime();

    @GuardedBy("this")
    private int transactionCount;

    /** {@code connectionFactory} must not block, and returns empty while the session has no server. */
    TransactionConnector(Supplier<Optional<TransactionConnection>> connectionFactory) {
        this.connectionFactory = connectionFactory;
    }

    /** Runs {@code listener} for each new connection, before its first transaction. */
    void addConnectionListener(Runnable listener) {
        connectionListeners.add(listener);
    }

    /** Returns the connection for one transaction, or null if that must use the session. At most one is opened in each interval. */
    @Nullable
    TransactionConnection selectConnection() {
        TransactionConnection opened;
        synchronized (this) {
            if (connection != null && connection.isOpen()) {
                return usable ? connection : null;
            }
            long nowNanos = System.nanoTime();
            if (nowNanos - intervalStartNanos > COUNT_INTERVAL.toNanos()) {
                intervalStartNanos = nowNanos;
                transactionCount = 0;
            }
            if (++transactionCount != MIN_TRANSACTION_COUNT) {
                return null;
            }
            opened = connectionFactory.get().orElse(null);
            connection = opened;
            usable = false;
        }
        if (opened != null) {
            Futures.addCallback(
                    opened.whenEstablished(),
                    _ -> enableConnection(opened),
                    failure -> LOG.debug("The connection for transactions failed, so they use the session", failure));
        }
        return null;
    }

    synchronized void closeConnection() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    private void enableConnection(TransactionConnection established) {
        connectionListeners.forEach(Runnable::run);
        synchronized (this) {
            usable |= established.equals(connection);
        }
    }
}
