package io.epochstore.server.identity;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.protocol.v1.peer.VerifyJoinRequest;
import io.epochstore.protocol.v1.peer.VerifyJoinResponse;
import io.epochstore.runtime.Parallel;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.CoordinationException;
import io.epochstore.server.heartbeat.FailureDetector;
import io.grpc.Status;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt to have a member read a new object of this node in every bucket. Blocks; for one use. */
final class JoinVerification {
    /** The number of members that have been asked doubles at this interval. */
    private static final Duration ESCALATION_INTERVAL = Duration.ofMillis(250);

    /** How long the answer of a member is awaited if it has no ZooKeeper session, or does not answer through ZooKeeper either. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);

    private final IdentityContext context;
    private final JoinTransport transport;
    private final long bootstrapNode;
    private final List<Member> verifiers;
    private final ClusterView view;
    private final CopyCheck copyCheck;
    private final List<Call> calls = new ArrayList<>();

    @GuardedBy("this")
    private @Nullable CompletableFuture<Optional<IdentityConflictException>> positionCheck;

    /** What the members answered. An earlier constant overrides the later ones. */
    enum Outcome {
        PRESENT,
        ABSENT,
        /** A member may be running, but has given no answer. */
        UNDECIDED,
        /** No running process can verify a node. */
        NO_VERIFIER
    }

    /** {@code hasEnded} is whether the verifier's address has refused the connection, or another process has answered there. */
    private record Call(
            Member verifier,
            long startNanos,
            CompletableFuture<Outcome> outcome,
            CompletableFuture<Boolean> hasEnded) {}

    JoinVerification(IdentityContext context, JoinTransport transport, ClusterView view, CopyCheck copyCheck) {
        this.view = view;
        this.copyCheck = copyCheck;
        this.context = context;
        this.transport = transport;
        this.bootstrapNode =
                view.assignment().getStoreIdentity().getBootstrapNode().getIncarnation();
        SequencedSet<Member> candidates = new LinkedHashSet<>();
        view.findMember(view.assignment().getController()).ifPresent(candidates::add);
        view.getLiveMembers().forEach(entry -> candidates.add(entry.getMember()));
        candidates.add(view.assignment().getStoreIdentity().getBootstrapNode());
        candidates.addAll(new TreeMap<>(view.registrations()).values());
        candidates.remove(context.self());
        this.verifiers = List.copyOf(candidates);
    }

    Outcome verifyNewObject() {
        String key = new ProbeObjects(context.buckets().getFirst(), context.environment()).generateKey();
        try {
            forEachBucket(bucket -> bucket.create(
                    key, Unpooled.wrappedBuffer(context.self().getNodeIdBytes().toByteArray())));
            return askVerifiers(VerifyJoinRequest.newBuilder()
                    .setBootstrapNode(bootstrapNode)
                    .setKey(key)
                    .build());
        } finally {
            for (ObjectStore bucket : context.buckets()) {
                var probes = new ProbeObjects(bucket, context.environment());
                context.getScheduler().start("delete-probe", () -> probes.deleteObjects(List.of(key)));
            }
        }
    }

    private void forEachBucket(Consumer<ObjectStore> action) {
        Parallel.forEach(
                context.getScheduler(), "create-probe", context.buckets().size(), context.buckets(), action);
    }

    private Outcome askVerifiers(VerifyJoinRequest request) {
        while (true) {
            for (Member verifier : verifiers.subList(calls.size(), Math.min(verifiers.size(), 2 * calls.size() + 1))) {
                calls.add(startCall(verifier, request));
            }
            CompletableFuture<?>[] pending = calls.stream()
                    .map(Call::outcome)
                    .filter(outcome -> !outcome.isDone())
                    .toArray(CompletableFuture<?>[]::new);
            Outcome outcome = calls.stream()
                    .map(this::getOutcome)
                    .min(Comparator.naturalOrder())
                    .orElse(Outcome.NO_VERIFIER);
            boolean allAsked = calls.size() == verifiers.size();
            boolean decided = switch (outcome) {
                case PRESENT, ABSENT -> true;
                case UNDECIDED -> allAsked && pending.length == 0;
                case NO_VERIFIER -> allAsked;
            };
            if (decided) {
                if (outcome == Outcome.NO_VERIFIER) {
                    verifyStoreIfMembersAreSilent();
                }
                return outcome;
            }
            if (pending.length > 0) {
                context.getScheduler().awaitCompletion(CompletableFuture.anyOf(pending), ESCALATION_INTERVAL);
            }
        }
    }

