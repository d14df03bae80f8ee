package io.epochstore.client;

import com.google.protobuf.MessageLite;
import io.epochstore.client.call.FrameClientCall;
import io.epochstore.protocol.v1.AppendReply;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.OpenWriterReply;
import io.epochstore.protocol.v1.OpenWriterRequest;
import io.epochstore.protocol.v1.OpenWriterResponse;
import io.epochstore.protocol.v1.PingRequest;
import io.epochstore.protocol.v1.PingResponse;
import io.epochstore.protocol.v1.RoutingUpdate;
import io.epochstore.protocol.v1.WatchRoutesRequest;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A node behind a link of limited rate, on a virtual clock. Tasks run on the test's thread while it blocks in the client. */
final class SimulatedLink implements NodeTransport {
    static final String ADDRESS = "node:7400";

    private static final int STEPS_PER_SECOND = 10;
    private static final Duration STEP = Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND);

    /** A full socket becomes writable again only when it has this much room. */
    private static final int SOCKET_WRITE_BYTES = 1 << 20;

    private final int containerCount;
    private final RandomGenerator random = new Random(1);
    private final Queue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::serial));
    private final List<SimulatedCall<?, ?>> appendCalls = new ArrayList<>();
    private long nowNanos;
    private long taskCount;
    private long bytesPerSecond;

    private record Task(long dueNanos, long serial, Runnable action) {}

    SimulatedLink(int containerCount) {
        this.containerCount = containerCount;
        execute(this::transmitAppends);
    }

    void setRate(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    void advanceClock(Duration duration) {
        var elapsed = new CompletableFuture<Boolean>();
        var unused = schedule(duration, () -> elapsed.complete(true));
        awaitCompletion(elapsed);
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        var unused = schedule(Duration.ZERO, task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable action) {
        var task = new Task(nowNanos + Math.max(0, delay.toNanos()), taskCount++, action);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    @Override
    public void executeCallback(Runnable callback) {
        execute(callback);
    }

    @Override
    public void awaitCompletion(CompletableFuture<?> future) {
        while (!future.isDone()) {
            Task task = tasks.remove();
            nowNanos = task.dueNanos();
            task.action().run();
        }
    }

    @Override
    public Channel getChannel(String address, int connectionIndex) {
        return new Channel() {
            @Override
            public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
                return new SimulatedCall<>(method);
            }

            @Override
            public String authority() {
                return address;
            }
        };
    }

    /** Divides the rate between the connections that have bytes to send. As with TCP, the shares are unequal. */
    private void transmitAppends() {
        List<SimulatedCall<?, ?>> busyCalls =
                appendCalls.stream().filter(call -> !call.requests.isEmpty()).toList();
        int totalWeight = busyCalls.stream().mapToInt(this::getWeight).sum();
        busyCalls.forEach(
                call -> call.transmitBytes(bytesPerSecond / STEPS_PER_SECOND * getWeight(call) / totalWeight));
        var unused = schedule(STEP, this::transmitAppends);
    }

    private int getWeight(SimulatedCall<?, ?> call) {
        return appendCalls.indexOf(call) == 1 ? 1 : 3;
    }

    private final class SimulatedCall<Q, R> extends ClientCall<Q, R> {
        private final MethodDescriptor<Q, R> method;
        private final Queue<AppendRequest> requests = new ArrayDeque<>();
        private Listener<R> listener = new Listener<>() {};
        private long unsentBytes;
        private long requestBytes;
        private boolean full;

        SimulatedCall(MethodDescriptor<Q, R> method) {
            this.method = method;
        }

        @Override
        public void start(Listener<R> listener, Metadata headers) {
            this.listener = listener;
        }

        @Override
        public boolean isReady() {
            return !full;
        }

        @Override
        public void sendMessage(Q message) {
            if (message instanceof AppendRequest request) {
                if (!appendCalls.contains(this)) {
                    appendCalls.add(this);
                }
                requests.add(request);
                requestBytes += request.getPayload().size();
                unsentBytes += request.getPayload().size();
                full |= unsentBytes >= FrameClientCall.SEND_BUFFER_BYTES + SOCKET_WRITE_BYTES;
            } else if (message instanceof OpenWriterRequest request) {
                var reply = OpenWriterReply.newBuilder().setGeneration(1).build();
                sendResponse(OpenWriterResponse.newBuilder()
                        .addAllReplies(Collections.nCopies(request.getWritersCount(), reply))
                        .build());
            } else if (message instanceof PingRequest) {
                sendResponse(PingResponse.getDefaultInstance());
            } else if (message instanceof WatchRoutesRequest) {
                sendRoutes();
                sendHeartbeats();
            }
        }

        @Override
        public void request(int messageCount) {}

        @Override
        public void halfClose() {}

        @Override
        public void cancel(@Nullable String message, @Nullable Throwable cause) {
            appendCalls.remove(this);
        }

        private void transmitBytes(long sizeBytes) {
            unsentBytes = Math.max(0, unsentBytes - sizeBytes);
            while (!requests.isEmpty()
                    && requestBytes - requests.element().getPayload().size() >= unsentBytes) {
                AppendRequest request = requests.remove();
                requestBytes -= request.getPayload().size();
                var response = AppendResponse.newBuilder();
                request.getAppendsList()
                        .forEach(header ->
                                response.addReplies(AppendReply.newBuilder().setRequestId(header.getRequestId())));
                sendResponse(response.build());
            }
            if (full && unsentBytes < FrameClientCall.SEND_BUFFER_BYTES) {
                full = false;
                listener.onReady();
            }
        }

        private void sendRoutes() {
            var update = RoutingUpdate.newBuilder()
                    .setClusterId("cluster")
                    .setContainerCount(containerCount)
                    .addNodeAddresses(ADDRESS);
            for (int containerId = 0; containerId < containerCount; containerId++) {
                update.addRoutesBuilder()
                        .setContainerId(containerId)
                        .setEpoch(1)
                        .setServing(true)
                        .setNodeId("node")
                        .setAddress(ADDRESS);
            }
            sendResponse(update.build());
        }

        private void sendHeartbeats() {
            sendResponse(RoutingUpdate.getDefaultInstance());
            var unused = schedule(STEP, this::sendHeartbeats);
        }

        private void sendResponse(MessageLite response) {
            listener.onMessage(method.parseResponse(response.toByteString().newInput()));
        }
    }
}
