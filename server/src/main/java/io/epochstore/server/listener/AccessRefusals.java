package io.epochstore.server.listener;

import io.epochstore.protocol.UserText;
import io.epochstore.server.metrics.LogRateLimiter;
import io.grpc.Status;
import io.grpc.StatusException;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.SocketAddress;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts and logs the calls that a listener refuses with one status code. Thread-safe. */
final class AccessRefusals {
    private static final Logger LOG = LoggerFactory.getLogger(AccessRefusals.class);

    private final Status.Code code;
    private final LongAdder refusalCount = new LongAdder();
    private final LogRateLimiter logLimiter = new LogRateLimiter(System::nanoTime);

    AccessRefusals(Status.Code code) {
        this.code = code;
    }

    /** Records the refusal of {@code call}, and returns its status. */
    StatusException recordRefusal(SegmentGateway.CallStart call, String reason) {
        recordRefusal(call.method().getFullMethodName(), call.remoteAddress(), reason);
        return code.toStatus().withDescription(UserText.sanitizeText(reason)).asException();
    }

    void recordRefusal(String methodName, @Nullable SocketAddress remoteAddress, String reason) {
        refusalCount.increment();
        if (logLimiter.tryAcquire()) {
            LOG.warn(
                    "Refused the credentials of {} from {} with {}: {}; {} such refusals so far",
                    methodName,
                    remoteAddress,
                    code,
                    UserText.sanitizeText(reason),
                    refusalCount.sum());
        }
    }

    void registerMetrics(MeterRegistry registry) {
        FunctionCounter.builder("epochstore.access.refusals", refusalCount, LongAdder::doubleValue)
                .description("Calls that were refused for their credentials")
                .tag("status", code.name())
                .register(registry);
    }
}
