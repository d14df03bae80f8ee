package io.epochstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstore.protocol.v1.PingRequest;
import io.epochstore.protocol.v1.PingResponse;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.server.listener.ListenerLimits;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.security.ListenerSecurity;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The order in which a listener starts the calls of its tenants. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FairCallTest {
    private static final int CALL_COUNT = 3000;
    private static final long LIGHT_SEGMENT_ID = 1;

    private final CompletableFuture<Void> started = new CompletableFuture<>();
    private final AtomicInteger heavyCount = new AtomicInteger();

    /** The listener has two event loops, so the first and the third connection share one. */
    @Test
    void backlogOfOneTenantDelaysNeitherItsPingsNorOtherTenants() throws Exception {
        try (var listener = new TestListener(ListenerSecurity.NONE, new ListenerLimits(10, 4096), new SlowService());
                var heavy = new RawConnection(listener.getPort());
                var second = new RawConnection(listener.getPort());
                var third = new RawConnection(listener.getPort())) {
            for (int index = 0; index < CALL_COUNT; index++) {
                heavy.startCall(SegmentServiceGrpc.getReadMethod());
                heavy.sendLastRequest(new byte[0]);
            }
            started.join();

            for (RawConnection light : List.of(second, third)) {
                light.startCall(SegmentServiceGrpc.getReadMethod());
                light.sendLastRequest(ReadRequest.newBuilder()
                        .setSegmentId(LIGHT_SEGMENT_ID)
                        .build()
                        .toByteArray());
                light.skipData(1);
            }
            heavy.startCall(SegmentServiceGrpc.getPingMethod());
            heavy.sendLastRequest(new byte[0]);
            heavy.skipData(1);

            assertThat(heavyCount).hasValueLessThan(CALL_COUNT * 2 / 3);
        }
    }

    /** A read of the heavy tenant takes 2 ms of its event loop, and gets no response. */
    private final class SlowService extends SegmentServiceGrpc.SegmentServiceImplBase {
        @Override
        public void ping(PingRequest request, StreamObserver<PingResponse> responses) {
            Calls.completeCall(responses, PingResponse.getDefaultInstance());
        }

        @Override
        public void read(ReadRequest request, StreamObserver<ReadResponse> responses) {
            if (request.getSegmentId() == LIGHT_SEGMENT_ID) {
                Calls.completeCall(responses, ReadResponse.getDefaultInstance());
                return;
            }
            heavyCount.incrementAndGet();
            started.complete(null);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
        }
    }
}
