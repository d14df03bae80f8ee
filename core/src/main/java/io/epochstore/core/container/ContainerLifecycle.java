package io.epochstore.core.container;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.Damage;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.Termination;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.MemoryAccount;
import io.epochstore.core.write.command.Command;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.SerialExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of a container instance. Its methods are thread-safe; its state is confined to one executor.
 *
 * <pre>
 * Phase        Requests are  Next phase, and its trigger
 * NEW          queued        OPENING: open
 * OPENING      queued        SERVING: the epoch is claimed. DAMAGED: the takeover needs a damaged object
 * DAMAGED      refused       SERVING: the periodic takeover succeeds, after a restore of the object or a repair
 * SERVING      served        HANDING_OFF: handOff. RENEWING: the journal is full and the prefetch has ended
 * RENEWING     queued        SERVING: the log is drained and sealed, and the next epoch is claimed. DAMAGED: as above
 * HANDING_OFF  refused       TERMINATED: the log is drained and sealed
 * TERMINATED   refused       none
 * </pre>
 *
 * <p>Every phase goes to {@code TERMINATED} on close, on fencing and on any unexpected exception. No failure is
 * repaired in place: the next takeover recovers from the store, which is the one recovery path.
 */
final class ContainerLifecycle {
    private static final Logger LOG = LoggerFactory.getLogger(ContainerLifecycle.class);
    private static final int MAX_QUEUED_REQUESTS = 65_536;
    private static final Duration DAMAGED_RETRY_DELAY = Duration.ofSeconds(2);

    private enum Phase {
        NEW(ContainerStatus.State.NEW),
        OPENING(ContainerStatus.State.OPENING),
        DAMAGED(ContainerStatus.State.DAMAGED),
        SERVING(ContainerStatus.State.SERVING),
        RENEWING(ContainerStatus.State.SERVING),
        HANDING_OFF(ContainerStatus.State.HANDING_OFF),
        TERMINATED(ContainerStatus.State.TERMINATED);

        final ContainerStatus.State reportedState;

        Phase(ContainerStatus.State reportedState) {
            this.reportedState = reportedState;
        }
    }

    private record Request(Consumer<EpochOwner> start, Consumer<ContainerException> fail, boolean mutation) {
        Request(Consumer<EpochOwner> start, Consumer<ContainerException> fail) {
            this(start, fail, /* mutation= */ false);
        }
    }

    private final NodeResources node;
    private final int containerId;
    private final long loadBytesPerSecond;
    private final SerialExecutor executor;
    private final InstanceResources instance;
    private final Queue<Request> queued = new ArrayDeque<>();
    private final CompletableFuture<ContainerStatus> opened = new CompletableFuture<>();
    private final CompletableFuture<TakeoverHint> handedOff = new CompletableFuture<>();
    private final CompletableFuture<Termination> termination = new CompletableFuture<>();

    /** The scope of the next takeover or seal. A successful takeover turns it into {@code ownerScope}. */
    private EpochScope nextScope;

    private @Nullable EpochScope ownerScope;
    private ContainerException refusal;
    private volatile boolean retentionPaused;

    // Written on the executor, and read by getStatus.
    private volatile Phase phase = Phase.NEW;
    private volatile @Nullable EpochOwner owner;
    private volatile @Nullable BlockedTakeover blockedTakeover;
    private volatile TakeoverHint lastPosition = TakeoverHint.NONE;
    private volatile ContainerStatus.TakeoverCost takeoverCost = ContainerStatus.TakeoverCost.NONE;

    ContainerLifecycle(NodeResources node, int containerId, long loadBytesPerSecond) {
        this.node = node;
        this.containerId = containerId;
        this.loadBytesPerSecond = loadBytesPerSecond;
        executor = new GuardedExecutor(node.environment().scheduler().newSerialExecutor(), this::terminateAfterFailure);
        var account = new MemoryAccount(
                node.appendMemory().getBudget(),
                () -> owner == null || node.appendMemory().getServedContainerCount() > 1);
        instance = new InstanceResources(account, new LoadCounters(), this::submitCommand, () -> retentionPaused);
        nextScope = new EpochScope(node, containerId, loadBytesPerSecond);
        refusal = new ContainerException(
                ErrorCode.NOT_OWNER, "node " + node.nodeId() + " has ended its epoch of container " + containerId);
    }

    /** Runs {@code start} on the executor once the container serves, or {@code fail} if it will not. */
    void submitRequest(Consumer<EpochOwner> start, Consumer<ContainerException> fail) {
        executor.execute(() -> dispatch(new Request(start, fail)));
    }

