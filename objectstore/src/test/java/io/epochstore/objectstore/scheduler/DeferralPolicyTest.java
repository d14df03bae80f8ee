package io.epochstore.objectstore.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.http.ResponseDeferral;
import io.epochstore.objectstore.http.UploadPacing;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeferralPolicyTest {
    private static final RetryPolicy RETRIES = RetryPolicy.UNLIMITED;

    private final Environment environment = SystemEnvironment.create();
    private final StoreScheduler scheduler = new StoreScheduler(new InMemoryObjectStore(), environment, () -> 1, null);
    private final StoreSession session = scheduler.openSession(RETRIES);
    private final DeferralPolicy policy = new DeferralPolicy();
    private final HedgePolicy noHedges = new HedgePolicy(HedgePolicy.NEVER, () -> false, 0);

    @ParameterizedTest
    @CsvSource({
        "APPEND, 50, 80",
        "APPEND, 24, 0",
        "APPEND, 900, 130",
        "CHECKPOINT, 50, 80",
        "COMPACTION, 50, 80",
        "TAKEOVER, 50, 0",
        "QUERY, 50, 0",
        "PROMOTED, 50, 0"
    })
    void delayFollowsTheClassAndTheMedian(RequestClass requestClass, long medianMillis, long expectedMillis) {
        recordAnswers(session, requestClass, medianMillis);
        assertThat(getDelayMillis(createRequest(session, requestClass), noHedges))
                .isEqualTo(expectedMillis);
    }

    @ParameterizedTest
    @CsvSource({"true, 25, 55", "true, 14, 0", "false, 25, 0"})
    void readOfAnAppendIsDelayedOnlyIfItIsDeferrableAndSlow(
            boolean deferrable, long medianMillis, long expectedMillis) {
        Supplier<Request<?>> factory = () -> new Request.Read(session, "key", ByteRange.of(0, 1), 1);
        recordAnswers(session, RequestClass.APPEND, 50);
        policy.recordAnswer(
                new Attempt<>(
                        RequestTag.callDeferrable(factory),
                        RequestClass.APPEND,
                        0,
                        false,
                        new ResponseDeferral(0),
                        UploadPacing.NONE),
                Duration.ofMillis(medianMillis).toNanos());
        assertThat(getDelayMillis(deferrable ? RequestTag.callDeferrable(factory) : factory.get(), noHedges))
                .isEqualTo(expectedMillis);
    }

    @Test
    void journalRecordIsUrgent() {
        recordAnswers(session, RequestClass.APPEND, 50);
        var record = new Request.Create(session, "key", Unpooled.wrappedBuffer(new byte[1]));
        assertThat(getDelayMillis(record, noHedges)).isZero();
    }

    @Test
    void firstLogPutsOfAnOwnerAreUrgent() {
        recordAnswers(session, RequestClass.APPEND, 50);
        assertThat(getDelayMillis(createRequest(scheduler.openSession(RETRIES), RequestClass.APPEND), noHedges))
                .isZero();
    }

    @Test
    void standaloneSessionDefersNothing() {
        var standalone = StoreSession.openStandalone(new InMemoryObjectStore(), environment, RETRIES);
        recordAnswers(standalone, RequestClass.APPEND, 50);
        assertThat(getDelayMillis(createRequest(standalone, RequestClass.APPEND), noHedges))
                .isZero();
    }

    @Test
    void retryIsUrgent() {
        recordAnswers(session, RequestClass.APPEND, 50);
        Request<?> request = createRequest(session, RequestClass.APPEND);
        request.failureCount = 1;
        assertThat(getDelayMillis(request, noHedges)).isZero();
    }

    @Test
    void delayEndsBeforeTheHedge() {
        recordAnswers(session, RequestClass.APPEND, 50);
        var hedges = new HedgePolicy(Duration.ofMillis(75), () -> false, 0);
        assertThat(getDelayMillis(createRequest(session, RequestClass.APPEND), hedges))
                .isEqualTo(55);
    }

    private long getDelayMillis(Request<?> request, HedgePolicy hedges) {
        return Duration.ofNanos(policy.getDelayNanos(request, hedges)).toMillis();
    }

    private void recordAnswers(StoreSession owner, RequestClass requestClass, long latencyMillis) {
        for (int index = 0; index < 8; index++) {
            policy.recordAnswer(
                    new Attempt<>(
                            createRequest(owner, requestClass),
                            requestClass,
                            0,
                            false,
                            new ResponseDeferral(0),
                            UploadPacing.NONE),
                    Duration.ofMillis(latencyMillis).toNanos());
        }
    }

    private static Request<?> createRequest(StoreSession owner, RequestClass requestClass) {
        Supplier<Request<?>> factory = () -> new Request.Create(owner, "key", Unpooled.wrappedBuffer(new byte[1]));
        return requestClass == RequestClass.APPEND ? RequestTag.callDeferrable(factory) : requestClass.call(factory);
    }
}
