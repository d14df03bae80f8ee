package io.epochstore.server.assignment;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochstore.core.witness.WitnessRecord;
import io.epochstore.core.witness.WitnessStore;
import io.epochstore.core.witness.WitnessUnavailableException;
import io.epochstore.protocol.v1.peer.WitnessedPosition;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.assignment.ZooKeeperSession.Update;
import io.epochstore.server.assignment.ZooKeeperSession.Znode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;

/**
 * The witness of a cluster: the permanent znode {@code positions/<container>} of each container. Thread-safe. Requests run
 * on the caller's task, so that no commit waits for the session's request executor.
 */
final class PositionZnodes implements WitnessStore {
    /** All members together. It costs the busiest of three ZooKeeper servers about one core. */
    private static final int MAX_WRITES_PER_SECOND = 3000;

    private final ZooKeeperSession session;
    private final String parentPath;
    private final Supplier<ClusterView> views;
    private final ResponseMonitor responses;

    PositionZnodes(ZooKeeperSession session, String clusterId, Supplier<ClusterView> views, ResponseMonitor responses) {
        this.responses = responses;
        this.session = session;
        this.parentPath = ZKPaths.makePath(ClusterZnodes.getClusterPath(clusterId), "positions");
        this.views = views;
    }

    @Override
    public Register readRegister(int containerId) {
        return executeRequest(() -> {
            Znode znode = readOrCreate(getPath(containerId));
            return new Register(containerId, decodeRecord(znode.data()), znode.version());
        });
    }

    @Override
    public boolean compareAndSet(List<Register> written, List<Register> checked) {
        return executeRequest(() -> {
            try {
                session.setData(toUpdates(written, checked));
                return true;
            } catch (KeeperException failure) {
                return translateFailedWrite(failure);
            }
        });
    }

    @Override
    public CompletableFuture<Boolean> compareAndSetAsync(
            List<Register> written, List<Register> checked, Scheduler scheduler) {
        Runnable onSuccess = responses.startWrite();
        return executeRequest(() -> session.setDataAsync(toUpdates(written, checked), scheduler))
                .thenRun(onSuccess)
                .handle((_, failure) -> failure == null || translateFailedWrite(Futures.unwrap(failure)));
    }

    /** A session can survive the restore of ZooKeeper's data, but a connection cannot. */
    @Override
    public void addResetListener(Runnable listener) {
        session.addWriteConnectionListener(listener);
    }

    @Override
    public long getRestoreCount() {
        return views.get().assignment().getRestoreCount();
    }

    @Override
    public Duration getWriteInterval() {
        return Duration.ofSeconds(views.get().getLiveMembers().size()).dividedBy(MAX_WRITES_PER_SECOND);
    }

    private Znode readOrCreate(String path) throws Exception {
        try {
            return session.getData(path, null);
        } catch (KeeperException.NoNodeException _) {
            try {
                session.create(path, CreateMode.PERSISTENT, ByteString.EMPTY);
                return new Znode(ByteString.EMPTY, 0);
            } catch (KeeperException.NodeExistsException _) {
                return session.getData(path, null);
            }
        }
    }

    private <T> T executeRequest(Callable<T> request) {
        if (!session.isConnected()) {
            throw new WitnessUnavailableException("ZooKeeper is unreachable", null);
        }
        try {
            Runnable onSuccess = responses.startRequest();
            T result = request.call();
            onSuccess.run();
            return result;
        } catch (Exception failure) {
            throw translateFailure(failure);
        }
    }

    /** Returns false for a conflict, and otherwise throws. */
    private static boolean translateFailedWrite(Throwable failure) {
        if (ZooKeeperSession.isConflict(failure)) {
            return false;
        }
        throw translateFailure(failure);
    }

    private static RuntimeException translateFailure(Throwable failure) {
        return switch (failure) {
            case CancellationException stopping -> stopping;
            case WitnessUnavailableException unavailable -> unavailable;
            default -> new WitnessUnavailableException("ZooKeeper request failed: " + failure.getMessage(), failure);
        };
    }

    private List<Update> toUpdates(List<Register> written, List<Register> checked) {
        List<Update> updates = new ArrayList<>();
        for (Register register : written) {
            Update update = toUpdate(register, encodeRecord(register.content()));
            updates.add(update);
            if (register.version() + 1 == ZooKeeperSession.ANY_VERSION) {
                // No write could be conditional on that version, so the transaction writes again to skip it.
                updates.add(new Update(update.path(), update.data(), ZooKeeperSession.ANY_VERSION));
            }
        }
        for (Register register : checked) {
            updates.add(toUpdate(register, null));
        }
        return updates;
    }

    private Update toUpdate(Register register, @Nullable ByteString data) {
        return new Update(getPath(register.containerId()), data, register.version());
    }

    private String getPath(int containerId) {
        return parentPath + "/" + containerId;
    }

    private static ByteString encodeRecord(WitnessRecord content) {
        return EpochPositions.toWitnessedPosition(content).toByteString();
    }

    private static WitnessRecord decodeRecord(ByteString data) throws InvalidProtocolBufferException {
        return EpochPositions.toWitnessRecord(WitnessedPosition.parseFrom(data));
    }
}
