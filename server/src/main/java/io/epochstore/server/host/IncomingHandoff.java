package io.epochstore.server.host;

import com.google.common.base.Stopwatch;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.HandoffGrant;
import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.EpochPosition;
import io.epochstore.protocol.v1.peer.HandOffRequest;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.EpochPositions;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The target's side of a planned handoff, up to the owner's grant. Thread-safe. */
final class IncomingHandoff {
    private static final Logger LOG = LoggerFactory.getLogger(IncomingHandoff.class);

    private final int containerId;
    private final HostContext context;
    private final Scheduler scheduler;
    private final RoleWatch roles;

    /** The grant, or else the hint, with which to open the container, and the times at which the two steps ended. */
    record Result(Optional<HandoffGrant> grant, TakeoverHint hint, Duration prefetchEnd, Duration grantEnd) {}

    IncomingHandoff(int containerId, HostContext context, RoleWatch roles) {
        this.containerId = containerId;
        this.context = context;
        this.scheduler = context.scheduler();
        this.roles = roles;
    }

    /**
     * Prefetches {@code container} while its owner serves, and then asks the owner for the next epoch. Blocks.
     *
     * @throws CancellationException if the owner did not hand off, and no fresh assignment permits fencing it
     */
    Result prepareTakeover(Container container, TakeoverHint assignedHint) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        TakeoverHint prefetched = prefetchState(container, assignedHint);
        HandoffOffer offer = scheduler.await(container.createOffer(prefetched.epoch()));
        Duration prefetchEnd = stopwatch.elapsed();
        return new Result(requestHandoff(offer), prefetched, prefetchEnd, stopwatch.elapsed());
    }

    /** Prefetches up to the owner's position, and returns that position, or {@code hint} if the owner does not answer. */
    private TakeoverHint prefetchState(Container container, TakeoverHint hint) {
        Optional<TakeoverHint> answer = requestPosition();
        TakeoverHint first = answer.orElse(hint);
        scheduler.await(container.prefetch(first));
        TakeoverHint latest = answer.flatMap(_ -> requestPosition()).orElse(first);
        if (latest.journalOffset() != first.journalOffset()) {
            // The owner may have published a table chunk, which would otherwise load while appends wait.
            scheduler.await(container.prefetch(latest));
        }
        return latest;
    }

    private Optional<TakeoverHint> requestPosition() {
        try {
            return callOwner(owner -> context.transport().requestPosition(owner, containerId))
                    .flatMap(this::toHint);
        } catch (StatusRuntimeException _) {
            return Optional.empty();
        }
    }

    private Optional<TakeoverHint> toHint(EpochPosition position) {
        return Optional.of(EpochPositions.toHint(position, context.coordinator().getView()))
                .filter(hint -> hint.epoch() > 0);
    }

    /** Returns empty if the owner does not answer, so that a takeover fences it. */
    private Optional<HandoffGrant> requestHandoff(HandoffOffer offer) {
        var prefetched = new TakeoverHint(offer.prefetchedEpoch(), 0, offer.prefetchedLogOffset(), offer.attemptId());
        HandOffRequest request = HandOffRequest.newBuilder()
                .setContainerId(containerId)
                .setTarget(context.self().getIncarnation())
                .setOffer(EpochPositions.toPosition(
                        prefetched, context.coordinator().getView().assignment().getRestoreCount()))
                .build();
        try {
            return callOwner(owner -> context.transport().requestHandoff(owner, adaptRequest(request, owner)))
                    .flatMap(response -> toHint(response.getPosition())
                            .map(position -> new HandoffGrant(
                                    position,
                                    response.getContent().asReadOnlyByteBuffer(),
                                    response.getMinimumNameVersionsList())));
        } catch (StatusRuntimeException failure) {
            LOG.warn("The owner did not hand off container {}: {}", containerId, failure.getMessage());
            if (roles.readFreshRole().filter(Role::mayOpen).isEmpty()) {
                throw new CancellationException("the handoff of container " + containerId + " is abandoned");
            }
            return Optional.empty();
        }
    }

    /** An older owner would write its own format version into this node's epoch record. Without an offer, it only seals its epoch. */
    private HandOffRequest adaptRequest(HandOffRequest request, Member owner) {
        return owner.getFormatVersion() == context.self().getFormatVersion()
                ? request
                : request.toBuilder().clearOffer().build();
    }

    /** Returns the owner's answer, or empty as soon as the owner has failed over to this node. */
    private <T> Optional<T> callOwner(Function<Member, CompletableFuture<T>> call) {
        CompletableFuture<?> change = roles.whenChanged();
        ClusterView view = context.coordinator().getView();
        ContainerEntry entry = view.getContainer(containerId);
        Optional<Member> owner = view.findMember(entry.getOwner());
        if (Role.of(entry, context.self()) != Role.TARGET || owner.isEmpty()) {
            return Optional.empty();
        }
        CompletableFuture<T> response = call.apply(owner.get());
        scheduler.awaitCompletion(CompletableFuture.anyOf(response, change));
        return response.isDone() || roles.getRole() != Role.OWNER
                ? Optional.of(scheduler.await(response))
                : Optional.empty();
    }
}
