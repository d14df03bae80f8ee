package io.epochstore.core.format.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.Fences;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SlotWriter;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reads and seals log slots that have one or three copies. No method waits for a minority of the buckets, unless it says
 * so. Thread-safe; all methods block.
 *
 * <p>A slot is committed by a majority with content, and ends the log by a majority with seals. Any two majorities share a
 * bucket, so no slot is both.
 *
 * @param slotReader reads the header of one copy
 */
public record LogQuorum(
        ContainerStore store, Scheduler scheduler, BiFunction<LogReader, LogKey, Slot<StoredLogHeader>> slotReader) {
    /** A read of a committed slot asks one more bucket after this long. */
    private static final Duration HEDGE_DELAY = Duration.ofMillis(100);

    /** How long the last bucket gets, where only its answer can change the result. */
    private static final Duration LAST_COPY_TIMEOUT = Duration.ofSeconds(1);

    /** One wait ends with the answer of the other member, and the rest after {@link #HEDGE_DELAY} each. */
    private static final int LATE_MEMBER_WAIT_COUNT = 3;

    private static final int MAX_FENCE_ATTEMPTS = 5;

    /**
     * What the copies of one slot showed.
     *
     * @param slot sealed if a majority have seals, or else written if any has content, or else absent
     * @param copies those that have that content or those seals, up to a majority
     */
    public record Observation(Slot<StoredLogHeader> slot, List<LogKey> copies) {}

    /** Runs while only a bucket that does not answer can have an intact copy. It ends the read by throwing. */
    public interface BlockedReadHandler {
        /** Receives the failure of a corrupt copy in another bucket, if there is one. */
        void handleBlockedRead(Optional<RuntimeException> corruption);
    }

    public LogQuorum(ContainerStore store, Scheduler scheduler) {
        this(store, scheduler, LogReader::readSlot);
    }

    public static int computeMajority(int copyCount) {
        return copyCount / 2 + 1;
    }

    /** Reads a majority of {@code copies}. A slot that was committed before the call is written. */
    public Observation readSlot(List<LogKey> copies) {
        return askMajority(copies, this::readCopy);
    }

    /** Returns once a majority of the buckets of {@code copies} have the log's fence. A refusal is repeated, like that of a read. */
    public void createFence(List<LogKey> copies, Fences fences) {
        for (int attempt = 1; ; attempt++) {
            try {
                var _ = askMajority(copies, (bucket, copy) -> ensureFenced(bucket, copy, fences));
                return;
            } catch (ObjectStoreException refusal) {
                if (copies.size() == 1 || attempt == MAX_FENCE_ATTEMPTS) {
                    throw refusal;
                }
                scheduler.sleep(LAST_COPY_TIMEOUT);
            }
        }
    }

    /** Like {@link #createFence}, and gives the last bucket a moment too, for a caller that does not know the write set. */
    public void createFenceInAllBuckets(List<LogKey> copies, Fences fences) {
        createFence(copies, fences);
        try (var requests = prepareRequests(copies, (bucket, copy) -> ensureFenced(bucket, copy, fences), _ -> {})) {
            requests.startAllCopies();
            for (int index = 0; index < copies.size(); index++) {
                requests.awaitOutcome(LAST_COPY_TIMEOUT);
            }
        }
    }

    private static Slot<StoredLogHeader> ensureFenced(ContainerStore bucket, LogKey copy, Fences fences) {
        fences.ensureCreated(bucket, FenceKey.ofLog(copy));
        return new Slot.Absent<>();
    }

    /**
     * Creates {@code seal} in each of {@code copies} that is free, after the fence of its bucket and the owner's lease there. The
     * result is written or sealed.
     */
    public Observation sealSlot(List<LogKey> copies, byte[] seal, Fences fences) {
        return askMajority(copies, (bucket, copy) -> sealCopy(bucket, copy, seal, fences));
    }

    /** Like {@link #createFence}, in both {@code members} of a write set. Returns false if {@link #askMembers} omits one. */
    public boolean tryCreateFenceInMembers(List<LogKey> members, Fences fences, boolean mayOmitMember) {
        return askMembers(members, (bucket, copy) -> ensureFenced(bucket, copy, fences), mayOmitMember)
                .isPresent();
    }

    /** Like {@link #sealSlot}, in both {@code members} of a write set. Returns empty if {@link #askMembers} omits one. */
    public Optional<Observation> trySealSlotInMembers(
            List<LogKey> members, byte[] seal, Fences fences, boolean mayOmitMember) {
        return askMembers(members, (bucket, copy) -> sealCopy(bucket, copy, seal, fences), mayOmitMember);
    }

    private Slot<StoredLogHeader> sealCopy(ContainerStore bucket, LogKey copy, byte[] seal, Fences fences) {
        fences.ensureCreated(bucket, FenceKey.ofLog(copy));
        Duration remainingLease =
                fences.findRemainingLease(FenceKey.ofLog(copy)).orElseThrow();
        if (remainingLease.isPositive()) {
            // The other two buckets usually decide the slot first, which must end this wait.
            if (bucket.objects() instanceof CancellableStore requests) {
                requests.sleep(remainingLease);
            } else {
                scheduler.sleep(remainingLease);
            }
        }
        return SlotWriter.sealSlot(bucket, copy, seal, () -> readCopy(bucket, copy));
    }

    /** Like {@link #sealSlot}, for an owner that has stopped. It needs no fence, and does not read an occupied copy. */
    public void sealOwnSlot(List<LogKey> copies, byte[] seal) {
        var _ = askMajority(
                copies, (bucket, copy) -> SlotWriter.sealSlot(bucket, copy, seal, () -> new Slot.Sealed<>(0)));
    }

    /**
     * Reads a slot that is known to be part of the log, usually with one GET. It is not written if it was collected or lost.
     *
     * @param awaitsLastCopy whether to wait for a slow bucket if all others lack the slot, which usually means that it was collected
     */
    public Observation readCommittedSlot(List<LogKey> copies, boolean awaitsLastCopy) {
        try (var requests = prepareRequests(copies, this::readCopy, _ -> {})) {
            if (findContent(requests, Slot.Written.class::isInstance, awaitsLastCopy)
                    .isEmpty()) {
                throwUnlessAbsent(requests);
            } else {
                // After the loss of a copy, a contender that then loses its claim can seal a majority.
                requests.getAnswers().values().removeIf(Slot.Sealed.class::isInstance);
            }
            return combineAnswers(requests.getAnswers(), copies.size());
        }
    }

    /** Returns the copy to name if a read found none of {@code copies}: one in an unreachable bucket, or else the first. */
    public LogKey selectMissingCopy(List<LogKey> copies) {
        return copies.stream()
                .filter(copy -> !store.buckets().isReachable(copy.bucket()))
                .findFirst()
                .orElse(copies.getFirst());
    }

    /** Waits for every reachable bucket, so that a fenced owner's copy cannot hide the seals in the others. */
    public Observation readAllCopies(List<LogKey> copies) {
        try (var requests = prepareRequests(copies, this::readCopy, _ -> {})) {
            var _ = findContent(requests, _ -> false, /* awaitsLastCopy= */ true);
            Observation observation = combineAnswers(requests.getAnswers(), copies.size());
            if (observation.slot() instanceof Slot.Absent) {
                throwUnlessAbsent(requests);
            }
            boolean contradicted = observation.slot() instanceof Slot.Written
                    && requests.getAnswers().values().stream().anyMatch(Slot.Sealed.class::isInstance);
            if (contradicted && mayHaveIntactCopy(requests, copies.size())) {
                throw new ObjectStoreException(
                        ObjectStoreException.Kind.TRANSIENT,
                        "two of the copies " + copies + " differ, and the bucket of the third does not answer");
            }
            return observation;
        }
    }

    /**
     * Returns whether a majority of {@code copies} have content, for a reader that may not seal.
     *
     * @throws CorruptObjectException if that depends on a bucket that does not answer
     */
    public boolean isStored(List<LogKey> copies) {
        int majority = computeMajority(copies.size());
        try (var requests =
                prepareRequests(copies, (bucket, copy) -> readCopy(bucket, copy) instanceof Slot.Written, _ -> {})) {
            Predicate<Boolean> hasMajority =
                    written -> Collections.frequency(requests.getAnswers().values(), written) >= majority;
            awaitMajority(requests, majority);
            if (!hasMajority.test(true) && !hasMajority.test(false)) {
                requests.awaitOutcome(LAST_COPY_TIMEOUT);
            }
            if (hasMajority.test(true) || hasMajority.test(false)) {
                return hasMajority.test(true);
            }
            LogKey unanswered = copies.stream()
                    .filter(copy -> !requests.getAnswers().containsKey(copy))
                    .findFirst()
                    .orElseThrow();
            throw CorruptObjectException.forRefusedRead(
                    unanswered.format(),
                    new ObjectStoreException(
                            ObjectStoreException.Kind.TRANSIENT,
                            "the other copies differ, so only this one or a takeover can decide where the log ends"));
        }
    }

    /**
     * Like {@link LogReader#readChunk}, from any intact copy. It fails only after every bucket has answered, and until then
     * runs {@code onBlocked} between attempts.
     */
    public Optional<LogChunk> readChunk(LogHeader header, List<LogKey> copies, BlockedReadHandler onBlocked) {
        return readIntactCopy(
                copies, (bucket, copy) -> new LogReader(bucket).readChunk(header, copy), LogChunk::close, onBlocked);
    }

    /** Like {@link #readChunk}, for {@link LogReader#readPayload}. Each append may come from a different copy. */
    public Optional<ByteBuf> readPayload(
            SegmentOperations segment, List<LogKey> copies, long offset, int length, BlockedReadHandler onBlocked) {
        try {
            return readIntactCopy(
                    copies,
                    (bucket, copy) -> new LogReader(bucket).readPayload(copy, segment, offset, length),
                    ByteBuf::release,
                    onBlocked);
        } catch (CorruptObjectException failure) {
            long[] boundaries = segment.streamAppendOffsets()
                    .filter(boundary -> boundary > offset && boundary < offset + length)
                    .toArray();
            if (copies.size() == 1 || boundaries.length == 0) {
                throw failure;
            }
            int headLength = (int) (boundaries[boundaries.length / 2] - offset);
            return readPayload(segment, copies, offset, headLength, onBlocked).flatMap(head -> {
                try {
                    return readPayload(segment, copies, offset + headLength, length - headLength, onBlocked)
                            .map(tail -> Unpooled.wrappedBuffer(head.retain(), tail));
                } finally {
                    head.release();
                }
            });
        }
    }

    /** Creates {@code target} with the verified content of any of {@code copies}. */
    public void copyChunk(LogHeader header, List<LogKey> copies, LogKey target) {
        Supplier<CorruptObjectException> missing =
                () -> CorruptObjectException.forMissingObject(header.key(), "an earlier read found it present");
        try (LogChunk chunk = readIntactCopy(
                        copies, (bucket, copy) -> readWithEnvelope(bucket, header, copy), LogChunk::close, _ -> {
                            // Not the corruption of another copy, which a takeover would report as permanent.
                            throw missing.get();
                        })
                .orElseThrow(missing)) {
            SlotWriter.writeSlot(store, target, chunk.bytes());
        }
    }

    /** {@link LogReader#readChunk} verifies only the payloads. */
    private static Optional<LogChunk> readWithEnvelope(ContainerStore bucket, LogHeader header, LogKey copy) {
        return new LogReader(bucket).readChunk(header, copy).map(chunk -> {
            try (chunk) {
                var _ = Envelope.decode(
                        bucket.clusterId(),
                        copy,
                        ByteBufUtil.getBytes(chunk.bytes(), 0, header.sizeBytes() - header.getPayloadBytes()));
                return new LogChunk(header, chunk.bytes().retain());
            }
        });
    }

    private Slot<StoredLogHeader> readCopy(ContainerStore bucket, LogKey copy) {
        return slotReader.apply(new LogReader(bucket), copy);
    }

    private Observation askMajority(
            List<LogKey> copies, BiFunction<ContainerStore, LogKey, Slot<StoredLogHeader>> operation) {
        try (var requests = prepareRequests(copies, operation, _ -> {})) {
            awaitMajority(requests, computeMajority(copies.size()));
            return combineAnswers(requests.getAnswers(), copies.size());
        }
    }

    /**
     * Waits for both {@code members}.
     *
     * @param mayOmitMember whether to return empty if one is unreachable, is late or fails. Otherwise the copy in an unreachable
     *     bucket is reported as missing, so that the caller decides again
     */
    private Optional<Observation> askMembers(
            List<LogKey> members,
            BiFunction<ContainerStore, LogKey, Slot<StoredLogHeader>> operation,
            boolean mayOmitMember) {
        try (var requests = prepareRequests(members, operation, _ -> {})) {
            requests.startAllCopies();
            for (int waitCount = 0; !requests.getRunningCopies().isEmpty(); waitCount++) {
                Optional<LogKey> unreachable = requests.getRunningCopies().stream()
                        .filter(copy -> !store.buckets().isReachable(copy.bucket()))
                        .findFirst();
                if (mayOmitMember && (waitCount == LATE_MEMBER_WAIT_COUNT || unreachable.isPresent())) {
                    return Optional.empty();
                }
                if (unreachable.isPresent()) {
                    throw CorruptObjectException.forMissingObject(
                            unreachable.get(),
                            "its bucket is unreachable, and is one of the two in the log's write set");
                }
                requests.awaitOutcome(HEDGE_DELAY);
            }
            if (!requests.getFailures().isEmpty()) {
                if (mayOmitMember) {
                    return Optional.empty();
                }
                throw requests.getFailures().getFirst();
            }
            return Optional.of(combineAnswers(requests.getAnswers(), members.size()));
        }
    }

    /** Throws the failure of a copy if no majority answers without it in time, so that the caller repeats it. */
    private void awaitMajority(CopyRequests<?> requests, int majority) {
        requests.runUntil(() -> requests.getAnswers().size() >= majority
                || !requests.getFailures().isEmpty());
        for (long remainingWaits = 2 * LAST_COPY_TIMEOUT.dividedBy(HEDGE_DELAY);
                requests.getAnswers().size() < majority;
                remainingWaits--) {
            if (remainingWaits == 0 || requests.getFailures().size() >= majority || isOnlyUnreachableLeft(requests)) {
                throw requests.getFailures().getFirst();
            }
            requests.awaitOutcome(HEDGE_DELAY);
        }
    }

    private static boolean hasCorruptCopy(CopyRequests<?> requests) {
        return requests.getFailures().stream().anyMatch(LogQuorum::isCorruption);
    }

    private static boolean isCorruption(RuntimeException failure) {
        return failure instanceof CorruptObjectException damage && !damage.isRefused();
    }

    private static Observation combineAnswers(Map<LogKey, Slot<StoredLogHeader>> answers, int copyCount) {
        Map<LogKey, Slot<StoredLogHeader>> seals = Maps.filterValues(answers, Slot.Sealed.class::isInstance);
        Map<LogKey, Slot<StoredLogHeader>> contents = Maps.filterValues(answers, Slot.Written.class::isInstance);
        Map<LogKey, Slot<StoredLogHeader>> deciding = seals.size() >= computeMajority(copyCount) ? seals : contents;
        return new Observation(
                deciding.values().stream().findFirst().orElseGet(Slot.Absent::new),
                deciding.keySet().stream().limit(computeMajority(copyCount)).toList());
    }

    private <T> Optional<T> readIntactCopy(
            List<LogKey> copies,
            BiFunction<ContainerStore, LogKey, Optional<T>> read,
            Consumer<T> release,
            BlockedReadHandler onBlocked) {
        while (true) {
            Optional<RuntimeException> corruption;
            try (var requests = prepareRequests(copies, read, result -> result.ifPresent(release))) {
                Optional<LogKey> found = findContent(requests, Optional::isPresent, /* awaitsLastCopy= */ true);
                if (found.isPresent() || !mayHaveIntactCopy(requests, copies.size())) {
                    return takeContent(requests, found);
                }
                corruption = requests.getFailures().stream()
                        .filter(LogQuorum::isCorruption)
                        .findFirst();
            }
            onBlocked.handleBlockedRead(corruption);
            scheduler.sleep(LAST_COPY_TIMEOUT);
        }
    }

    /** A refusal counts as an outage, unless all buckets refuse, which the caller must report. */
    private static boolean mayHaveIntactCopy(CopyRequests<?> requests, int copyCount) {
        long refusalCount = requests.getFailures().stream()
                .filter(failure -> !isCorruption(failure))
                .count();
        return !requests.getRunningCopies().isEmpty() || (refusalCount > 0 && refusalCount < copyCount);
    }

    private static <T> Optional<T> takeContent(CopyRequests<Optional<T>> requests, Optional<LogKey> found) {
        if (found.isEmpty()) {
            throwUnlessAbsent(requests);
        }
        return found.flatMap(copy -> requireNonNull(requests.getAnswers().remove(copy)));
    }

    /** One bucket that refuses requests counts as one that is down. */
    private static void throwUnlessAbsent(CopyRequests<?> requests) {
        if (requests.getFailures().size() > 1 || hasCorruptCopy(requests)) {
            throw requests.getFailures().getFirst();
        }
    }

    /** Asks one copy after another, and returns the first with content. A 404 or a seal says nothing about the others. */
    private <T> Optional<LogKey> findContent(CopyRequests<T> requests, Predicate<T> isContent, boolean awaitsLastCopy) {
        Set<LogKey> found =
                Maps.filterValues(requests.getAnswers(), isContent::test).keySet();
        while (found.isEmpty() && requests.hasUnstartedCopy()) {
            requests.startNextCopy();
            requests.awaitOutcome(HEDGE_DELAY);
        }
        while (found.isEmpty()
                && requests.getRunningCopies().size()
                        > (awaitsLastCopy || !requests.getFailures().isEmpty() ? 0 : 1)
                && !isOnlyUnreachableLeft(requests)) {
            requests.awaitOutcome(HEDGE_DELAY);
        }

        return found.stream().findFirst();
    }

    /** Two copies had content, so a slot that all other buckets lack has been collected. */
    private boolean isOnlyUnreachableLeft(CopyRequests<?> requests) {
        Set<LogKey> running = requests.getRunningCopies();
        return running.size() == 1
                && !store.buckets().isReachable(running.iterator().next().bucket());
    }

    private <T> CopyRequests<T> prepareRequests(
            List<LogKey> copies, BiFunction<ContainerStore, LogKey, T> operation, Consumer<T> release) {
        List<LogKey> healthyFirst = new ArrayList<>();
        for (LogKey copy : copies.reversed()) {
            healthyFirst.add(store.buckets().isHealthy(copy.bucket()) ? 0 : healthyFirst.size(), copy);
        }
        return new CopyRequests<>(store, scheduler, healthyFirst, operation, release);
    }
}
