package io.epochstore.verifier.recorder;

import com.google.common.primitives.Ints;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RecoverableSegment;
import io.epochstore.client.RemovalClient;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentSelector;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.FragmentDecoder;
import io.epochstore.verifier.history.Payload;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Takes segments through attributes, a hold, removals, their undo and an erasure. Thread-safe. */
final class ProtectionWorkload {
    private static final int BATCH_COUNT = 3;
    private static final int APPENDS_PER_BATCH = 4;

    /** Exceeds the length of every segment. */
    private static final int MAX_READ_BYTES = 100_000 * Payload.WORD_BYTES;

    private final RecordingClient recording;
    private final EpochstoreClient client;
    private final List<RecordingClient> writers;
    private final PayloadGenerator payloads;
    private final boolean hasGracePeriod;

    /** The first of {@code clients} makes all calls but the appends. */
    ProtectionWorkload(List<RecordingClient> clients, PayloadGenerator payloads, boolean hasGracePeriod) {
        recording = clients.getFirst();
        client = recording.getClient();
        writers = clients;
        this.payloads = payloads;
        this.hasGracePeriod = hasGracePeriod;
    }

    /** Uses the new segment {@code name}, which is no prefix of another name. */
    void runLifeCycle(String name, RandomGenerator random) throws InterruptedException {
        Optional<Result.Description> created = recording.createSegment(name);
        if (created.isEmpty()) {
            return;
        }
        long segmentId = created.get().segmentId();
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            appendBatch(writers.get(random.nextInt(writers.size())), segmentId, random);
        }
        SegmentSelector selector = random.nextBoolean() ? SegmentSelector.ofName(name) : SegmentSelector.ofPrefix(name);
        if (!attemptRemovalsUnderHold(name, segmentId, selector, random)) {
            return;
        }
        recording
                .findSegment(name)
                .ifPresent(segment -> recording.truncateSegment(segmentId, random.nextLong(segment.length() + 1)));
        recording.deleteSegment(segmentId);
        Thread.sleep(random.nextInt(3000));
        // Outside the prefix of the workload, whose segments have only recorded appends.
        String copyName = "copy-of-" + name;
        if (hasGracePeriod) {
            recording.recordBlockingCall(
                    Call.NO_SEGMENT, new Request.Recover(segmentId), () -> recoverSegment(name, copyName));
        }
        if (random.nextInt(3) == 0) {
            RemovalClient removals = client.getRemovals();
            recording.recordBlockingCall(Call.NO_SEGMENT, new Request.Erase(segmentId), () -> {
                removals.eraseSegments(
                        removals.planErasure(List.of(selector, SegmentSelector.ofName(copyName))), () -> {});
                return new Result.Done();
            });
        }
    }

    /** Scans the attributes during the appends, and again before a read of all bytes. */
    private void appendBatch(RecordingClient writer, long segmentId, RandomGenerator random) {
        writer.openWriter(segmentId, UUID.randomUUID(), OptionalLong.empty()).ifPresent(session -> {
            List<CompletableFuture<Boolean>> results = Stream.generate(
                            () -> writer.startIndexedAppend(session, payloads.createSearchablePayload(random)))
                    .limit(APPENDS_PER_BATCH)
                    .toList();
            recordAttributes(segmentId);
            results.forEach(CompletableFuture::join);
        });
        recording.readRange(segmentId, 0, MAX_READ_BYTES);
        recordAttributes(segmentId);
        recording.readRange(segmentId, 0, MAX_READ_BYTES);
    }

    private void recordAttributes(long segmentId) {
        recording.recordBlockingCall(segmentId, new Request.ScanAttributes(), () -> scanAttributes(segmentId));
    }

    private Result.Attributes scanAttributes(long segmentId) {
        Map<Long, Integer> values = new TreeMap<>();
        client.scanAttributes(
                        segmentId,
                        Request.ScanAttributes.NAMESPACE,
                        Long.MIN_VALUE,
                        Long.MAX_VALUE,
                        2 * BATCH_COUNT * APPENDS_PER_BATCH)
                .join()
                .forEach(attribute -> values.put(
                        attribute.index(), Ints.fromByteArray(attribute.value().toByteArray())));
        return new Result.Attributes(values);
    }

    /** Returns whether the hold has been released. Otherwise the segment is left as it is. */
    private boolean attemptRemovalsUnderHold(
            String name, long segmentId, SegmentSelector selector, RandomGenerator random) throws InterruptedException {
        List<SegmentSelector> selectors = List.of(selector);
        if (recording.recordBlockingCall(Call.NO_SEGMENT, new Request.SetHold(segmentId), () -> {
                    client.getRules().setHold(name, selectors, "verification").join();
                    return new Result.Done();
                })
                instanceof Result.Done) {
            recording.setRetention(segmentId, RetentionPolicy.ofMaxSize(1));
            Thread.sleep(random.nextInt(6000));
            recording.findSegment(name).ifPresent(segment -> recording.truncateSegment(segmentId, segment.length()));
            recording.deleteSegment(segmentId);
            // A plan of its own, so that the owner refuses it, and not the client.
            var plan = new RemovalClient.ErasurePlan(
                    List.of(new RemovalClient.ErasedSegment(segmentId, name, 0)), List.of(), List.of());
            recording.recordBlockingCall(Call.NO_SEGMENT, new Request.Erase(segmentId), () -> {
                client.getRemovals().eraseSegments(plan, () -> {});
                return new Result.Done();
            });
            recording.setRetention(segmentId, RetentionPolicy.KEEP_ALL);
        }
        return recording.recordBlockingCall(Call.NO_SEGMENT, new Request.ReleaseHold(segmentId), () -> {
                    client.getRules().releaseHold(name, selectors).join();
                    return new Result.Done();
                })
                instanceof Result.Done;
    }

    private Result recoverSegment(String name, String copyName) {
        List<RecoverableSegment> sources = client.getRemovals().listRecoverable(SegmentSelector.ofName(name));
        if (sources.isEmpty()) {
            return new Result.SegmentIds(List.of());
        }
        SegmentInfo copy = client.getRemovals().recoverSegment(sources.getFirst(), copyName);
        long offset = Payload.alignOffset(copy.startOffset());
        var decoder = new FragmentDecoder(offset);
        decoder.addBytes(
                offset, client.read(copy.segmentId(), offset, MAX_READ_BYTES).join());
        return new Result.Copy(decoder.toResult(false), scanAttributes(copy.segmentId()));
    }
}