    /**
     * Silent members may be paused, and a store that is behind may be a snapshot at their endpoint. A smaller share of them is
     * more likely to have failed with a store that has lost an object.
     */
    private void verifyStoreIfMembersAreSilent() {
        List<Member> members =
                view.getUnstoppedMembers().stream().map(MemberEntry::getMember).toList();
        List<String> silentIds = calls.stream()
                .filter(call ->
                        members.contains(call.verifier()) && !call.hasEnded().getNow(false))
                .map(call -> call.verifier().getNodeId())
                .filter(nodeId -> !nodeId.equals(context.self().getNodeId()))
                .toList();
        if (silentIds.isEmpty() || 2 * silentIds.size() < members.size()) {
            return;
        }
        CompletableFuture<Optional<IdentityConflictException>> check = startPositionCheck();
        // A node must start without an added bucket. The witness then guards the takeovers that the check could not.
        while (!context.getScheduler().awaitCompletion(check, SILENCE_TIMEOUT)
                || check.state() != Future.State.SUCCESS) {
            if (lacksAddedBucket() && check.state() != Future.State.SUCCESS) {
                return;
            }
            if (check.isDone()) {
                break;
            }
        }
        context.getScheduler().await(check).ifPresent(conflict -> {
            throw new IdentityConflictException("the members " + silentIds
                    + " may be paused. This node does not replace them unless they are restarted, because "
                    + conflict.getMessage());
        });
    }

    private boolean lacksAddedBucket() {
        return !context.directory().findRestores().unreachable().isEmpty();
    }

    private Call startCall(Member verifier, VerifyJoinRequest request) {
        long startNanos = context.environment().clock().nanoTime();
        CompletableFuture<VerifyJoinResponse> answer = transport.requestVerification(verifier, request);
        var hasEnded = new CompletableFuture<Boolean>();
        CompletableFuture<Outcome> outcome = answer.whenComplete((_, failure) -> hasEnded.complete(
                        failure == null || FailureDetector.isConnectionRefused(Status.fromThrowable(failure))))
                .handle((response, failure) ->
                        failure == null ? toOutcome(response) : toOutcome(Status.fromThrowable(failure)));
        // A node with another endpoint may be on a copy, so it waits for the end of the session. Only a member relays
        // heartbeats.
        if (copyCheck.isKnownEndpoint(view)
                && view.findMember(verifier.getIncarnation()).isPresent()) {
            CompletableFuture<Outcome> polled =
                    outcome.thenCompose(result -> result == Outcome.UNDECIDED && !hasEnded.getNow(false)
                            ? context.getScheduler().fork("poll-verifier", () -> classifyFailedCall(verifier))
                            : CompletableFuture.completedFuture(result));
            context.getScheduler().start("poll-verifier", () -> abandonCallIfSilent(verifier, polled));
            return new Call(verifier, startNanos, polled, hasEnded);
        }
        return new Call(verifier, startNanos, outcome, hasEnded);
    }

    /** A member that has lost the store can verify nobody, and commits as little as a paused one. */
    private Outcome classifyFailedCall(Member verifier) {
        try {
            Heartbeat first = pollHeartbeat(verifier);
            if (!lacksStore(first)) {
                return Outcome.UNDECIDED;
            }
            boolean isCurrent =
                    context.getScheduler().await(startPositionCheck()).isEmpty();
            // A poll returns the heartbeat that the previous one has requested.
            context.getScheduler().sleep(ESCALATION_INTERVAL);
            return isCurrent && lacksStore(pollHeartbeat(verifier)) ? Outcome.NO_VERIFIER : Outcome.UNDECIDED;
        } catch (CoordinationException | ObjectStoreException _) {
            return Outcome.UNDECIDED;
        }
    }

