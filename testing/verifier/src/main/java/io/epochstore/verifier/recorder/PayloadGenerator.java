package io.epochstore.verifier.recorder;

import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.verifier.history.Payload;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates payloads whose ids are unique in one history. Thread-safe. */
final class PayloadGenerator {
    private static final int MAX_PIPELINE_DEPTH = 8;
    private static final int MAX_WORD_COUNT = 8192;
    private static final int LARGE_WORD_COUNT = 150_000;

    /** This many payloads average 3.3 MB, and a writer changes its connection at 2 MiB of unacknowledged appends. */
    private static final int BULK_PIPELINE_DEPTH = 512;

    /** Exceeds a writer's window, so that the Java client must queue appends. */
    private static final int OVERFLOWING_PIPELINE_DEPTH = ProtocolLimits.MAX_UNACKNOWLEDGED_APPENDS + 100;

    private final AtomicInteger lastPayloadId = new AtomicInteger();

    private final AtomicInteger lastSearchableId = new AtomicInteger(1 << 30);

    List<Payload> createBatch(RandomGenerator random) {
        if (random.nextInt(500) == 0) {
            return Stream.generate(this::createMinimalPayload)
                    .limit(OVERFLOWING_PIPELINE_DEPTH)
                    .toList();
        }
        return Stream.generate(() -> createPayload(random))
                .limit(random.nextInt(50) == 0 ? BULK_PIPELINE_DEPTH : 1 + random.nextLong(MAX_PIPELINE_DEPTH))
                .toList();
    }

    Payload createPayload(RandomGenerator random) {
        int wordCount =
                random.nextInt(1000) == 0 ? LARGE_WORD_COUNT : (int) Math.pow(MAX_WORD_COUNT, random.nextDouble());
        return new Payload(lastPayloadId.incrementAndGet(), wordCount * Payload.WORD_BYTES);
    }

    /** Returns an incompressible payload of at least two words, which objects therefore store unchanged. */
    Payload createSearchablePayload(RandomGenerator random) {
        int id = IntStream.generate(lastSearchableId::incrementAndGet)
                .filter(Payload::isPermuted)
                .findFirst()
                .orElseThrow();
        return new Payload(id, random.nextInt(2, 1000) * Payload.WORD_BYTES);
    }

    Payload createMinimalPayload() {
        return new Payload(lastPayloadId.incrementAndGet(), Payload.WORD_BYTES);
    }
}
