package io.epochstore.server.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.epochstore.client.AppendResult;
import io.epochstore.client.SegmentInfo;
import io.epochstore.runtime.Futures;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the clients and the observers of one run recorded. Times count from the start of the run. */
final class History {
    private final Simulation simulation;
    private final ListMultimap<Class<?>, Event> eventsByType = ArrayListMultimap.create();
    private final Map<Long, SegmentContent> finalContents = new TreeMap<>();
    private Duration requestTimeout = Duration.ZERO;

    sealed interface Event {}

    /** One call of the client's API. */
    static final class Call<T> implements Event {
        enum Kind {
            /** An append, or any other request about a segment. */
            REQUEST,
            /** An append or open of a writer that another one may fence. */
            CONTENDED_REQUEST,
            CONNECT,
            ADMINISTRATIVE,
            SUBSCRIPTION,
            /** A task of the workload, with its blocking calls. */
            TASK
        }

        final Kind kind;
        final String clientHost;
        final Duration startTime;
        private final String description;

        @Nullable
        Duration endTime;

        @Nullable
        T result;

        @Nullable
        Throwable failure;

        private Call(Kind kind, String description, String clientHost, Duration startTime) {
            this.clientHost = clientHost;
            this.kind = kind;
            this.description = description;
            this.startTime = startTime;
        }

        Duration getDuration() {
            return requireNonNull(endTime).minus(startTime);
        }

        @Override
        public String toString() {
            return "%s by %s from %s to %s%s"
                    .formatted(description, clientHost, startTime, endTime, failure == null ? "" : ": " + failure);
        }
    }

    /**
     * One submission of a payload.
     *
     * @param call null if the caller completed or cancelled the future, which hides the result
     * @param resent whether a resumed writer submitted it
     */
    record Append(Payload payload, @Nullable Call<AppendResult> call, boolean resent) implements Event {
        boolean isAcknowledged() {
            return call != null && call.result != null;
        }
    }

    /** A flush or close that returned normally after {@code lastPayload}, and the segment's length directly afterwards. */
    record Flush(Payload lastPayload, Call<SegmentInfo> nextInfo) implements Event {}

    record Read(long segmentId, long offset, int maxLength, long acknowledgedLength, Call<ByteString> call)
            implements Event {}

    record Delivery(long offset, ByteString data) {}

    /**
     * A subscription.
     *
     * @param closed whether the application may close it, or its client, before the segment ends
     * @param failingDeliveryCount the listener throws in the call with this number, counted from 1
     */
    record Tail(
            long segmentId,
            long startOffset,
            boolean closed,
            int failingDeliveryCount,
            List<Delivery> deliveries,
            Call<Long> completion)
            implements Event {}

    /** An assignment in which two live members have {@code nodeId}. */
    record DuplicateMembers(String nodeId, Duration time) implements Event {}

    /** A successful drain, and how many containers the processes of {@code nodeId} owned when it returned. */
    record Drain(String nodeId, long ownedContainerCount) implements Event {}

    /** An attempt of a misconfigured node to create the epoch record at {@code key}. */
    record MisconfiguredClaim(String key) implements Event {}

    record ConvergenceTimeout(String assignment) implements Event {}

    /** A member that lost its live state, or a container without a handoff. */
    record Failover(String host, Duration time) implements Event {}

    /** An injected fault, which justifies a failover of {@code faultyHosts}. */
    record Fault(FaultKind kind, List<String> faultyHosts, Duration startTime, Duration duration) implements Event {}

    /** An exception that a process logged at the error level, where no caller could receive it. */
    record LoggedException(String message) implements Event {}

    /** A part of the message of a {@link LoggedException} that the fault of a script causes. */
    record ExpectedException(String messagePart) implements Event {}

    History(Simulation simulation) {
        this.simulation = simulation;
    }

    void addEvent(Event event) {
        eventsByType.put(event.getClass(), event);
    }

    <E extends Event> List<E> getEvents(Class<E> type) {
        return eventsByType.get(type).stream().map(type::cast).toList();
    }

    List<Call<?>> getCalls() {
        return eventsByType.get(Call.class).stream()
                .<Call<?>>map(call -> (Call<?>) call)
                .toList();
    }

    /** Returns the calls that the request timeout limits. */
    List<Call<?>> getRequests() {
        return getCalls().stream()
                .filter(call -> call.kind == Call.Kind.REQUEST || call.kind == Call.Kind.CONTENDED_REQUEST)
                .toList();
    }

    /** Records a call that starts now and ends with {@code future}. */
    <T> Call<T> recordCall(Call.Kind kind, String description, CompletableFuture<T> future) {
        var call = new Call<T>(kind, description, simulation.getCurrentProcessName(), simulation.getElapsedTime());
        Futures.addCallback(future, result -> call.result = result, failure -> call.failure = failure);
        Futures.addListener(future, () -> call.endTime = simulation.getElapsedTime());
        addEvent(call);
        return call;
    }

    /** Returns the run's fault if it had only one, so that a healthy and reachable node always existed. */
    Optional<Fault> findSingleFault() {
        return Optional.of(getEvents(Fault.class))
                .filter(faults -> faults.size() == 1)
                .map(List::getFirst);
    }

    void setRequestTimeout(Duration timeout) {
        requestTimeout = timeout;
    }

    Duration getRequestTimeout() {
        return requestTimeout;
    }

    void setFinalContent(long segmentId, ByteString content) {
        finalContents.put(segmentId, new SegmentContent(content));
    }

    SegmentContent getFinalContent(long segmentId) {
        return finalContents.get(segmentId);
    }

    Map<Long, SegmentContent> getFinalContents() {
        return finalContents;
    }
}
