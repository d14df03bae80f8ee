package io.epochstore.harness.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toCollection;

import io.epochstore.harness.report.JsonFiles;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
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

    /** Ends the exchange of a failure if a machine is lost. It must exceed the time between the machines' starts. */
    private static final Duration FAILURE_TIMEOUT = Duration.ofMinutes(2);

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
            String text = JsonFiles.formatValue(result);
            var _ = pollUntilPresent(
                    () -> Optional.of(createText(formatKey(step, member), text)), () -> "the controller");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot encode the result of " + formatKey(step, member), e);
        }
    }

    void awaitStep(Step step, List<Member> members) throws InterruptedException {
        Set<String> missingKeys = formatKeys(step, members);
        var _ = pollUntilPresent(() -> removePresentKeys(step, missingKeys), missingKeys::toString);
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

    /** Tells the other machines that the run has failed, and that {@code members} have finished. The first failure stays. */
    void recordFailure(String description, List<Member> members) throws InterruptedException {
        var _ = pollWithTimeout(
                () -> {
                    var _ = createText(FAILURE_KEY, description);
                    return Optional.of(formatKeys(Step.FINISHED, members).stream()
                            .map(key -> createText(key, "false"))
                            .toList());
                },
                () -> "the controller",
                FAILURE_TIMEOUT);
    }

    /** A machine that starts after the bucket has gone could not tell a failed run from one that has not begun. */
    void awaitFailureNoticed(List<Member> members) throws InterruptedException {
        Set<String> missingKeys = formatKeys(Step.FINISHED, members);
        var _ = pollWithTimeout(
                () -> removePresentKeys(Step.FINISHED, missingKeys), missingKeys::toString, FAILURE_TIMEOUT);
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

    private static Set<String> formatKeys(Step step, List<Member> members) {
        return members.stream().map(member -> formatKey(step, member)).collect(toCollection(LinkedHashSet::new));
    }

    private Optional<String> readText(String key) {
        return bucket.readBytes(key, ByteRange.all()).map(bytes -> new String(bytes, UTF_8));
    }

    private CreateResult createText(String key, String text) {
        return bucket.create(key, Unpooled.wrappedBuffer(text.getBytes(UTF_8)));
    }

    /** Returns an empty result while any of {@code missingKeys} remains. */
    private Optional<Set<String>> removePresentKeys(Step step, Set<String> missingKeys) {
        String cursor = null;
        do {
            ListPage page = bucket.list(step + "/", cursor);
            page.objects().forEach(entry -> missingKeys.remove(entry.key()));
            cursor = page.nextCursor();
        } while (cursor != null);
        return Optional.of(missingKeys).filter(Set::isEmpty);
    }

    private <T> T pollUntilPresent(Supplier<Optional<T>> request, Supplier<String> describeWait)
            throws InterruptedException {
        return pollWithTimeout(request, describeWait, STEP_TIMEOUT)
                .orElseThrow(() -> new IllegalStateException("timed out after %s hours while waiting for %s"
                        .formatted(STEP_TIMEOUT.toHours(), describeWait.get())));
    }

    private <T> Optional<T> pollWithTimeout(
            Supplier<Optional<T>> request, Supplier<String> describeWait, Duration timeout)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        for (long pollCount = 1; ; pollCount++) {
            Optional<T> result = tryRequest(request);
            if (result.isPresent() || System.nanoTime() - startNanos >= timeout.toNanos()) {
                return result;
            }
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
