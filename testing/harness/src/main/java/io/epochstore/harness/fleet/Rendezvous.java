package io.epochstore.harness.fleet;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.harness.report.JsonFiles;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The bucket in which the members of a run record each step that they have finished, with its result as JSON. It holds no
 * commands. Thread-safe; methods block, also while the bucket is unreachable, as in a partition or before it has started.
 */
final class Rendezvous implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final int POLLS_PER_REPORT = 120;

    /** Ends the run if a machine is lost. It must exceed the longest load and its settling. */
    private static final Duration STEP_TIMEOUT = Duration.ofHours(8);

    private static final String FAILURE_KEY = "failure";

    /** The steps of a run, in order. */
    enum Step {
        STARTED,
        HISTORY_PLANNED,
        HISTORY_SAVED,
        FORMATTED,
        PREPARED,
        WARMUP_CHOSEN,
        WARMUP_DRAINED,
        WINDOW_CHOSEN,
        CPU_MEASURED,
        LOAD_DRAINED,
        SETTLED,
        STOPPED,
        RESTARTED,
        CHECKED,
        REPORTED,
        FINISHED
    }

    private final S3Stores connections;
    private final ObjectStore bucket;
    private final Consumer<String> progressListener;
    private final Set<String> reportedWaits = ConcurrentHashMap.newKeySet();

    /** {@code progressListener} learns whom a long wait is for. */
    Rendezvous(String storeUri, Consumer<String> progressListener) {
        this.progressListener = progressListener;
        connections = S3Stores.open(
                StoreUri.parseList(storeUri), SystemEnvironment.create(), ByteBufAllocator.DEFAULT, "bench-fleet");
        bucket = connections.getStore();
    }

    void recordStep(Step step, Member member) throws InterruptedException {
        recordStep(step, member, true);
    }

    void recordStep(Step step, Member member, Object result) throws InterruptedException {
        try {
            byte[] content = JsonFiles.formatValue(result).getBytes(UTF_8);
            var _ = pollUntilPresent(
                    () -> Optional.of(bucket.create(formatKey(step, member), Unpooled.wrappedBuffer(content))),
                    () -> "the controller");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot encode the result of " + formatKey(step, member), e);
        }
    }

    void awaitStep(Step step, List<Member> members) throws InterruptedException {
        Set<String> missingKeys = new LinkedHashSet<>();
        members.forEach(member -> missingKeys.add(formatKey(step, member)));
        var _ = pollUntilPresent(
                () -> {
                    String cursor = null;
                    do {
                        ListPage page = bucket.list(step + "/", cursor);
                        page.objects().forEach(entry -> missingKeys.remove(entry.key()));
                        cursor = page.nextCursor();
                    } while (cursor != null);
                    return Optional.of(missingKeys).filter(Set::isEmpty);
                },
                missingKeys::toString);
    }

    <T> T awaitResult(Step step, Member member, Class<T> type) throws InterruptedException {
        String key = formatKey(step, member);
        try {
            return JsonFiles.parseValue(pollUntilPresent(() -> readText(key), () -> key), type);
        } catch (IOException e) {
            throw new UncheckedIOException(key + " is not a " + type.getSimpleName(), e);
        }
    }

    <T> List<T> awaitResults(Step step, List<Member> members, Class<T> type) throws InterruptedException {
        awaitStep(step, members);
        List<T> results = new ArrayList<>();
        for (Member member : members) {
            results.add(awaitResult(step, member, type));
        }
        return results;
    }

    /** Makes one attempt to tell the other members. The first failure of a run stays. */
    void recordFailure(String description) {
        var _ = tryRequest(
                () -> Optional.of(bucket.create(FAILURE_KEY, Unpooled.wrappedBuffer(description.getBytes(UTF_8)))));
    }

    /** Makes one attempt. */
    Optional<String> findFailure() {
        return tryRequest(() -> readText(FAILURE_KEY));
    }

    @Override
    public void close() {
        connections.close();
    }

    private static String formatKey(Step step, Member member) {
        return step + "/" + member.getName();
    }

    private Optional<String> readText(String key) {
        return bucket.readBytes(key, ByteRange.all()).map(bytes -> new String(bytes, UTF_8));
    }

    private <T> T pollUntilPresent(Supplier<Optional<T>> request, Supplier<String> describeWait)
            throws InterruptedException {
        for (long pollCount = 1; ; pollCount++) {
            Optional<T> result = tryRequest(request);
            if (result.isPresent()) {
                return result.get();
            }
            checkState(
                    pollCount < STEP_TIMEOUT.dividedBy(POLL_INTERVAL),
                    "timed out after %s hours while waiting for %s",
                    STEP_TIMEOUT.toHours(),
                    describeWait.get());
            if (pollCount % POLLS_PER_REPORT == 0 && reportedWaits.add(describeWait.get())) {
                progressListener.accept("waiting for " + describeWait.get());
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static <T> Optional<T> tryRequest(Supplier<Optional<T>> request) {
        try {
            return request.get();
        } catch (ObjectStoreException _) {
            return Optional.empty();
        }
    }
}
