package io.epochstore.objectstore.s3;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.http.UploadPause;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Tests that only one of several overlapping creates of a new key succeeds. A store may refuse to overwrite an existing
 * object, but evaluate {@code If-None-Match} before it writes and without a lock. Blocks; for one use.
 */
final class AtomicCreateProbe {
    private static final int SIMULTANEOUS_CREATE_COUNT = 4;

    /** The first round opens the connections, so its requests overlap least. */
    private static final int MIN_ROUND_COUNT = 3;

    private static final int MAX_ROUND_COUNT = 20;

    /** Limits the further rounds, and the pause of an upload, for which a store that locks the key makes others wait. */
    private static final Duration TARGET_DURATION = Duration.ofMillis(200);

    /** Time for the store to evaluate the condition of a paused upload. */
    private static final Duration CONDITION_DELAY = Duration.ofMillis(50);

    /** A store may always answer overlapping creates with errors, so a later attempt needs only one success. */
    private static final int STRICT_ATTEMPT_COUNT = 2;

    private static final int HALF_BODY_BYTES = 2048;

    private final S3ObjectStore bucket;
    private final Environment environment;
    private final Scheduler scheduler;
    private final ProbeObjects probes;
    private final List<String> keys = new CopyOnWriteArrayList<>();

    AtomicCreateProbe(S3ObjectStore bucket, Environment environment) {
        this.bucket = bucket;
        this.environment = environment;
        this.scheduler = environment.scheduler();
        this.probes = new ProbeObjects(bucket, environment);
    }

    /** Returns a description of each kind of overlap under which the store failed. */
    List<String> findViolations() {
        CompletableFuture<Boolean> pausedRound =
                scheduler.fork("probe-paused", () -> isAtomic(this::startDuringUpload));
        try {
            List<String> violations = new ArrayList<>();
            if (!areSimultaneousCreatesAtomic()) {
                violations.add("simultaneous PUTs");
            }
            if (!scheduler.await(pausedRound)) {
                violations.add("a fast PUT during a slow one");
            }
            return violations;
        } finally {
            scheduler.awaitCompletion(pausedRound);
            probes.deleteObjects(keys);
        }
    }

    private boolean areSimultaneousCreatesAtomic() {
        long deadlineNanos = environment.clock().nanoTime() + TARGET_DURATION.toNanos();
        return IntStream.range(0, MAX_ROUND_COUNT)
                .takeWhile(
                        round -> round < MIN_ROUND_COUNT || environment.clock().nanoTime() - deadlineNanos < 0)
                .allMatch(_ -> isAtomic(this::startSimultaneously));
    }

    private List<CompletableFuture<CreateResult>> startSimultaneously(String key) {
        return IntStream.range(0, SIMULTANEOUS_CREATE_COUNT)
                .mapToObj(index -> bucket.createAsync(key, createBody(index), scheduler))
                .toList();
    }

    private List<CompletableFuture<CreateResult>> startDuringUpload(String key) {
        var pause = new UploadPause();
        try {
            CompletableFuture<CreateResult> slow =
                    scheduler.fork("probe-upload", () -> bucket.createWithPause(key, createBody(0), pause));
            scheduler.awaitCompletion(CompletableFuture.anyOf(slow, pause.whenPaused()));
            scheduler.sleep(CONDITION_DELAY);
            CompletableFuture<CreateResult> fast = bucket.createAsync(key, createBody(1), scheduler);
            scheduler.awaitCompletion(fast, TARGET_DURATION);
            return List.of(slow, fast);
        } finally {
            pause.resumeUpload();
        }
    }

    /** Runs {@code round} with a new key. The create at each index has the body of that index. */
    private boolean isAtomic(Function<String, List<CompletableFuture<CreateResult>>> round) {
        return RetryPolicy.BOUNDED.callWithRetries(environment, attempt -> {
            String key = probes.generateKey();
            keys.add(key);
            List<CompletableFuture<CreateResult>> creates = round.apply(key);
            creates.forEach(scheduler::awaitCompletion);
            long successCount =
                    creates.stream().filter(AtomicCreateProbe::hasCreated).count();
            if (successCount > 1 || (successCount == 1 && hasUnconfirmedBody(key, creates))) {
                return false;
            }
            if (successCount == 0 || attempt <= STRICT_ATTEMPT_COUNT) {
                creates.forEach(Futures::getCompleted);
            }
            return true;
        });
    }

    private boolean hasUnconfirmedBody(String key, List<CompletableFuture<CreateResult>> creates) {
        Optional<ByteBuf> stored = bucket.readBytes(key, ByteRange.all()).map(Unpooled::wrappedBuffer);
        return IntStream.range(0, creates.size())
                .anyMatch(index -> !hasCreated(creates.get(index)) && stored.equals(Optional.of(createBody(index))));
    }

    private static boolean hasCreated(CompletableFuture<CreateResult> create) {
        return !create.isCompletedExceptionally() && create.resultNow() == CreateResult.CREATED;
    }

    /** Returns two buffers, between which an upload can pause. */
    private static ByteBuf createBody(int index) {
        byte[] half = new byte[HALF_BODY_BYTES];
        Arrays.fill(half, (byte) ('a' + index));
        return Unpooled.wrappedBuffer(half, half);
    }
}
