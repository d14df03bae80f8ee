package io.epochstore.server.identity;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.StoreIdentity;
import io.epochstore.protocol.v1.peer.VerifyJoinRequest;
import io.epochstore.protocol.v1.peer.VerifyJoinResponse;
import io.epochstore.runtime.Parallel;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.identity.JoinVerification.Outcome;
import java.util.List;

/**
 * Establishes that this node and the members of its cluster use the same buckets.
 *
 * <p>The first node of a stopped cluster becomes its <em>bootstrap node</em>, by a compare-and-set of the assignment. Every
 * other node joins after a node that has joined that bootstrap node has read a new object of the joining node. The direction
 * matters: a copy that is refreshed continuously has every object of the original.
 */
final class JoinCheck {
    /** Some stores answer 404 for an existing key around a restart, so one absent object is no proof. */
    private static final int MAX_ABSENT_COUNT = 3;

    private final IdentityContext context;
    private final JoinTransport transport;
    private final CopyCheck copyCheck;

    /** The incarnation of the bootstrap node whose buckets this node uses, or 0. */
    private volatile long joinedBootstrapNode;

    /** Confined to the task that calls {@link #tryJoin}. */
    private int absentCount;

    JoinCheck(IdentityContext context, JoinTransport transport, CopyCheck copyCheck) {
        this.context = context;
        this.transport = transport;
        this.copyCheck = copyCheck;
    }

    boolean hasJoined(ClusterView view) {
        return view.assignment().hasStoreIdentity() && getBootstrapNode(view) == joinedBootstrapNode;
    }

    /**
     * Makes one attempt, and returns whether this node has joined the current bootstrap node. Blocks.
     *
     * @throws WrongStoreException if a running member uses other buckets
     * @throws IdentityConflictException if no member runs, and the buckets may lack what the cluster has served
     */
    boolean tryJoin() {
        ClusterView view = context.readFreshView();
        if (!view.assignment().hasStoreIdentity()) {
            return tryBecomeBootstrapNode(0);
        }
        Outcome outcome = sharesBuckets(getBootstrapNode(view))
                ? Outcome.PRESENT
                : new JoinVerification(context, transport, view, copyCheck).verifyNewObject();
        if (outcome == Outcome.PRESENT) {
            absentCount = 0;
            joinedBootstrapNode = getBootstrapNode(view);
            return true;
        }
        // A node whose object was absent must not become the bootstrap node because its verifier has stopped since.
        boolean absent = outcome == Outcome.ABSENT || (outcome == Outcome.NO_VERIFIER && absentCount > 0);
        if (absent && ++absentCount >= MAX_ABSENT_COUNT) {
            throw new WrongStoreException(
                    "the store " + context.getBucketNames() + " is a copy of the store of cluster "
                            + context.clusterId() + ": the running nodes do not see the objects that this node creates."
                            + " Correct the setting 'store', or give the copy its own ZooKeeper");
        }
        return !absent && outcome == Outcome.NO_VERIFIER && tryBecomeBootstrapNode(getBootstrapNode(view));
    }

    /** Reads the object of a joining node in every bucket. Blocks; thread-safe. */
    VerifyJoinResponse.Result verifyJoin(VerifyJoinRequest request) {
        checkArgument(ProbeObjects.isProbeKey(request.getKey()), "the key is not that of a probe object");
        if (!sharesBuckets(request.getBootstrapNode())) {
            return VerifyJoinResponse.Result.NOT_JOINED;
        }
        List<Boolean> present = Parallel.map(
                context.getScheduler(),
                "read-probe",
                context.buckets().size(),
                context.buckets(),
                bucket -> bucket.exists(request.getKey()));
        return present.contains(false) ? VerifyJoinResponse.Result.ABSENT : VerifyJoinResponse.Result.PRESENT;
    }

    /** A bootstrap node may be asked before it has learned the result of its compare-and-set. */
    private boolean sharesBuckets(long bootstrapNode) {
        return bootstrapNode == joinedBootstrapNode
                || bootstrapNode == context.self().getIncarnation();
    }

    private boolean tryBecomeBootstrapNode(long previousBootstrapNode) {
        ClusterView view = context.readFreshView();
        if (getBootstrapNode(view) != previousBootstrapNode) {
            return false;
        }
        StoreIdentity.Builder identity = copyCheck.verifyStore(view).setBootstrapNode(context.self());
        // A copy of ZooKeeper's data has the id of its original, whose nodes may be writing in the same added buckets.
        if (!view.assignment().hasStoreIdentity()
                || AddedBucketArbiters.hasAddedBuckets(context.directory().getRecord())) {
            identity.setEnsembleId(context.environment().random().nextLong());
        }
        Assignment.Builder next = view.assignment().toBuilder().setStoreIdentity(identity);
        if (!context.getScheduler().await(context.coordinator().compareAndSetAssignment(view, next.build()))) {
            return false;
        }
        joinedBootstrapNode = context.self().getIncarnation();
        return true;
    }

    private static long getBootstrapNode(ClusterView view) {
        return view.assignment().getStoreIdentity().getBootstrapNode().getIncarnation();
    }
}
