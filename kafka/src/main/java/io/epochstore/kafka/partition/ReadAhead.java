package io.epochstore.kafka.partition;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.kafka.batch.ChargedMemory;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.server.memory.EvictingBudget;
import io.grpc.Deadline;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that one connection will probably fetch next. A consumer has one fetch in flight, so without them it would get one response for
 * each round trip to the store. Durable bytes never change, so they need no validation. Thread-safe.
 *
 * <p>They take only spare memory, and are dropped when another client needs it or the consumer pauses.
 */
public final class ReadAhead implements AutoCloseable {
    /** With the store's latency, this bounds the rate of one connection. */
    private static final long MAX_WINDOW_BYTES = 64 << 20;

    private static final int MAX_BLOCK_BYTES = 4 << 20;

    /** Bounds the tasks and the heap of one connection. */
    private static final int MIN_BLOCK_BYTES = 256 << 10;

    /** A consumer that fetches less often gains little from reading ahead. */
    private static final Duration MAX_FETCH_INTERVAL = Duration.ofSeconds(2);

    private static final Duration IDLE_TIMEOUT = MAX_FETCH_INTERVAL.multipliedBy(2);

    private final ChargedMemory deliveries;
    private final String tenant;
    private final Environment environment;

    // Guarded by this.
    private final Map<Long, Cursor> cursorsBySegmentId = new HashMap<>();
    private EvictingBudget.@Nullable Account account;
    private long heldBytes;
    private long windowBytes;
    private long lastFetchNanos;
    private boolean hasWaited;
    private boolean expiryScheduled;
    private boolean closed;

    /**
     * The bytes of a partition that a consumer has yet to fetch.
     *
     * @param fetchBytes the most that one fetch takes of them
     */
    public record Backlog(Partition partition, Partition.State state, long position, int fetchBytes) {
        long getSizeBytes() {
            return state.tail().endPosition() - position;
        }
    }

    /** Consecutive blocks of one segment. */
    private static final class Cursor {
        final Deque<Block> blocks = new ArrayDeque<>();
        long useNanos;
    }

    /** Its cursor, its read and each copy hold a reference to {@code bytes}. */
    private record Block(
            long position, ByteBuf bytes, int sizeBytes, EvictingBudget.Account account, CompletableFuture<Void> load) {
        long getEndPosition() {
            return position + sizeBytes;
        }

        void release() {
            if (bytes.release()) {
                account.release(sizeBytes);
            }
        }
    }

    public ReadAhead(ChargedMemory deliveries, String tenant, Environment environment) {
        this.deliveries = deliveries;
        this.tenant = tenant;
        this.environment = environment;
        this.lastFetchNanos = environment.clock().nanoTime() - IDLE_TIMEOUT.toNanos();
    }

    /**
     * Starts the reads for the next fetches. The window starts at one response, and doubles whenever a fetch has waited for a block.
     *
     * @param backlogs in the order in which the next fetches will probably take them
     * @param responseBytes the records of the fetch that has just ended
     */
    public synchronized void planReads(List<Backlog> backlogs, long responseBytes) {
        long nowNanos = environment.clock().nanoTime();
        boolean isFast = nowNanos - lastFetchNanos <= MAX_FETCH_INTERVAL.toNanos();
        lastFetchNanos = nowNanos;
        backlogs.forEach(backlog -> advanceCursor(backlog, nowNanos));
        windowBytes = isFast && !closed
                ? Math.min(MAX_WINDOW_BYTES, Math.max(responseBytes, hasWaited ? 2 * windowBytes : windowBytes))
                : 0;
        hasWaited = false;
        // A backlog that one fetch can take is most likely the tail, which is still in memory.
        List<Backlog> candidates = backlogs.stream()
                .filter(backlog -> backlog.fetchBytes() > 0 && backlog.getSizeBytes() > backlog.fetchBytes())
                .toList();
        long roundBytes = candidates.stream().mapToLong(Backlog::fetchBytes).sum();
        for (Backlog backlog : candidates) {
            long aheadBytes = Math.max(MIN_BLOCK_BYTES, backlog.fetchBytes() * Math.max(1, windowBytes / roundBytes));
            if (!extendCursor(backlog, aheadBytes, nowNanos)) {
                break;
            }
        }
        scheduleExpiry();
    }

    @Override
    public synchronized void close() {
        closed = true;
        dropCursors(_ -> true);
    }

    /** Copies the bytes from {@code position} on into {@code target}, as far as blocks have them and it has room. Blocks until {@code deadline}. */
    void copyBytes(long segmentId, long position, ByteBuf target, Deadline deadline) {
        List<Block> blocks = retainBlocks(segmentId, position, position + target.writableBytes());
        try {
            long nextPosition = position;
            for (Block block : blocks) {
                environment
                        .scheduler()
                        .awaitCompletion(block.load(), Duration.ofNanos(deadline.timeRemaining(TimeUnit.NANOSECONDS)));
                if (block.load().state() != Future.State.SUCCESS) {
                    // The caller's own read reports the failure, if it lasts.
                    return;
                }
                int length = (int) Math.min(target.writableBytes(), block.getEndPosition() - nextPosition);
                target.writeBytes(block.bytes(), (int) (nextPosition - block.position()), length);
                block.account().recordTransfer(length);
                nextPosition += length;
            }
        } finally {
            blocks.forEach(Block::release);
        }
    }