    /** Runs {@code action} on the executor with the current owner, if any. It is neither queued nor refused. */
    void executeNow(Consumer<Optional<EpochOwner>> action) {
        executor.execute(() -> action.accept(Optional.ofNullable(owner)));
    }

    void submitCommand(Command<?> command) {
        if (command.admit(instance.account())) {
            executor.execute(() -> dispatchCommand(command));
        }
    }

    CompletableFuture<Void> prefetch(TakeoverHint hint) {
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        return done.thenComposeAsync(_ -> phase == Phase.NEW ? nextScope.prefetch(hint) : done, executor);
    }

    CompletableFuture<ContainerStatus> open(TakeoverHint hint) {
        executor.execute(() -> {
            if (phase == Phase.NEW) {
                phase = Phase.OPENING;
                claimEpoch(hint);
            }
        });
        return opened;
    }

    CompletableFuture<TakeoverHint> handOff() {
        executor.execute(() -> {
            if (phase == Phase.NEW) {
                finishHandoff();
            } else {
                dispatch(new Request(
                        current -> endEpoch(current, Phase.HANDING_OFF, this::finishHandoff), this::onHandoffRefused));
            }
        });
        return handedOff;
    }

    void close() {
        executor.execute(() -> terminate(Termination.Reason.CLOSED, null));
    }

    CompletableFuture<Termination> getTermination() {
        return termination;
    }

    ContainerStatus getStatus() {
        ContainerStatus.State state = phase.reportedState;
        EpochOwner current = owner;
        BlockedTakeover blocked = blockedTakeover;
        Damage takeoverDamage = blocked == null ? Damage.NONE : blocked.toDamage();
        return new ContainerStatus(
                containerId,
                state,
                current == null ? lastPosition : current.getPosition(),
                current != null && current.isCommitPending(),
                instance.load().toLoad(),
                current == null ? ContainerStatus.Backlog.NONE : current.getBacklog(),
                takeoverCost,
                current == null ? takeoverDamage : current.getDamage());
    }

    /** Applies to every retention pass that starts after this call, in any epoch. */
    void setRetentionPaused(boolean paused) {
        retentionPaused = paused;
    }

    private void dispatchCommand(Command<?> command) {
        if (phase != Phase.SERVING) {
            command.detachPayloads(node.allocator());
        }
        dispatch(new Request(current -> current.submitCommand(command), command::fail, /* mutation= */ true));
    }

    private void dispatch(Request request) {
        switch (phase) {
            case SERVING -> request.start().accept(requireNonNull(owner));
            case HANDING_OFF, TERMINATED -> request.fail().accept(refusal);
            case DAMAGED -> {
                BlockedTakeover blocked = requireNonNull(blockedTakeover);
                long nowNanos = node.environment().clock().nanoTime();
                request.fail().accept(request.mutation() ? blocked.toMutationError(nowNanos) : blocked.toQueryError());
            }
            case NEW, OPENING, RENEWING -> {
                if (queued.size() < MAX_QUEUED_REQUESTS) {
                    queued.add(request);
                } else {
                    request.fail()
                            .accept(new ContainerException(
                                    ErrorCode.OVERLOADED,
                                    MAX_QUEUED_REQUESTS + " requests already wait for container " + containerId));
                }
            }
        }
    }

    private void claimEpoch(TakeoverHint hint) {
        continueAfter(nextScope.claim(hint), this::startServing, cause -> {
            if (cause instanceof CorruptObjectException damage && phase != Phase.TERMINATED) {
                retryClaimLater(hint, damage);
            } else {
                terminateAfterFailure(cause);
            }
        });
    }

    private void retryClaimLater(TakeoverHint hint, CorruptObjectException damage) {
        BlockedTakeover previous = blockedTakeover;
        if (previous == null) {
            LOG.error(
                    "Container {} is damaged, and opens after a restore or a repair: {}",
                    containerId,
                    damage.getMessage());
        }
        blockedTakeover = new BlockedTakeover(
                damage, previous == null ? node.environment().clock().nanoTime() : previous.startNanos());
        phase = Phase.DAMAGED;
        nextScope.cancel();
        nextScope = new EpochScope(node, containerId, loadBytesPerSecond);
        dispatchQueued();
        executor.schedule(DAMAGED_RETRY_DELAY, () -> {
            if (phase == Phase.DAMAGED) {
                claimEpoch(hint);
            }
        });
    }

