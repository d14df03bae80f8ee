package io.epochstore.server.assignment;

import com.google.protobuf.ByteString;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.jspecify.annotations.Nullable;

/**
 * A connection to ZooKeeper, which reconnects and replaces an expired session. Thread-safe. Each request blocks, makes
 * one attempt, and throws ZooKeeper's {@link KeeperException}.
 */
public interface ZooKeeperSession extends AutoCloseable {
    /** The expected version of an unconditional {@link Update}. */
    int ANY_VERSION = -1;

    /** The content of a znode. */
    record Znode(ByteString data, int version) {}

    /** One write of a transaction. Without {@code data}, it only checks the version. */
    record Update(String path, @Nullable ByteString data, int expectedVersion) {}

    /** Returns whether {@code failure} shows that a znode of a transaction is absent or has another version. */
    static boolean isConflict(Throwable failure) {
        return failure instanceof KeeperException.BadVersionException
                || failure instanceof KeeperException.NoNodeException;
    }

    /** Connects in the background. */
    void start();

    /** Runs {@code listener}, which must not block, each time that a connection is established or lost. */
    void addConnectionListener(Runnable listener);

    boolean isConnected();

    /** Returns the executor for tasks that make requests. It runs one task at a time, in submission order. */
    Executor getRequestExecutor();

    boolean exists(String path, @Nullable Watcher watcher) throws Exception;

    Znode getData(String path, @Nullable Watcher watcher) throws Exception;

    List<String> getChildren(String path, Watcher watcher) throws Exception;

    /** Creates a znode and its missing parents. */
    void create(String path, CreateMode mode, ByteString data) throws Exception;

    /** Applies all of {@code updates} or none. They must be idempotent, or one must have an expected version, since a silent connection is replaced. */
    void setData(List<Update> updates) throws Exception;

    /**
     * Like {@link #setData}, but does not block. It may make a second attempt, so each update must be idempotent or have an expected version. A
     * version mismatch may then be the effect of the first attempt.
     */
    default CompletableFuture<Void> setDataAsync(List<Update> updates, Scheduler scheduler) {
        return scheduler.forkAction("zookeeper-write", () -> {
            try {
                setData(updates);
            } catch (Exception failure) {
                throw new CompletionException(failure);
            }
        });
    }

    /** Like {@link #addConnectionListener}, and also for each further connection that transactions use. */
    default void addWriteConnectionListener(Runnable listener) {
        addConnectionListener(listener);
    }

    /**
     * Gives the znodes at and below {@code path} that anyone may access the ACL of new ones. Changes nothing and returns
     * false if that could exclude a process without credentials: if an ephemeral znode there is open, or one of {@code
     * memberPaths} is absent.
     */
    boolean tryRestrictOpenAcls(String path, List<String> memberPaths) throws Exception;

    /** Makes later reads reflect every earlier write. */
    void sync(String path) throws Exception;

    /** Ends the session and shuts down the request executor. */
    @Override
    void close();
}
