package io.epochstore.objectstore.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class RequestQueueTest {
    @Test
    void sessionIsBackloggedByACreateAtOnceAndByAPermitAfterALongWait() {
        var scheduler = new StoreScheduler(new InMemoryObjectStore(), SystemEnvironment.create(), () -> 1, null);
        StoreSession creating = scheduler.openSession(RetryPolicy.UNLIMITED);
        var queue = new RequestQueue();
        queue.addRequest(new Request.Create(creating, "journal", Unpooled.EMPTY_BUFFER));
        queue.addRequest(new Request.Permit(creating, "log"));
        queue.addRequest(new Request.Permit(scheduler.openSession(RetryPolicy.UNLIMITED), "log"));

        assertThat(queue.countBackloggedSessions(RateLimit.APPEND_WAIT_NANOS - 1))
                .isEqualTo(1);
        assertThat(queue.countBackloggedSessions(RateLimit.APPEND_WAIT_NANOS)).isEqualTo(2);
    }
}
