package io.epochstore.core.bucket;

import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Lets a starting node wait through the temporary faults of its store. */
public final class StoreOutages {
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private StoreOutages() {}

    /**
     * Repeats {@code step} without a timeout while a request fails with a retryable error, or a permanent object is
     * reported as absent. A corrupt object gets the usual rereads. Blocks.
     */
    public static <T> T awaitResult(Environment environment, Supplier<T> step) {
        while (true) {
            try {
                return Rereader.withBackoff(environment).rereadOnFailure(step);
            } catch (ObjectStoreException | CorruptObjectException failure) {
                if ((failure instanceof ObjectStoreException request && !request.isRetryable())
                        || (failure instanceof CorruptObjectException object && !object.isMissing())) {
                    throw failure;
                }
                LoggerFactory.getLogger(StoreOutages.class).warn("Waiting for the store: {}", failure.getMessage());
            }
            environment.scheduler().sleep(RETRY_INTERVAL);
        }
    }
}
