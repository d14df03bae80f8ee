package io.epochstore.client.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.epochstore.client.call.UnaryMethod;
import io.epochstore.client.route.CallDispatcher;
import io.epochstore.client.route.RoutingTable;
import io.epochstore.client.route.UnaryOperation;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ListSegmentsRequest;
import io.epochstore.protocol.v1.ListSegmentsResponse;
import io.epochstore.protocol.v1.SegmentDescription;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the paged listings of all containers into one stream in name order. It holds one page per container. */
public final class SegmentListing {
    private static final UnaryMethod<ListSegmentsRequest, ListSegmentsResponse> LIST =
            UnaryMethod.ofQuery(SegmentServiceGrpc.getListSegmentsMethod(), ListSegmentsResponse::getError);
    private static final Comparator<SegmentDescription> NAME_ORDER =
            Comparator.comparing(SegmentDescription::getNameBytes, ByteString.unsignedLexicographicalComparator());
    private static final int MAX_BUFFERED_SEGMENTS = 65_536;

    private final CallDispatcher dispatcher;
    private final RoutingTable routes;
    private final String namePrefix;
    private final Duration timeout;

    public SegmentListing(CallDispatcher dispatcher, RoutingTable routes, String namePrefix, Duration timeout) {
        this.dispatcher = dispatcher;
        this.routes = routes;
        this.namePrefix = namePrefix;
        this.timeout = timeout;
    }

    public Stream<SegmentDescription> streamSegments() {
        // Encoding would replace an unpaired surrogate with a question mark, which matches other names.
        if (!UTF_8.newEncoder().canEncode(namePrefix)) {
            throw dispatcher
                    .getExceptions()
                    .createRefusal(ErrorReason.INVALID_ARGUMENT, "namePrefix contains an unpaired surrogate");
        }
        List<ContainerIterator> containers = IntStream.range(0, routes.getContainerCount())
                .mapToObj(ContainerIterator::new)
                .toList();
        return Streams.stream(new MergedIterator(containers));
    }

    /** A merge drops an iterator that throws, and would continue without its segments. So a failure is permanent. */
    private static final class MergedIterator implements Iterator<SegmentDescription> {
        private final Iterator<SegmentDescription> merged;
        private @Nullable RuntimeException failure;

        MergedIterator(List<ContainerIterator> containers) {
            merged = Iterators.mergeSorted(containers, NAME_ORDER);
        }

        @Override
        public boolean hasNext() {
            return failure != null || merged.hasNext();
        }

        @Override
        public SegmentDescription next() {
            if (failure != null) {
                throw failure;
            }
            try {
                return merged.next();
            } catch (RuntimeException exception) {
                failure = exception;
                throw exception;
            }
        }
    }

    private CompletableFuture<ListSegmentsResponse> requestPage(int containerId, String startAfterName) {
        ListSegmentsRequest request = ListSegmentsRequest.newBuilder()
                .setContainerId(containerId)
                .setNamePrefix(namePrefix)
                .setStartAfterName(startAfterName)
                .setPageSize(
                        Math.min(MAX_BUFFERED_SEGMENTS / routes.getContainerCount(), ProtocolLimits.MAX_LIST_PAGE_SIZE))
                .build();
        return UnaryOperation.send(dispatcher, () -> routes.getRoute(containerId), LIST, request, timeout);
    }

    private final class ContainerIterator extends AbstractIterator<SegmentDescription> {
        private final int containerId;
        private CompletableFuture<ListSegmentsResponse> page;
        private int index;

        ContainerIterator(int containerId) {
            this.containerId = containerId;
            this.page = requestPage(containerId, "");
        }

        @Override
        protected @Nullable SegmentDescription computeNext() {
            ListSegmentsResponse response = dispatcher.awaitResult(page);
            if (index == response.getSegmentsCount()) {
                return endOfData();
            }
            SegmentDescription segment = response.getSegments(index++);
            if (index == response.getSegmentsCount() && response.getHasMore()) {
                page = requestPage(containerId, segment.getName());
                index = 0;
            }
            return segment;
        }
    }
}
