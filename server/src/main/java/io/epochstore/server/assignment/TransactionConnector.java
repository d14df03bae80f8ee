package io.epochstore.server.assignment;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link TransactionConnection} beside a session's own connection. Thread-safe.
 *
 * <p>A server answers a session in order, so a write that waits for the disk or breaks its connection would delay the session's
 * reads and watches too. Transactions therefore use the session only while the server accepts no second connection.
 */
final class TransactionConnector {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionConnector.class);

    /** The time between attempts while no connection can be established. */
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(4);

    private static final CompletableFuture<Optional<TransactionConnection>> NO_CONNECTION =
            CompletableFuture.completedFuture(Optional.empty());

    private final Supplier<Optional<TransactionConnection>> connectionFactory;
    private final List<Runnable> connectionListeners = new CopyOnWriteArrayList<>();

    @GuardedBy("this")
    private @Nullable Attempt attempt;

    /** Whether the last attempt to end has failed, so that transactions do not wait for the next one. */
    @GuardedBy("this")
    private boolean failing;

    /** {@code result} is empty if the connection has closed before it was established. */
    private record Attempt(
            TransactionConnection connection,
            long startNanos,
            CompletableFuture<Optional<TransactionConnection>> result) {}

    /** {@code connectionFactory} must not block, and returns empty while the session has no server. */
    TransactionConnector(Supplier<Optional<TransactionConnection>> connectionFactory) {
        this.connectionFactory = connectionFactory;
    }

    /** Runs {@code listener} for each new connection, before its first transaction. */
    void addConnectionListener(Runnable listener) {
        connectionListeners.add(listener);
    }

    /** Returns the established connection for one transaction, or empty if that must use the session. Never fails. */
    CompletableFuture<Optional<TransactionConnection>> selectConnection() {
        Attempt started;
        CompletableFuture<Optional<TransactionConnection>> selected;
        synchronized (this) {
            if (attempt != null
                    && (attempt.connection().isOpen() || !attempt.result().isDone())) {
                return failing ? NO_CONNECTION : attempt.result();
            }
            if (attempt != null && failing && System.nanoTime() - attempt.startNanos() < RETRY_INTERVAL.toNanos()) {
                return NO_CONNECTION;
            }
            Optional<TransactionConnection> opened = connectionFactory.get();
            if (opened.isEmpty()) {
                return NO_CONNECTION;
            }
            started = createAttempt(opened.get(), /* isReplacement= */ false);
            attempt = started;
            selected = failing ? NO_CONNECTION : started.result();
        }
        Futures.addCallback(started.connection().whenEstablished(), _ -> endAttempt(started, true), failure -> {
            LOG.debug("The connection for transactions failed, so they use the session", failure);
            endAttempt(started, false);
        });
        return selected;
    }

    synchronized void closeConnection() {
        if (attempt != null) {
            attempt.connection().close();
            attempt = null;
        }
    }

    /** A replacement does not report its first transaction, so that a server with local sessions and a slow disk can complete one. */
    private Attempt createAttempt(TransactionConnection connection, boolean isReplacement) {
        var created = new Attempt(connection, System.nanoTime(), new CompletableFuture<>());
        connection.setOverdueListener(transaction -> openReplacement(created, transaction), isReplacement);
        return created;
    }

    /**
     * A server commits a new session after the writes that it has already received. If it does so while {@code overdue} has no
     * response, the connection of {@code suspect} drops packets, and otherwise the disk is slow.
     */
    private void openReplacement(Attempt suspect, Future<?> overdue) {
        connectionFactory.get().ifPresent(connection -> {
            Attempt replacement = createAttempt(connection, /* isReplacement= */ true);
            Futures.addCallback(
                    connection.whenEstablished(),
                    _ -> {
                        if (!overdue.isDone() && tryReplaceAttempt(suspect, replacement)) {
                            LOG.warn(
                                    "The connection for transactions is silent although ZooKeeper answers, and is replaced");
                            endAttempt(replacement, true);
                            suspect.connection().closeAsReplaced();
                        } else {
                            connection.close();
                        }
                    },
                    failure -> LOG.debug("The replacement of the connection for transactions failed", failure));
        });
    }

    private synchronized boolean tryReplaceAttempt(Attempt expected, Attempt replacement) {
        if (!expected.equals(attempt)) {
            return false;
        }
        attempt = replacement;
        return true;
    }

    private void endAttempt(Attempt ended, boolean established) {
        if (established) {
            connectionListeners.forEach(Runnable::run);
        }
        synchronized (this) {
            if (ended.equals(attempt)) {
                failing = !established;
            }
        }
        ended.result().complete(Optional.of(ended.connection()).filter(_ -> established));
    }
}
