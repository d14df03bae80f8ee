package io.epochstore.server.cluster;

import com.google.protobuf.MessageLite;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.Member;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes a cluster's znodes: {@code assignment}, and an ephemeral {@code members/<incarnation>} for each
 * process. Every call blocks and makes one attempt.
 */
final class ClusterZnodes {
    private final CuratorFramework curator;
    private final String assignmentPath;
    private final String membersPath;
    private final Member self;
    private final Watcher watcher;

    ClusterZnodes(CuratorFramework curator, String clusterId, Member self, Runnable onChange) {
        this.curator = curator;
        this.assignmentPath = ZKPaths.makePath("epochstore", clusterId, "assignment");
        this.membersPath = ZKPaths.makePath("epochstore", clusterId, "members");
        this.self = self;
        this.watcher = _ -> onChange.run();
    }

    /**
     * Returns the current view and watches it. Re-creates what a lost session or lost data removed: this member's
     * registration, and the assignment, from {@code previous}.
     */
    ClusterView readView(ClusterView previous) throws Exception {
        var stat = new Stat();
        Assignment assignment;
        try {
            assignment = readAssignment(stat);
        } catch (KeeperException.NoNodeException _) {
            createIfAbsent(assignmentPath, CreateMode.PERSISTENT, previous.assignment());
            assignment = readAssignment(stat);
        }
        Map<Long, Member> knownMembers = new HashMap<>(previous.registrations());
        assignment
                .getMembersList()
                .forEach(entry -> knownMembers.put(entry.getMember().getIncarnation(), entry.getMember()));
        String ownPath = getMemberPath(self.getIncarnation());
        if (curator.checkExists().forPath(ownPath) == null) {
            createIfAbsent(ownPath, CreateMode.EPHEMERAL, self);
        }
        return new ClusterView(assignment, stat.getVersion(), readRegistrations(knownMembers));
    }

    /** Replaces the assignment, and returns false if its version is not {@code expectedVersion}. */
    boolean compareAndSetAssignment(int expectedVersion, Assignment assignment) throws Exception {
        try {
            curator.setData()
                    .compressed()
                    .withVersion(expectedVersion)
                    .forPath(assignmentPath, assignment.toByteArray());
            return true;
        } catch (KeeperException.BadVersionException _) {
            return false;
        }
    }

    /** Makes the session's later reads reflect every earlier write. ZooKeeper orders them after this request. */
    void syncWithLeader() throws Exception {
        curator.sync().forPath(assignmentPath);
    }

    /** Returns when the server has answered one request. */
    void pingServer() throws Exception {
        curator.checkExists().forPath(assignmentPath);
    }

    private Assignment readAssignment(Stat stat) throws Exception {
        return Assignment.parseFrom(curator.getData()
                .decompressed()
                .storingStatIn(stat)
                .usingWatcher(watcher)
                .forPath(assignmentPath));
    }

    private Map<Long, Member> readRegistrations(Map<Long, Member> knownMembers) throws Exception {
        Map<Long, Member> registrations = new HashMap<>();
        for (String name : curator.getChildren().usingWatcher(watcher).forPath(membersPath)) {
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
}
