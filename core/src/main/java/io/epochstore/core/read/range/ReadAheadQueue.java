package io.epochstore.core.read.range;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.TaskScope;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Reads a byte range in order, while later parts load in parallel. Blocks; not thread-safe.
 *
 * <p>The window doubles whenever the consumer has to wait and shrinks whenever all of it is already loaded, so a slow
 * consumer holds little memory.
 */
final class ReadAheadQueue {
    /** The least charge of a request, which bounds the number of their tasks on the heap. */
    private static final int MIN_CHARGE_BYTES = 32 << 10;

    /** A range of up to this size has the priority of a query. */
    private static final int MAX_QUERY_BYTES = 256 << 10;

    /** A started read. It is charged to the budget until its bytes are returned or released. */
    private record Request(
            int length, int chargedBytes, @Nullable ChunkKey object, CompletableFuture<ByteBuf> bytes) {}

    private final ReadSource source;
    private final String tenant;
    private final long segmentId;
    private final long endOffset;
    private final Scheduler scheduler;

    /** The store requests wait through this scope. An owner would otherwise retry them without a limit. */
    private final TaskScope requestScope;

    private final MemoryBudget budget;
    private final RequestTag tag;
    private final ReadSettings settings;
    private final Deque<Fragment> fragments = new ArrayDeque<>();
    private final Queue<Request> requests = new ArrayDeque<>();
    private long returnedOffset;
    private long requestedOffset;
    private long windowBytes;
    private ReadGuard guard = ReadGuard.NONE;
    private volatile @Nullable ChunkKey awaitedObject;

    ReadAheadQueue(
            ReadSource source,
            String tenant,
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
        this.tenant = tenant;
        this.segmentId = segmentId;
        this.endOffset = endOffset;
        this.scheduler = scheduler;
        this.requestScope = new TaskScope(scheduler);
        this.budget = resources.budget;
        this.tag = new RequestTag(
                endOffset - startOffset <= MAX_QUERY_BYTES ? RequestClass.QUERY : RequestClass.BULK_READ, tenant);
        this.settings = resources.settings;
        returnedOffset = startOffset;
        requestedOffset = startOffset;
        windowBytes = settings.requestSizeBytes();
    }

    void setGuard(ReadGuard newGuard) {
        guard = newGuard;
    }

    /** Thread-safe. */
    @Nullable
    ChunkKey getAwaitedObject() {
        return awaitedObject;
    }

    long getReturnedOffset() {
        return returnedOffset;
    }

    /** Returns whether the rest of the range is in memory. Does not block. */
    boolean isFullyLoaded() {
        return requestedOffset == endOffset
                && requests.stream().allMatch(request -> request.bytes().state() == Future.State.SUCCESS);
    }

    /** Waits until the next bytes are loaded, or returns false at the end of the range. */
    boolean loadHead() {
        if (returnedOffset == endOffset) {
            return false;
        }
        var _ = source.rereadOnFailure(this::awaitHead);
        awaitedObject = null;
        return true;
    }

    private ByteBuf awaitHead() {
        try {
            fillWindow();
            adaptWindow();
            awaitedObject = requests.element().object();
            return scheduler.await(requests.element().bytes());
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
                        budget.release(tenant, request.chargedBytes());
                    },
                    _ -> budget.release(tenant, request.chargedBytes()));
        }
        requests.clear();
        fragments.clear();
        requestedOffset = returnedOffset;
    }

    /** Fails the current and later store requests. Thread-safe; does not block. */
    void cancelRequests() {
        requestScope.cancel();
    }

    private void adaptWindow() {
        Request head = requests.element();
        if (!head.bytes().isDone()) {
            windowBytes = Math.min(2 * windowBytes, settings.maxReadAheadBytes());
        } else if (requests.stream().allMatch(request -> request.bytes().isDone())) {
            windowBytes = Math.max(windowBytes - head.length(), settings.requestSizeBytes());
        }
    }

    /** Returns the next bytes if they are loaded. Does not block. */
    @Nullable
    ByteBuf peekHead() {
        Request head = requests.peek();
        return head != null && head.bytes().state() == Future.State.SUCCESS
                ? head.bytes().resultNow()
                : null;
    }

    /** Removes the loaded next bytes, which the caller releases. Does not block. */
    ByteBuf takeHead() {
        Request head = requests.element();
        ByteBuf bytes = head.bytes().resultNow();
        checkState(
                bytes.readableBytes() == head.length(),
                "expected %s bytes, read %s",
                head.length(),
                bytes.readableBytes());
        requests.remove();
        if (fragments.size() > getMaxFragmentCount()) {
            fragments.removeLast();
        }
        returnedOffset += head.length();
        budget.release(tenant, head.chargedBytes());
        return bytes;
    }

    /** Starts the requests that the window and the budget allow. Blocks only to resolve them, and to charge the first. */
    void fillWindow() {
        while (requestedOffset < endOffset && requests.size() < settings.maxConcurrentRequests()) {
            long offset = requestedOffset;
            Fragment fragment = findFragment(offset);
            int length =
                    (int) Math.min(Math.min(fragment.getEndOffset(), endOffset) - offset, settings.requestSizeBytes());
            int chargedBytes = Math.clamp(
                    Math.max(fragment.minBufferBytes(), MIN_CHARGE_BYTES), length, settings.requestSizeBytes());
            ChunkKey object = fragment.object();
            if (requests.isEmpty()) {
                if (object != null) {
                    guard.checkRead(object);
                }
                budget.acquireBlocking(tenant, chargedBytes, scheduler);
            } else if (offset + length - returnedOffset > windowBytes
                    || (object != null && guard.isSuspect(object))
                    || !budget.tryAcquire(tenant, chargedBytes, MemoryBudget.Urgency.SPECULATIVE)) {
                return;
            }
            requests.add(new Request(
                    length,
                    chargedBytes,
                    object,
                    scheduler.fork(
                            "fragment-read",
                            () -> requestScope.callBound(
                                    () -> tag.call(() -> fragment.reader().readRange(offset, length))))));
            requestedOffset += length;
            if (requestedOffset == fragment.getEndOffset()) {
                fragments.remove();
            }
        }
    }

    /** The charge of each request covers the heap of one waiting fragment, and that of the reader's call covers two. */
    private int getMaxFragmentCount() {
        return requests.size() + 2;
    }

    private Fragment findFragment(long offset) {
        if (fragments.isEmpty()) {
            fragments.addAll(
                    tag.call(() -> source.resolveFragments(segmentId, offset, endOffset, getMaxFragmentCount())));
        }
        Fragment fragment = fragments.peek();
        if (fragment == null || offset < fragment.startOffset() || offset >= fragment.getEndOffset()) {
            throw new IllegalStateException("no fragment of segment %d contains offset %d; the next is %s"
                    .formatted(segmentId, offset, fragment));
        }
        return fragment;
    }
}
