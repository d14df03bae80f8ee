package io.epochstore.emulator.http;

import io.epochstore.emulator.control.EmulatorControl;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.Operation;
import io.epochstore.emulator.injection.FaultInjector;
import io.epochstore.emulator.injection.LatencyInjector;
import io.epochstore.emulator.injection.RequestFaults;
import io.epochstore.emulator.injection.RequestLatency;
import io.epochstore.emulator.injection.SharedLink;
import io.epochstore.emulator.s3.Request;
import io.epochstore.emulator.s3.RequestHead;
import io.epochstore.emulator.s3.Response;
import io.epochstore.emulator.s3.S3Error;
import io.epochstore.emulator.s3.S3Exception;
import io.epochstore.emulator.s3.S3Service;
import io.epochstore.emulator.statistics.RequestCounters;
import io.epochstore.emulator.storage.StorageFullException;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a received request through faults, latency, execution and response, blocking the request's own virtual thread.
 * Thread-safe.
 *
 * <p>An operation takes effect in the middle of its service time. As on a real store, other clients can therefore see
 * a write before its response arrives, and a read can be outdated when it arrives.
 */
public final class RequestProcessor {
    private static final Logger LOG = LoggerFactory.getLogger(RequestProcessor.class);
    private static final Set<Operation> READ_OPERATIONS = Set.of(Operation.GET, Operation.HEAD, Operation.LIST);

    private final S3Service service;
    private final LatencyInjector latencies;
    private final FaultInjector faultInjector;
    private final RequestCounters counters;
    private final ControlEndpoint controlEndpoint;

    public RequestProcessor(
            S3Service service,
            LatencyInjector latencies,
            FaultInjector faultInjector,
            RequestCounters counters,
            EmulatorControl control) {
        this.service = service;
        this.latencies = latencies;
        this.faultInjector = faultInjector;
        this.counters = counters;
        this.controlEndpoint = new ControlEndpoint(control);
    }

    /** Counts {@code channel} as a connection of {@code client} until it closes. */
    void countConnection(Channel channel, String client) {
        Runnable removeConnection = counters.getConnections().addConnection(client);
        var _ = channel.closeFuture().addListener(_ -> removeConnection.run());
    }

    void processExchange(Exchange exchange) throws IOException, InterruptedException, ExecutionException {
        Request request = exchange.getRequest();
        RequestHead head = request.head();
        if (ControlEndpoint.isControlRequest(head)) {
            ResponseWriter.sendImmediately(exchange.getChannel(), controlEndpoint.executeRequest(request));
            return;
        }
        counters.recordRequest(head.client(), head.getOperation());
        counters.recordPayload(
                head.client(), head.getOperation(), request.content().getSizeBytes());
        S3Service.Call call;
        try {
            call = service.prepareCall(request);
        } catch (S3Exception e) {
            ResponseWriter.sendImmediately(exchange.getChannel(), e.toResponse());
            return;
        }
        RequestFaults faults = faultInjector.selectFaults(head.client(), head.getOperation(), call.keys());
        if (faults.hasAction(FaultAction.Drop.class)) {
            dropRequest(exchange, faults);
        } else {
            answerCall(exchange, call, faults);
        }
    }

    /** Answers a request that could not be received. */
    void refuseRequest(Channel channel, Exception failure) throws IOException, InterruptedException {
        ResponseWriter.sendImmediately(channel, createErrorResponse(failure));
    }

    private static void dropRequest(Exchange exchange, RequestFaults faults)
            throws InterruptedException, ExecutionException {
        exchange.releaseContent();
        CompletableFuture<Void> disconnection = new CompletableFuture<>();
        exchange.getChannel().closeFuture().addListener(_ -> disconnection.complete(null));
        CompletableFuture.anyOf(faults.getRemoval(FaultAction.Drop.class), disconnection)
                .get();
        ResponseWriter.resetConnection(exchange.getChannel());
    }

