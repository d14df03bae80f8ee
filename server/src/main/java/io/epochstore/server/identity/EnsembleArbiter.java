package io.epochstore.server.identity;

import static io.epochstore.core.format.layout.EnsembleRecords.REQUEST_TIMEOUT;

import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EnsembleRecord;
import io.epochstore.core.format.layout.EnsembleRecords;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.server.assignment.ClusterView;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides, through the store alone, which ZooKeeper ensemble assigns its containers. Two would fence each other's
 * owners indefinitely. Only liveness depends on this class.
 *
 * <p>An ensemble that does not have the store appends a request. If the ensemble that has it still runs, one of its
 * nodes appends a grant to its own ensemble. Otherwise the requester does, after {@link EnsembleRecords#REQUEST_TIMEOUT}. Both use the
 * same record number, so exactly one succeeds.
 *
 * <p>One task at a time calls the blocking methods.
 */
final class EnsembleArbiter {
    static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    /** Each refused request adds two permanent records. */
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(20);

    /** A conflict is reported for long enough to span the interval between two requests. */
    private static final Duration CONFLICT_DURATION = RETRY_INTERVAL.multipliedBy(3);

    private final IdentityContext context;
    private final EnsembleRecords records;

    /** An ensemble gets a new id when it loses its data, and records with its earlier ids are no conflict. */
    private final Set<Long> ownEnsembleIds = new HashSet<>();

    /** Compared with a fresh view before, so their requests can be refused while ZooKeeper is unreachable. */
    private final Set<Long> checkedEnsembleIds = new HashSet<>();

    private int latestNumber;

    /** Null if there is no record, or the latest one is corrupt. */
    private @Nullable EnsembleRecord latest;

    private long latestReadNanos;
    private volatile boolean requested;
    private @Nullable EnsembleRecord foreignRequest;
    private long foreignRequestNanos;

    /** The restore count at the last search for the latest record. */
    private long searchedRestoreCount = -1;

    /** {@code store} holds the records, and retries its requests. */
    EnsembleArbiter(IdentityContext context, ObjectStore store) {
        this.context = context;
        this.records = new EnsembleRecords(store, context.clusterId());
    }

    /**
     * Takes the next step of a starting node, and returns whether its ensemble has the store.
     *
     * @param whileRequested runs before this node grants a request of its ensemble, and throws to prevent that
     * @throws IdentityConflictException if another ensemble has refused the latest request
     */
    boolean tryAcquireStore(Runnable whileRequested) {
        return tryAcquire(/* grantsFirstRecord= */ true, whileRequested);
    }

    /** Like {@link #tryAcquireStore}, for an added bucket, which can be in use without any record. */
    boolean tryAcquireBucket() {
        return tryAcquire(/* grantsFirstRecord= */ false, () -> {});
    }

    /** Returns whether this ensemble's request has been read from the store. Thread-safe. */
    boolean hasRequested() {
        return requested;
    }

    private boolean tryAcquire(boolean grantsFirstRecord, Runnable whileRequested) {
        long ensembleId = recordEnsembleId(context.coordinator().getView());
        readNewRecords();
        EnsembleRecord current = latest;
        if (current == null) {
            appendRecord(ensembleId, /* granted= */ grantsFirstRecord && latestNumber == 0);
        } else if (isOwn(current)) {
            if (!current.granted()) {
                whileRequested.run();
                if (hasElapsed(latestReadNanos, REQUEST_TIMEOUT)) {
                    appendRecord(ensembleId, /* granted= */ true);
                }
            }
        } else if ((current.granted() && !requested)
                || current.isMove()
                || hasElapsed(latestReadNanos, current.granted() ? RETRY_INTERVAL : REQUEST_TIMEOUT.multipliedBy(2))) {
            appendRecord(ensembleId, /* granted= */ false);
        } else if (current.granted()) {
            throw new IdentityConflictException(describeConflict(current));
        }
        return latest != null && latest.granted() && isOwn(latest);
    }

    /**
     * Refuses the request of another ensemble, if there is one, and returns a description of any recent conflict.
     *
     * @throws IdentityConflictException if another ensemble has acquired the store, and refuses to return it
     */
    Optional<String> retainStore() {
        if (refuseRequest()) {
            reacquireStore();
        }
        return Optional.ofNullable(foreignRequest)
                .filter(request -> !isOwn(request) && !hasElapsed(foreignRequestNanos, CONFLICT_DURATION))
                .map(this::describeConflict);
    }

    /** Refuses the request of another ensemble, if there is one. Returns whether another ensemble already has a grant. */
    boolean refuseRequest() {
        recordEnsembleId(context.coordinator().getView());
        readNewRecords();
        EnsembleRecord current = latest;
        if (current == null || !confirmForeign(current)) {
            return false;
        }
        if (!current.granted()) {
            appendRecord(recordEnsembleId(context.coordinator().getView()), /* granted= */ true);
        }
        return current.granted();
    }

    /** Only a fresh view tells another ensemble from this one after a loss of its data. */
    private boolean confirmForeign(EnsembleRecord content) {
        if (!isOwn(content)
                && !content.nodeId().equals(EnsembleRecord.COMMAND_NODE_ID)
                && !checkedEnsembleIds.contains(content.ensembleId())) {
            recordEnsembleId(context.readFreshView());
            checkedEnsembleIds.add(content.ensembleId());
        }
        return !isOwn(content);
    }

    /** The grantee may have stopped, or be this ensemble under an id that was lost before this node saw it. */
    private void reacquireStore() {
        requested = false;
        while (!tryAcquireStore(() -> {})) {
            context.getScheduler().sleep(POLL_INTERVAL);
        }
    }

    private void appendRecord(long ensembleId, boolean granted) {
        records.createIfAbsent(
                latestNumber + 1,
                new EnsembleRecord(ensembleId, granted, context.self().getNodeId()));
        readNewRecords();
    }

    private void readNewRecords() {
        long restoreCount = context.coordinator().getView().assignment().getRestoreCount();
        if (restoreCount != searchedRestoreCount) {
            latestNumber = Math.max(0, records.findLatestNumber() - 1);
            latest = null;
            searchedRestoreCount = restoreCount;
        }
        while (readNextRecord()) {
            latestNumber++;
            latestReadNanos = context.environment().clock().nanoTime();
            if (latest == null || latest.granted()) {
                continue;
            }
            if (isOwn(latest)) {
                requested = true;
            } else {
                foreignRequest = latest;
                foreignRequestNanos = latestReadNanos;
            }
        }
    }

    /** A corrupt record stops no node: a starting node appends a request after it. */
    private boolean readNextRecord() {
        try {
            Optional<EnsembleRecord> next = Rereader.withBackoff(context.environment())
                    .rereadOnFailure(() -> records.readRecord(latestNumber + 1));
            next.ifPresent(content -> latest = content);
            return next.isPresent();
        } catch (CorruptObjectException _) {
            latest = null;
            return true;
        }
    }

    private long recordEnsembleId(ClusterView view) {
        long ensembleId = view.assignment().getStoreIdentity().getEnsembleId();
        ownEnsembleIds.add(ensembleId);
        return ensembleId;
    }

    private boolean isOwn(EnsembleRecord content) {
        return ownEnsembleIds.contains(content.ensembleId());
    }

    private boolean hasElapsed(long startNanos, Duration duration) {
        return context.environment().clock().nanoTime() - startNanos >= duration.toNanos();
    }

    private String describeConflict(EnsembleRecord foreign) {
        return "another cluster, with a separate ZooKeeper, %s the store %s through its node %s. Stop one cluster, or correct its setting 'zookeeper' or 'store'"
                .formatted(foreign.granted() ? "uses" : "requests", context.getBucketNames(), foreign.nodeId());
    }
}