    private synchronized List<Block> retainBlocks(long segmentId, long position, long endPosition) {
        Cursor cursor = cursorsBySegmentId.get(segmentId);
        if (cursor == null
                || cursor.blocks.isEmpty()
                || cursor.blocks.getFirst().position() > position) {
            return List.of();
        }
        List<Block> blocks = cursor.blocks.stream()
                .filter(block -> block.getEndPosition() > position && block.position() < endPosition)
                .toList();
        for (Block block : blocks) {
            block.bytes().retain();
            hasWaited |= !block.load().isDone();
        }
        return blocks;
    }

    /** Drops the blocks that the consumer has passed, or all if it has gone back. */
    private void advanceCursor(Backlog backlog, long nowNanos) {
        Cursor cursor = cursorsBySegmentId.get(backlog.state().segmentId());
        if (cursor != null) {
            boolean hasGoneBack =
                    !cursor.blocks.isEmpty() && cursor.blocks.getFirst().position() > backlog.position();
            while (!cursor.blocks.isEmpty()
                    && (hasGoneBack || cursor.blocks.getFirst().getEndPosition() <= backlog.position())) {
                dropFirstBlock(cursor);
            }
            cursor.useNanos = nowNanos;
        }
    }

    /** Returns false if the window or the budget is full. */
    private boolean extendCursor(Backlog backlog, long aheadBytes, long nowNanos) {
        long segmentId = backlog.state().segmentId();
        Cursor existing = cursorsBySegmentId.get(segmentId);
        long position = existing == null || existing.blocks.isEmpty()
                ? backlog.position()
                : existing.blocks.getLast().getEndPosition();
        long endPosition = backlog.state().tail().endPosition();
        long blockBytes =
                Math.min(MAX_BLOCK_BYTES, Math.max(MIN_BLOCK_BYTES, Math.max(backlog.fetchBytes(), aheadBytes / 4)));
        while (position < Math.min(endPosition, backlog.position() + aheadBytes)) {
            int sizeBytes = (int) Math.min(blockBytes, endPosition - position);
            if (heldBytes >= windowBytes || !getAccount().tryChargeSpare(sizeBytes)) {
                return false;
            }
            Cursor cursor = cursorsBySegmentId.computeIfAbsent(segmentId, _ -> new Cursor());
            cursor.useNanos = nowNanos;
            cursor.blocks.addLast(startBlock(backlog, position, sizeBytes));
            heldBytes += sizeBytes;
            position += sizeBytes;
        }
        return true;
    }

    private Block startBlock(Backlog backlog, long position, int sizeBytes) {
        ByteBuf bytes =
                deliveries.allocator().directBuffer(sizeBytes, sizeBytes).retain();
        var reader = new RangeReader(
                backlog.partition(),
                tenant,
                environment.scheduler(),
                Deadline.after(IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
        CompletableFuture<Void> load = environment
                .scheduler()
                .forkAction(
                        "kafka-read-ahead",
                        () -> reader.fillBuffer(backlog.state().segmentId(), position, bytes));
        var block = new Block(position, bytes, sizeBytes, getAccount(), load);
        Futures.addListener(load, block::release);
        return block;
    }

    /** An eviction closes the account, so later reads get a new one. */
    private EvictingBudget.Account getAccount() {
        if (account == null) {
            account = deliveries
                    .account()
                    .getBudget()
                    .openAccount(
                            tenant,
                            MemoryBudget.Urgency.SPECULATIVE,
                            () -> environment.scheduler().start("kafka-read-ahead", this::handleEviction));
        }
        return account;
    }

    private synchronized void handleEviction() {
        account = null;
        windowBytes = 0;
        dropCursors(_ -> true);
    }

    private void scheduleExpiry() {
        if (!expiryScheduled && !cursorsBySegmentId.isEmpty()) {
            expiryScheduled = true;
            environment.scheduler().start("kafka-read-ahead", () -> {
                environment.scheduler().sleep(MAX_FETCH_INTERVAL);
                dropIdleCursors();
            });
        }
    }

    private synchronized void dropIdleCursors() {
        long nowNanos = environment.clock().nanoTime();
        expiryScheduled = false;
        dropCursors(cursor -> nowNanos - cursor.useNanos > IDLE_TIMEOUT.toNanos());
        scheduleExpiry();
    }

    private void dropCursors(Predicate<Cursor> isObsolete) {
        cursorsBySegmentId.values().removeIf(cursor -> {
            while (isObsolete.test(cursor) && !cursor.blocks.isEmpty()) {
                dropFirstBlock(cursor);
            }
            return cursor.blocks.isEmpty();
        });
    }

    private void dropFirstBlock(Cursor cursor) {
        Block block = cursor.blocks.removeFirst();
        heldBytes -= block.sizeBytes();
        block.release();
    }
}
