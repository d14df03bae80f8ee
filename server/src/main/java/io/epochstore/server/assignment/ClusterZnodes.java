package io.epochstore.server.assignment;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.AssignmentChanges;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.assignment.ZooKeeperSession.Update;
import io.epochstore.server.assignment.ZooKeeperSession.Znode;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes a cluster's znodes: {@code assignment}, its recent {@code changes}, and for each process the ephemeral {@code
 * members/<incarnation>} and {@code heartbeats/<incarnation>}. Unless it says otherwise, a call blocks and makes one attempt.
 */
final class ClusterZnodes {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterZnodes.class);

    private final ZooKeeperSession session;
    private final RandomGenerator random;
    private final String clusterPath;
    private final String assignmentPath;
    private final String changesPath;
    private final String membersPath;
    private final String heartbeatsPath;
    private final Member self;
    private final Watch changesWatch;
    private final Watch registrationsWatch;
    private final Watch ownRegistrationWatch;

    private AssignmentChanges changes = AssignmentChanges.getDefaultInstance();
    private boolean registrationEnabled;
    private boolean aclsRestricted;

    ClusterZnodes(
            ZooKeeperSession session,
            RandomGenerator random,
            String clusterId,
            Member self,
            Runnable onChange,
            Runnable onHeartbeatRequest) {
        this.session = session;
        this.random = random;
        this.clusterPath = getClusterPath(clusterId);
        this.assignmentPath = ZKPaths.makePath(clusterPath, "assignment");
        this.changesPath = ZKPaths.makePath(clusterPath, "changes");
        this.membersPath = ZKPaths.makePath(clusterPath, "members");
        this.heartbeatsPath = ZKPaths.makePath(clusterPath, "heartbeats");
        this.self = self;
        this.changesWatch = new Watch(onChange);
        this.registrationsWatch = new Watch(onChange);
        this.ownRegistrationWatch = new Watch(() -> {
            onChange.run();
            onHeartbeatRequest.run();
        });
    }

    static String getClusterPath(String clusterId) {
        return ZKPaths.makePath("epochstore", clusterId);
    }

    /** Makes {@link #readView} register this member. */
    void enableRegistration() {
        registrationEnabled = true;
    }

    /** Makes the next {@link #readView} read every znode, because a notification or a response may have been lost. */
    void invalidateWatches() {
        List.of(changesWatch, registrationsWatch, ownRegistrationWatch).forEach(watch -> watch.fired.set(true));
    }

    /**
     * Returns the current view, reading only the znodes whose watch has fired. Re-creates what a lost session or lost
     * data removed: this member's registration, and the assignment, from {@code previous}.
     */
    ClusterView readView(ClusterView previous, boolean includeRegistrations) throws Exception {
        ClusterView view = changesWatch.pollFired() ? readOrRestoreAssignment(previous) : previous;
        String ownPath = getMemberPath(self.getIncarnation());
        if (registrationEnabled && ownRegistrationWatch.pollFired() && !session.exists(ownPath, ownRegistrationWatch)) {
            createIfAbsent(ownPath, CreateMode.EPHEMERAL, self);
        }
        restrictOpenAcls(view);
        Map<Long, Member> registrations = Map.of();
        if (includeRegistrations && (registrationEnabled || session.exists(membersPath, null))) {
            registrations = registrationsWatch.pollFired() || !view.hasRegistrations()
                    ? readRegistrations(view)
                    : view.registrations();
        }
        return new ClusterView(view.assignment(), view.version(), registrations);
    }

    /** Replaces the assignment, and returns false if it is no longer that of {@code expected}. */
    boolean compareAndSetAssignment(ClusterView expected, Assignment assignment) throws Exception {
        changesWatch.fired.set(true);
        if (changes.getRevision() != expected.assignment().getRevision()) {
            return false;
        }
        Assignment next = assignment.toBuilder()
                .setRevision(random.nextLong())
                .setWriteCount(expected.assignment().getWriteCount() + 1)
                .build();
        return writeAssignment(
                next, AssignmentDeltas.appendDelta(changes, expected.assignment(), next), expected.version());
    }

    private boolean writeAssignment(Assignment next, AssignmentChanges nextChanges, int expectedVersion)
            throws Exception {
        try {
            session.setData(List.of(
                    new Update(changesPath, nextChanges.toByteString(), expectedVersion),
                    new Update(assignmentPath, next.toByteString(), ZooKeeperSession.ANY_VERSION)));
            return true;
        } catch (KeeperException.BadVersionException _) {
            return false;
        }
    }

    /** Makes the session's later reads reflect every earlier write. */
    void syncWithLeader() throws Exception {
        session.sync(assignmentPath);
        changesWatch.fired.set(true);
    }

    /** Returns the last heartbeat that {@code peer} has written, or empty if it has no registration. */
    Optional<Heartbeat> readHeartbeat(Member peer) throws Exception {
        if (!session.exists(getMemberPath(peer.getIncarnation()), null)) {
            return Optional.empty();
        }
        return Optional.of(
                Heartbeat.parseFrom(readIfPresent(getHeartbeatPath(peer)).orElse(ByteString.EMPTY)));
    }

    /** Asks {@code peer} for a heartbeat by rewriting its registration, if it has one. Does not block. */
    CompletableFuture<?> requestHeartbeat(Member peer, Scheduler scheduler) {
        return writeIfPresent(getMemberPath(peer.getIncarnation()), peer, scheduler);
    }

    /** Blocks only for the first heartbeat of a session. Later ones are written in the background. */
    void writeHeartbeat(Heartbeat heartbeat, Scheduler scheduler) throws Exception {
        if (session.exists(getHeartbeatPath(self), null)) {
            var _ = writeIfPresent(getHeartbeatPath(self), heartbeat, scheduler);
        } else {
            createIfAbsent(getHeartbeatPath(self), CreateMode.EPHEMERAL, heartbeat);
        }
    }

    /** Returns when the server has answered one request. */
    void pingServer(ClusterView view) throws Exception {
        sendPing();
        restrictOpenAcls(view);
    }

    /** Unlike the other methods, this one may run on any thread. */
    void sendPing() throws Exception {
        session.exists(assignmentPath, null);
    }

    /** A live member outlasts its session, so one without a registration may lack credentials too. */
    private void restrictOpenAcls(ClusterView view) throws Exception {
        if (registrationEnabled && !aclsRestricted) {
            aclsRestricted = session.tryRestrictOpenAcls(
                    clusterPath,
                    view.getLiveMembers().stream()
                            .map(entry -> getMemberPath(entry.getMember().getIncarnation()))
                            .toList());
        }
    }

    /**
     * Never returns an assignment older than that of {@code previous}: its owners would fence the current ones. If only
     * the connected server lags, the conditional write fails.
     */
    private ClusterView readOrRestoreAssignment(ClusterView previous) throws Exception {
        Assignment known = previous.assignment();
        ClusterView stored = readAssignment(previous);
        while (stored.assignment().getWriteCount() < known.getWriteCount()) {
            Assignment restored = retainEnsembleId(known, stored.assignment());
            AssignmentChanges noChanges = AssignmentChanges.newBuilder()
                    .setRevision(restored.getRevision())
                    .build();
            if (writeAssignment(restored, noChanges, stored.version())) {
                LOG.warn(
                        "ZooKeeper had lost writes. Restored the assignment from write count {} to {}",
                        stored.assignment().getWriteCount(),
                        known.getWriteCount());
            }
            stored = readAssignment(previous);
        }
        return stored;
    }

    /** A node that found ZooKeeper empty may have acquired the store under the ensemble id in {@code stored}. */
    private Assignment retainEnsembleId(Assignment known, Assignment stored) {
        long ensembleId = stored.getStoreIdentity().getEnsembleId();
        if (!stored.hasStoreIdentity() || ensembleId == known.getStoreIdentity().getEnsembleId()) {
            return known;
        }
        Assignment.Builder restored = known.toBuilder().setRevision(random.nextLong());
        restored.getStoreIdentityBuilder().setEnsembleId(ensembleId);
        return restored.build();
    }

    private ClusterView readAssignment(ClusterView previous) throws Exception {
        int version;
        try {
            version = readChanges();
        } catch (KeeperException.NoNodeException _) {
            createIfAbsent(assignmentPath, CreateMode.PERSISTENT, previous.assignment());
            long revision = readCompleteAssignment().getRevision();
            createIfAbsent(
                    changesPath,
                    CreateMode.PERSISTENT,
                    AssignmentChanges.newBuilder().setRevision(revision).build());
            version = readChanges();
        }
        // A complete assignment may be newer than the version. The watch has then fired, and a compare-and-set fails.
        Optional<Assignment> updated = AssignmentDeltas.applyChanges(previous.assignment(), changes);
        return new ClusterView(
                updated.isPresent() ? updated.get() : readCompleteAssignment(), version, previous.registrations());
    }

    /** Reads {@link #changes}, and returns the version of its znode. */
    private int readChanges() throws Exception {
        Znode znode = session.getData(changesPath, changesWatch);
        changes = AssignmentChanges.parseFrom(znode.data());
        return znode.version();
    }

    private Assignment readCompleteAssignment() throws Exception {
        return Assignment.parseFrom(session.getData(assignmentPath, null).data());
    }

    private Map<Long, Member> readRegistrations(ClusterView view) throws Exception {
        Map<Long, Member> knownMembers = new HashMap<>(view.registrations());
        view.assignment()
                .getMembersList()
                .forEach(entry -> knownMembers.put(entry.getMember().getIncarnation(), entry.getMember()));
        Map<Long, Member> registrations = new HashMap<>();
        for (String name : session.getChildren(membersPath, registrationsWatch)) {
            long incarnation = HexFormat.fromHexDigitsToLong(name);
            Member member =
                    knownMembers.containsKey(incarnation) ? knownMembers.get(incarnation) : readMember(incarnation);
            if (member != null) {
                registrations.put(incarnation, member);
            }
        }
        return ImmutableMap.copyOf(registrations);
    }

    private @Nullable Member readMember(long incarnation) throws Exception {
        Optional<ByteString> data = readIfPresent(getMemberPath(incarnation));
        return data.isPresent() ? Member.parseFrom(data.get()) : null;
    }

    private Optional<ByteString> readIfPresent(String path) throws Exception {
        try {
            return Optional.of(session.getData(path, null).data());
        } catch (KeeperException.NoNodeException _) {
            return Optional.empty();
        }
    }

    private CompletableFuture<?> writeIfPresent(String path, MessageLite content, Scheduler scheduler) {
        return session.setDataAsync(
                        List.of(new Update(path, content.toByteString(), ZooKeeperSession.ANY_VERSION)), scheduler)
                .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof KeeperException.NoNodeException
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(
                                new CoordinationException("the write of " + path + " failed", failure)));
    }

    private void createIfAbsent(String path, CreateMode mode, MessageLite content) throws Exception {
        try {
            session.create(path, mode, content.toByteString());
        } catch (KeeperException.NodeExistsException _) {
            // Another member, or an earlier attempt, created it.
        }
    }

    private String getMemberPath(long incarnation) {
        return ZKPaths.makePath(membersPath, HexFormat.of().toHexDigits(incarnation));
    }

    private String getHeartbeatPath(Member member) {
        return ZKPaths.makePath(heartbeatsPath, HexFormat.of().toHexDigits(member.getIncarnation()));
    }

    /** Records that a znode must be read again. */
    private static final class Watch implements Watcher {
        private final AtomicBoolean fired = new AtomicBoolean(true);
        private final Runnable onChange;

        Watch(Runnable onChange) {
            this.onChange = onChange;
        }

        @Override
        public void process(WatchedEvent event) {
            fired.set(true);
            onChange.run();
        }

        boolean pollFired() {
            return fired.getAndSet(false);
        }
    }
}
