package io.epochstore.kafka.wire;

import io.epochstore.kafka.batch.ChargedMemory;
import io.epochstore.kafka.partition.PendingLoads;
import io.epochstore.kafka.partition.ProduceWindow;
import io.epochstore.kafka.partition.ProducerRetries;
import io.epochstore.kafka.partition.ReadAhead;
import io.epochstore.server.listener.AuditLog;
import io.epochstore.server.memory.AppendCredits;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.EvictingBudget;
import io.epochstore.server.security.Caller;
import java.net.InetAddress;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The caller of an authenticated connection, and its accounts in the node's budgets.
 *
 * @param requests for request frames and their decompression
 * @param responses for encoded responses other than records
 * @param deliveries for stored records
 * @param waitingHeap for the heap of requests whose duration the client decides. Its charges leave room for other clients
 * @param denialRecorder counts and logs a refusal of the named request
 */
public record Session(
        Caller caller,
        InetAddress clientAddress,
        long acceptNanos,
        CallMemory memory,
        ChargedMemory requests,
        ChargedMemory responses,
        ChargedMemory deliveries,
        EvictingBudget.Account waitingHeap,
        ReadAhead readAhead,
        ProducerRetries producerRetries,
        PendingLoads pendingLoads,
        ProduceWindow produceWindow,
        MetadataRedirection metadataRedirection,
        AppendCredits.Account appendAccount,
        AuditLog auditLog,
        Consumer<String> denialRecorder) {

    public String getTenant() {
        return memory.getTenant();
    }

    void close() {
        readAhead.close();
        waitingHeap.close();
        Stream.of(requests, responses, deliveries)
                .forEach(charged -> charged.account().close());
    }
}