    private void startServing(EpochScope.Claim claim) {
        EpochScope scope = nextScope;
        ownerScope = scope;
        nextScope = new EpochScope(node, containerId, loadBytesPerSecond);
        JournalState journal = claim.state().journal();
        var context = new EpochContext(
                scope.getEnvironment(),
                node.environment().scheduler(),
                scope.getStore(),
                scope.getDamage(),
                journal.epoch(),
                executor,
                node.allocator(),
                cause -> executor.execute(() -> onEpochFailure(scope, cause)));
        var newOwner = new EpochOwner(node, scope, context, claim.state(), instance);
        owner = newOwner;
        takeoverCost = claim.cost();
        phase = Phase.SERVING;
        blockedTakeover = null;
        LOG.debug("Container {} serves epoch {} after {}", containerId, journal.epoch(), claim.cost());
        var _ = scope.warmUpTables(scope.openTables(journal));

        newOwner.start();
        continueAfter(newOwner.whenJournalFull(), _ -> renewEpoch(newOwner));
        opened.complete(getStatus());
        dispatchQueued();
    }

    private void dispatchQueued() {
        while (!queued.isEmpty()) {
            dispatch(queued.remove());
        }
    }

    private void renewEpoch(EpochOwner current) {
        continueAfter(nextScope.prefetch(current.getPosition()).exceptionally(_ -> null), _ -> {
            if (phase == Phase.SERVING) {
                endEpoch(current, Phase.RENEWING, () -> claimEpoch(lastPosition));
            }
        });
    }

    /** The handoff path: refuses or queues new requests, drains the log, stops the epoch and seals it. */
    private void endEpoch(EpochOwner current, Phase nextPhase, Runnable onSealed) {
        phase = nextPhase;
        List<Command<?>> unapplied = current.stopAccepting();
        unapplied.forEach(this::dispatchCommand);
        continueAfter(current.drainLog(refusal), _ -> {
            closeOwner();
            continueAfter(nextScope.sealPreviousEpoch(lastPosition), _ -> onSealed.run());
        });
    }

    private void onHandoffRefused(ContainerException failure) {
        if (phase == Phase.DAMAGED) {
            finishHandoff();
        } else if (phase != Phase.HANDING_OFF && phase != Phase.TERMINATED) {
            terminateAfterFailure(failure);
        }
    }

    private void finishHandoff() {
        terminate(Termination.Reason.HANDED_OFF, null);
    }

    private <T> void continueAfter(CompletableFuture<T> step, Consumer<T> nextStep) {
        continueAfter(step, nextStep, this::terminateAfterFailure);
    }

    private <T> void continueAfter(CompletableFuture<T> step, Consumer<T> nextStep, Consumer<Throwable> onFailure) {
        Futures.addCallback(
                step,
                result -> executor.execute(() -> {
                    if (phase != Phase.TERMINATED) {
                        nextStep.accept(result);
                    }
                }),
                cause -> executor.execute(() -> onFailure.accept(cause)));
    }

    private void onEpochFailure(EpochScope scope, Throwable cause) {
        if (scope.equals(ownerScope)) {
            terminateAfterFailure(cause);
        } else if (!(cause instanceof CancellationException || cause instanceof FencedException)) {
            LOG.warn("A task of container {} failed after its epoch had stopped", containerId, cause);
        }
    }

    private void terminateAfterFailure(Throwable cause) {
        terminate(cause instanceof FencedException ? Termination.Reason.FENCED : Termination.Reason.FAILED, cause);
    }

    private void terminate(Termination.Reason reason, @Nullable Throwable cause) {
        if (reason == Termination.Reason.FAILED && !(cause instanceof CancellationException)) {
            LOG.error("Container {} failed in phase {}", containerId, phase, cause);
        }
        if (phase == Phase.TERMINATED) {
            return;
        }
        phase = Phase.TERMINATED;
        if (cause != null) {
            refusal = new ContainerException(ErrorCode.NOT_OWNER, refusal.getMessage() + ": " + cause);
        }
        try {
            nextScope.cancel();
            closeOwner();
            dispatchQueued();
        } finally {
            if (reason == Termination.Reason.HANDED_OFF) {
                handedOff.complete(lastPosition);
            }
            termination.complete(new Termination(reason, cause));
            opened.completeExceptionally(refusal);
            node.blockCache().evictContainer(containerId);
            handedOff.completeExceptionally(refusal);
        }
    }

    private void closeOwner() {
        if (ownerScope != null) {
            ownerScope.cancel();
            ownerScope = null;
        }
        EpochOwner current = owner;
        if (current != null) {
            lastPosition = current.getPosition();
            owner = null;
            current.close(refusal);
        }
    }
}
