package io.epochstore.backup;

import com.google.common.collect.Streams;
import io.epochstore.backup.copy.ChunkReference;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.SegmentRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Selects the chunks of earlier backups that one backup verifies again: all that fit in a budget, from a random position on. It needs no
 * stored cursor, and every chunk has a chance in each backup. Thread-safe.
 */
final class RecheckSample {
    /** Bounds the requests for small chunks. */
    private static final int MIN_CHARGED_BYTES = 128 << 10;

    private static final int BYTES_PER_CONCURRENT_CONTAINER = 64 << 20;
    private static final int MAX_CONCURRENT_CONTAINERS = 16;

    private final AtomicLong remainingBytes;
    private final RandomGenerator random;

    RecheckSample(long budgetBytes, RandomGenerator random) {
        remainingBytes = new AtomicLong(budgetBytes);
        this.random = random;
    }

    /** Returns how many containers can expect a share of the budget. */
    int getConcurrency() {
        return Math.clamp(remainingBytes.get() / BYTES_PER_CONCURRENT_CONTAINER, 1, MAX_CONCURRENT_CONTAINERS);
    }

    <T> List<T> shuffleElements(List<T> elements) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }

    /** Returns chunks of {@code version}, and of its lost+found if they are among {@code lostAndFoundKeys}, that satisfy {@code isShared}, and charges them to the budget. Blocks. */
    List<ChunkReference> selectChunks(
            StoredVersion version, Set<ChunkKey> lostAndFoundKeys, Predicate<ChunkReference> isShared) {
        if (remainingBytes.get() <= 0) {
            return List.of();
        }
        List<Supplier<Stream<ChunkReference>>> scans = List.of(
                () -> shuffleElements(version.listTables()).stream(),
                () -> shuffleElements(version.scanPacks().toList()).stream(),
                () -> shuffleElements(version.listLostAndFoundChunks()).stream()
                        .filter(chunk -> lostAndFoundKeys.contains(chunk.key())),
                () -> scanExtentsFromRandomByte(version).flatMap(extent -> ChunkReference.of(extent).stream()));
        return shuffleElements(scans).stream()
                .flatMap(Supplier::get)
                .filter(isShared)
                .takeWhile(this::tryCharge)
                .toList();
    }

    /** A chunk that exceeds the remainder is selected with the probability that keeps the average within the budget. */
    private boolean tryCharge(ChunkReference chunk) {
        long chargedBytes = Math.max(MIN_CHARGED_BYTES, chunk.sizeBytes());
        return random.nextLong(chargedBytes) < remainingBytes.getAndAdd(-chargedBytes);
    }

    private Stream<ExtentRow> scanExtentsFromRandomByte(StoredVersion version) {
        long segmentId = 0;
        long offset = 0;
        long totalBytes = 0;
        for (Iterator<SegmentRow> segments = version.getRows().scanSegments(0).iterator(); segments.hasNext(); ) {
            SegmentRow segment = segments.next();
            long storedBytes = segment.getRetainedBytes() + segment.getRecoverableBytes();
            totalBytes += storedBytes;
            if (storedBytes > 0 && random.nextLong(totalBytes) < storedBytes) {
                segmentId = segment.segmentId();
                offset = segment.length() - 1 - random.nextLong(storedBytes);
            }
        }
        long startId = segmentId;
        long startOffset = offset;
        return Streams.concat(
                version.scanExtents(startId, startOffset),
                version.scanExtents(0, 0)
                        .takeWhile(extent -> extent.segmentId() < startId
                                || (extent.segmentId() == startId && extent.getEndOffset() <= startOffset)));
    }
}