    private void answerCall(Exchange exchange, S3Service.Call call, RequestFaults faults)
            throws IOException, InterruptedException, ExecutionException {
        Request request = exchange.getRequest();
        RequestHead head = request.head();
        long uploadBytes = request.content().getSizeBytes() + request.document().length();
        RequestLatency latency = latencies
                .sampleLatency(head.getOperation(), uploadBytes, service.isVirtual(head))
                .multiplyBy(faults.getLatencyMultiplier());
        long serviceStartNanos = exchange.getFirstByteNanos() + latency.getTransferNanos(uploadBytes);
        Optional<SharedLink> link = faults.findLink();
        if (link.isPresent()) {
            long arrivalNanos = exchange.getLastByteNanos() - exchange.getFirstByteNanos();
            serviceStartNanos = Math.max(serviceStartNanos, link.get().awaitTransfer(uploadBytes, arrivalNanos));
        }
        if (faults.hasAction(FaultAction.Hold.class)) {
            faults.getRemoval(FaultAction.Hold.class).get();
            serviceStartNanos = System.nanoTime();
        }
        ResponseWriter.sleepUntil(serviceStartNanos + latency.getServiceNanos(0) / 2);
        // A write takes effect even if its client has disconnected, but an abandoned read would only waste CPU.
        if (READ_OPERATIONS.contains(head.getOperation())
                && !exchange.getChannel().isActive()) {
            return;
        }
        try (Response response = executeCall(exchange, call, faults)) {
            exchange.releaseContent();
            if (head.getOperation() == Operation.GET && response.status() < 300) {
                counters.recordPayload(head.client(), Operation.GET, response.length());
            }
            long responseNanos = serviceStartNanos + latency.getServiceNanos(response.keyCount());
            ResponseWriter.sleepUntil(responseNanos);
            if (faults.hasAction(FaultAction.LoseResponse.class)) {
                ResponseWriter.resetConnection(exchange.getChannel());
                return;
            }
            ResponseWriter writer = new ResponseWriter(exchange.getChannel(), latency, faults);
            long bodyBytes = head.method().equals(HttpMethod.HEAD) ? 0 : response.length();
            writer.sendHeaders(response, bodyBytes);
            // A client that uploads more slowly than the model does not make the emulator late.
            long nowNanos = System.nanoTime();
            counters.recordResponse(Math.min(nowNanos - responseNanos, nowNanos - exchange.getLastByteNanos()));
            if (link.isPresent()) {
                link.get().awaitTransfer(bodyBytes, /* spreadNanos= */ 0);
            }
            writer.sendBody(response, bodyBytes, responseNanos);
        }
    }

    private Response executeCall(Exchange exchange, S3Service.Call call, RequestFaults faults) {
        Optional<Integer> failureStatus = faults.findFailureStatus();
        if (failureStatus.isPresent()) {
            return new S3Exception(S3Error.fromStatus(failureStatus.get()), "injected fault").toResponse();
        }
        try {
            if (faults.hasAction(FaultAction.NonAtomicCreate.class)) {
                long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - exchange.getFirstByteNanos());
                return service.executeNonAtomically(
                        call, exchange.getRequest().head(), System.currentTimeMillis() - ageMillis);
            }
            return call.action().execute();
        } catch (IOException | RuntimeException e) {
            return createErrorResponse(e);
        }
    }

    private Response createErrorResponse(Exception failure) {
        if (failure instanceof S3Exception error) {
            return error.toResponse();
        }
        if (failure instanceof StorageFullException) {
            counters.recordStorageFull();
            LOG.warn("Refused a PUT: {}", failure.getMessage());
            return new S3Exception(S3Error.STORAGE_FULL, String.valueOf(failure.getMessage())).toResponse();
        }
        LOG.error("Request failed", failure);
        return new S3Exception(S3Error.INTERNAL_ERROR, failure.toString()).toResponse();
    }
}