    private static boolean lacksStore(Heartbeat heartbeat) {
        return heartbeat.getStoreHealth() == StoreHealth.UNREACHABLE;
    }

    private boolean isSilentOrLacksStore(Member verifier, long previousSequence) {
        Heartbeat heartbeat = pollHeartbeat(verifier);
        return heartbeat.getSequence() == previousSequence || lacksStore(heartbeat);
    }

    /**
     * A paused member keeps its session for several seconds. It has failed if it answers neither directly nor through ZooKeeper, or has lost the store. A store that is
     * behind may be a snapshot at the original's endpoint, so its node waits for the end of the session.
     */
    private void abandonCallIfSilent(Member verifier, CompletableFuture<Outcome> outcome) {
        try {
            if (context.getScheduler().awaitCompletion(outcome, ESCALATION_INTERVAL)) {
                return;
            }
            long sequence = pollHeartbeat(verifier).getSequence();
            if (!context.getScheduler().awaitCompletion(outcome, SILENCE_TIMEOUT)
                    && isSilentOrLacksStore(verifier, sequence)
                    && isRegistered(verifier)
                    && context.getScheduler().await(startPositionCheck()).isEmpty()
                    // The check takes seconds, and a member that has resumed meanwhile may have committed again.
                    && isSilentOrLacksStore(verifier, sequence)) {
                outcome.complete(Outcome.NO_VERIFIER);
            }
        } catch (CoordinationException | ObjectStoreException _) {
            // The outcome stays undecided, and the next attempt polls again.
        }
    }

    private synchronized CompletableFuture<Optional<IdentityConflictException>> startPositionCheck() {
        if (positionCheck == null) {
            positionCheck = context.getScheduler().fork("check-positions", () -> copyCheck.findPositionConflict(view));
        }
        return positionCheck;
    }

    private boolean isRegistered(Member verifier) {
        return context.coordinator().getView().registrations().containsKey(verifier.getIncarnation());
    }

    private Heartbeat pollHeartbeat(Member verifier) {
        return context.getScheduler()
                .await(context.coordinator().pollHeartbeat(verifier))
                .orElse(Heartbeat.getDefaultInstance());
    }

    private Outcome getOutcome(Call call) {
        boolean awaited = !call.outcome().isDone()
                && context.environment().clock().nanoTime() - call.startNanos() < SILENCE_TIMEOUT.toNanos();
        Outcome outcome = call.outcome().getNow(Outcome.UNDECIDED);
        return outcome == Outcome.UNDECIDED && !awaited && !isRegistered(call.verifier())
                ? Outcome.NO_VERIFIER
                : outcome;
    }

    private static Outcome toOutcome(VerifyJoinResponse response) {
        return switch (response.getResult()) {
            case PRESENT -> Outcome.PRESENT;
            case ABSENT -> Outcome.ABSENT;
            case NOT_JOINED -> Outcome.NO_VERIFIER;
            case RESULT_UNSPECIFIED, UNRECOGNIZED -> Outcome.UNDECIDED;
        };
    }

    /**
     * A release of format version 1 lacks the method. A firewall may refuse the connections of a node that is new to the
     * cluster, so only a restarted node concludes from a refusal that the verifier has ended.
     */
    private Outcome toOutcome(Status status) {
        boolean restarted = verifiers.stream()
                .anyMatch(member -> member.getNodeId().equals(context.self().getNodeId()));
        return status.getCode() == Status.Code.UNIMPLEMENTED
                        || (restarted && FailureDetector.isConnectionRefused(status))
                ? Outcome.NO_VERIFIER
                : Outcome.UNDECIDED;
    }
}
