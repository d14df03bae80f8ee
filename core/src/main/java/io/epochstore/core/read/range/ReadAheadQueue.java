package io.epochstore.core.read.range;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a byte range in order, while later parts load in parallel. Blocks; not thread-safe.
 *
 * <p>The window doubles whenever the consumer has to wait and shrinks whenever all of it is already loaded, so a slow
 * consumer holds little memory.
 */
final class ReadAheadQueue {
    /** Read-ahead leaves one part in this many of the budget free, so that stalled consumers cannot block other reads. */
    private static final int BUDGET_RESERVE_DIVISOR = 4;

    /** A read of up to this size may overdraw the budget by the reserve, so that it does not queue behind replays. */
    private static final int SMALL_READ_BYTES = 256 << 10;

    /** A started read. It is charged to the budget until its bytes are returned or released. */
    private record Request(int length, int chargedBytes, CompletableFuture<ByteBuf> bytes) {}

    private final ReadSource source;
    private final long segmentId;
    private final long endOffset;
    private final Scheduler scheduler;
    private final MemoryBudget budget;
    private final ReadAheadThrottle throttle;
    private final ReadSettings settings;
    private final Queue<Fragment> fragments = new ArrayDeque<>();
    private final Queue<Request> requests = new ArrayDeque<>();
    private long returnedOffset;
    private long requestedOffset;
    private long windowBytes;

    ReadAheadQueue(
            ReadSource source,
            long segmentId,
            long startOffset,
            long endOffset,
            Scheduler scheduler,
            ReadResources resources) {
        checkArgument(
                startOffset >= 0 && startOffset <= endOffset,
                "startOffset %s is outside 0..%s",
                startOffset,
                endOffset);
        this.source = source;
        this.segmentId = segmentId;
        this.endOffset = endOffset;
        this.scheduler = scheduler;
        this.budget = resources.budget();
        this.throttle = resources.throttle();
        this.settings = resources.settings();
        returnedOffset = startOffset;
        requestedOffset = startOffset;
        windowBytes = settings.requestSizeBytes();
    }

    /** Returns the next bytes, which the caller releases, or empty at the end of the range. */
    Optional<ByteBuf> takeNext() {
        return returnedOffset < endOffset ? Optional.of(source.rereadOnFailure(this::readHead)) : Optional.empty();
    }

    private ByteBuf readHead() {
        try {
            fillWindow();
            return takeHead();
        } catch (CorruptObjectException failure) {
            // The bytes may have moved, so the next attempt resolves them again.
            discardReadAhead();
            windowBytes = Math.max(windowBytes / 2, settings.requestSizeBytes());
            throw failure;
        }
    }

    /** Releases everything that was not returned, as soon as its request completes. Does not block. */
    void discardReadAhead() {
        for (Request request : requests) {
            Futures.addCallback(
                    request.bytes(),
                    bytes -> {
                        bytes.release();
                        budget.release(request.chargedBytes());
                    },
                    _ -> budget.release(request.chargedBytes()));
        }
        requests.clear();
        fragments.clear();
        requestedOffset = returnedOffset;
    }

    private ByteBuf takeHead() {
        Request head = requests.element();
        if (!head.bytes().isDone()) {
            windowBytes = Math.min(2 * windowBytes, settings.maxReadAheadBytes());
        } else if (requests.stream().allMatch(request -> request.bytes().isDone())) {
            windowBytes = Math.max(windowBytes - head.length(), settings.requestSizeBytes());
        }
        ByteBuf bytes = scheduler.await(head.bytes());
        checkState(
                bytes.readableBytes() == head.length(),
                "expected %s bytes, read %s",
                head.length(),
                bytes.readableBytes());
        requests.remove();
        returnedOffset += head.length();
        budget.release(head.chargedBytes());
        return bytes;
    }

    /** Starts the requests that the window and the budget allow. Blocks only to resolve them, and to charge the first. */
    void fillWindow() {
        long reserveBytes = budget.getCapacityBytes() / BUDGET_RESERVE_DIVISOR;
        long allowedBytes = (long) (throttle.getAllowedFraction() * (budget.getCapacityBytes() - reserveBytes));
        while (requestedOffset < endOffset && requests.size() < settings.maxConcurrentRequests()) {
            long offset = requestedOffset;
            Fragment fragment = findFragment(offset);
            int length =
                    (int) Math.min(Math.min(fragment.getEndOffset(), endOffset) - offset, settings.requestSizeBytes());
            int chargedBytes = Math.max(length, Math.min(fragment.minBufferBytes(), settings.requestSizeBytes()));
            if (requests.isEmpty()) {
                if (chargedBytes > SMALL_READ_BYTES || !budget.tryAcquire(chargedBytes, reserveBytes)) {
                    budget.acquireBlocking(chargedBytes, scheduler);
                }
            } else if (offset + length - returnedOffset > windowBytes
                    || !budget.tryAcquire(chargedBytes, allowedBytes - budget.getCapacityBytes())) {
                return;
            }
            requests.add(new Request(
                    length,
                    chargedBytes,
                    scheduler.fork("fragment-read", () -> fragment.reader().readRange(offset, length))));
            requestedOffset += length;
            if (requestedOffset == fragment.getEndOffset()) {
                fragments.remove();
            }
        }
    }

    private Fragment findFragment(long offset) {
        if (fragments.isEmpty()) {
            fragments.addAll(source.resolveFragments(segmentId, offset, endOffset));
        }
        Fragment fragment = fragments.peek();
        if (fragment == null || offset < fragment.startOffset() || offset >= fragment.getEndOffset()) {
            throw new IllegalStateException("no fragment of segment %d contains offset %d; the next is %s"
                    .formatted(segmentId, offset, fragment));
        }
        return fragment;
    }
}
