package io.epochstore.core.container;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;

/** The requests that wait for a container to serve. Confined to the container's executor. */
final class RequestQueue {
    private static final int MAX_QUEUED_REQUESTS = 65_536;

    enum RequestKind {
        QUERY,
        MUTATION,
        HANDOFF
    }

    record Request(RequestKind kind, Consumer<EpochOwner> start, Consumer<ContainerException> fail) {}

    private final int containerId;
    private final Queue<Request> queued = new ArrayDeque<>();

    /** The number of queued requests that precede all reads of the current claim. */
    private int countBeforeClaim;

    RequestQueue(int containerId) {
        this.containerId = containerId;
    }

    /** Fails {@code request} with {@code OVERLOADED} if the queue is full. */
    void addRequest(Request request) {
        if (queued.size() < MAX_QUEUED_REQUESTS) {
            queued.add(request);
        } else {
            request.fail()
                    .accept(new ContainerException(
                            ErrorCode.OVERLOADED,
                            MAX_QUEUED_REQUESTS + " requests already wait for container " + containerId));
        }
    }

    /** A claim that {@code reusesReads} may fail on damage that had ended before any of the queued requests. */
    void recordClaimStart(boolean reusesReads) {
        countBeforeClaim = reusesReads ? 0 : queued.size();
    }

    /** Fails the requests that preceded the claim, whose failure therefore applies to them. */
    void failRequestsBeforeClaim(Function<Request, ContainerException> toError) {
        for (; countBeforeClaim > 0; countBeforeClaim--) {
            Request request = queued.remove();
            request.fail().accept(toError.apply(request));
        }
    }

    /** Fails all requests except handoffs, which wait for the claim. */
    void failClientRequests(ContainerException error) {
        drainTo(request -> {
            if (request.kind() == RequestKind.HANDOFF) {
                queued.add(request);
            } else {
                request.fail().accept(error);
            }
        });
    }

    /** Passes each request to {@code dispatcher} once. That may queue it again, or drain the queue itself. */
    void drainTo(Consumer<Request> dispatcher) {
        countBeforeClaim = 0;
        for (int count = queued.size(); count > 0 && !queued.isEmpty(); count--) {
            dispatcher.accept(queued.remove());
        }
    }
}
