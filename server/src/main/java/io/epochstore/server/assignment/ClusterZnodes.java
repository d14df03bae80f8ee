package io.epochstore.server.assignment;

import com.google.protobuf.MessageLite;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.AssignmentChanges;
import io.epochstore.protocol.v1.peer.Member;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes a cluster's znodes: {@code assignment}, its recent {@code changes}, and an ephemeral {@code members/<incarnation>} for each
 * process. Every call blocks and makes one attempt.
 */
final class ClusterZnodes {
    private final CuratorFramework curator;
    private final String assignmentPath;
    private final String changesPath;
    private final String membersPath;
    private final Member self;
    private final Watch changesWatch;
    private final Watch registrationsWatch;
    private final Watch ownRegistrationWatch;

    private AssignmentChanges changes = AssignmentChanges.getDefaultInstance();

    ClusterZnodes(CuratorFramework curator, String clusterId, Member self, Runnable onChange) {
        this.curator = curator;
        this.assignmentPath = ZKPaths.makePath("epochstore", clusterId, "assignment");
        this.changesPath = ZKPaths.makePath("epochstore", clusterId, "changes");
        this.membersPath = ZKPaths.makePath("epochstore", clusterId, "members");
        this.self = self;
        this.changesWatch = new Watch(onChange);
        this.registrationsWatch = new Watch(onChange);
        this.ownRegistrationWatch = new Watch(onChange);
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
        ClusterView view = changesWatch.pollFired() ? readAssignment(previous) : previous;
        String ownPath = getMemberPath(self.getIncarnation());
        if (ownRegistrationWatch.pollFired()
                && curator.checkExists().usingWatcher(ownRegistrationWatch).forPath(ownPath) == null) {
            createIfAbsent(ownPath, CreateMode.EPHEMERAL, self);
        }
        Map<Long, Member> registrations = Map.of();
        if (includeRegistrations) {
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
                .setRevision(ThreadLocalRandom.current().nextLong())
                .build();
        AssignmentChanges nextChanges = AssignmentDeltas.appendDelta(changes, expected.assignment(), next);
        try {
            curator.transaction()
                    .forOperations(
                            curator.transactionOp()
                                    .setData()
                                    .compressed()
                                    .withVersion(expected.version())
                                    .forPath(changesPath, nextChanges.toByteArray()),
                            curator.transactionOp().setData().compressed().forPath(assignmentPath, next.toByteArray()));
            return true;
        } catch (KeeperException.BadVersionException _) {
            return false;
        }
    }

    /** Makes the session's later reads reflect every earlier write. */
    void syncWithLeader() throws Exception {
        // Curator's sync runs in the background and drops its failure, after which the next read could be stale.
        curator.getZookeeperClient().getZooKeeper().sync(assignmentPath);
        changesWatch.fired.set(true);
    }

    /** Returns when the server has answered one request. */
    void pingServer() throws Exception {
        curator.checkExists().forPath(assignmentPath);
    }

    private ClusterView readAssignment(ClusterView previous) throws Exception {
        var stat = new Stat();
        try {
            readChanges(stat);
        } catch (KeeperException.NoNodeException _) {
            createIfAbsent(assignmentPath, CreateMode.PERSISTENT, previous.assignment());
            long revision = readCompleteAssignment().getRevision();
            createIfAbsent(
                    changesPath,
                    CreateMode.PERSISTENT,
                    AssignmentChanges.newBuilder().setRevision(revision).build());
            readChanges(stat);
        }
        // A complete assignment may be newer than the version. The watch has then fired, and a compare-and-set fails.
        Optional<Assignment> updated = AssignmentDeltas.applyChanges(previous.assignment(), changes);
        return new ClusterView(
                updated.isPresent() ? updated.get() : readCompleteAssignment(),
                stat.getVersion(),
                previous.registrations());
    }

    private void readChanges(Stat stat) throws Exception {
        changes = AssignmentChanges.parseFrom(curator.getData()
                .decompressed()
                .storingStatIn(stat)
                .usingWatcher(changesWatch)
                .forPath(changesPath));
    }

    private Assignment readCompleteAssignment() throws Exception {
        return Assignment.parseFrom(curator.getData().decompressed().forPath(assignmentPath));
    }

    private Map<Long, Member> readRegistrations(ClusterView view) throws Exception {
        Map<Long, Member> knownMembers = new HashMap<>(view.registrations());
        view.assignment()
                .getMembersList()
                .forEach(entry -> knownMembers.put(entry.getMember().getIncarnation(), entry.getMember()));
        Map<Long, Member> registrations = new HashMap<>();
        for (String name :
                curator.getChildren().usingWatcher(registrationsWatch).forPath(membersPath)) {
            long incarnation = HexFormat.fromHexDigitsToLong(name);
            Member member =
                    knownMembers.containsKey(incarnation) ? knownMembers.get(incarnation) : readMember(incarnation);
            if (member != null) {
                registrations.put(incarnation, member);
            }
        }
        return Map.copyOf(registrations);
    }

    private @Nullable Member readMember(long incarnation) throws Exception {
        try {
            return Member.parseFrom(curator.getData().decompressed().forPath(getMemberPath(incarnation)));
        } catch (KeeperException.NoNodeException _) {
            return null;
        }
    }

    private void createIfAbsent(String path, CreateMode mode, MessageLite content) throws Exception {
        try {
            curator.create()
                    .compressed()
                    .creatingParentsIfNeeded()
                    .withMode(mode)
                    .forPath(path, content.toByteArray());
        } catch (KeeperException.NodeExistsException _) {
            // Another member, or an earlier attempt, created it.
        }
    }

    private String getMemberPath(long incarnation) {
        return ZKPaths.makePath(membersPath, HexFormat.of().toHexDigits(incarnation));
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
