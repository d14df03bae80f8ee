package io.epochstore.server.rpc.append;

import static io.epochstore.protocol.Routing.getContainerOfSegment;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.Append;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendResults;
import io.epochstore.core.api.SegmentStore;
import io.epochstore.protocol.v1.AppendHeader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The appends of one request to one container. Not thread-safe.
 *
 * <p>Their payloads are copied to a buffer of their own. A container that waits for the store then holds only the memory
 * that it has charged, where a slice would keep whole socket buffers and other containers' payloads.
 */
final class ContainerBatch {
    private final int containerId;
    private final ByteBuf records = Unpooled.buffer();
    private final ImmutableLongArray.Builder requestIds = ImmutableLongArray.builder();
    private int payloadBytes;
    private ByteBuf payloads = Unpooled.EMPTY_BUFFER;

    /** Consecutive appends to one container, whose payloads are copied together. */
    private record Run(ContainerBatch batch, List<AppendHeader> headers, int payloadBytes) {}

    private ContainerBatch(int containerId) {
        this.containerId = containerId;
    }

    /** Passes each container's part of {@code request} to {@code action}. A batch is valid only during that call. */
    static void splitRequest(ReceivedAppends request, ByteBufAllocator allocator, Consumer<ContainerBatch> action) {
        IntObjectMap<ContainerBatch> batches = new IntObjectHashMap<>();
        List<Run> runs = splitIntoRuns(request.getHeaders(), batches);
        try {
            batches.values()
                    .forEach(batch -> batch.payloads = allocator.buffer(batch.payloadBytes, batch.payloadBytes));
            runs.forEach(run -> run.batch.readRun(run, request));
            batches.values().forEach(action);
        } finally {
            batches.values().forEach(batch -> batch.payloads.release());
        }
    }

    int getContainerId() {
        return containerId;
    }

    ImmutableLongArray getRequestIds() {
        return requestIds.build();
    }

    CompletableFuture<AppendResults> appendTo(SegmentStore container) {
        return container.append(
                new AppendColumns(records, 0, records.writerIndex() / AppendColumns.RECORD_BYTES, payloads, 0));
    }

    /** Also adds the runs' sizes to their {@code batches}. */
    private static List<Run> splitIntoRuns(List<AppendHeader> headers, IntObjectMap<ContainerBatch> batches) {
        List<Run> runs = new ArrayList<>();
        for (int index = 0; index < headers.size(); ) {
            int startIndex = index;
            int containerId = getContainerOfSegment(headers.get(index).getSegmentId());
            int payloadBytes = 0;
            while (index < headers.size()
                    && getContainerOfSegment(headers.get(index).getSegmentId()) == containerId) {
                payloadBytes += headers.get(index++).getLength();
            }
            ContainerBatch batch = batches.computeIfAbsent(containerId, ContainerBatch::new);
            batch.payloadBytes += payloadBytes;
            runs.add(new Run(batch, headers.subList(startIndex, index), payloadBytes));
        }
        return runs;
    }

    private void readRun(Run run, ReceivedAppends request) {
        request.readPayload(payloads, run.payloadBytes);
        for (AppendHeader header : run.headers) {
            requestIds.add(header.getRequestId());
            AppendColumns.writeRecord(
                    records,
                    header.getSegmentId(),
                    header.getWriterIdHigh(),
                    header.getWriterIdLow(),
                    header.getGeneration(),
                    header.getSequence(),
                    header.getAcknowledgedSequence(),
                    toExpectedOffset(header),
                    header.getLength(),
                    header.getCrc32C());
        }
    }

    /** A negative offset from the client must be refused, and not be mistaken for {@link Append#ANY_OFFSET}. */
    private static long toExpectedOffset(AppendHeader header) {
        if (!header.hasExpectedOffset()) {
            return Append.ANY_OFFSET;
        }
        return header.getExpectedOffset() == Append.ANY_OFFSET ? Long.MIN_VALUE : header.getExpectedOffset();
    }
}
