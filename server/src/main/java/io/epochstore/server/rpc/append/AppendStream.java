package io.epochstore.server.rpc.append;

import com.google.common.primitives.ImmutableLongArray;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendResults;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.VerificationBudget;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.AppendAnnotation;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.Receipt;
import io.epochstore.runtime.Futures;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.listener.CallAccess;
import io.epochstore.server.listener.CallControl;
import io.epochstore.server.memory.AppendCredits;
import io.epochstore.server.rpc.call.AttributeMessages;
import io.epochstore.server.rpc.call.CallReceipts;
import io.epochstore.server.rpc.call.RequestRouter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The appends of one client stream on any transport. It passes each container its part of a request, and sends the replies of
 * a commit together. It waits for the node's append budget, but never for one container. Thread-safe.
 */
final class AppendStream {
    /** What an append adds to its tenant's share besides its payload, since it costs as much processor time. */
    private static final int APPEND_OVERHEAD_BYTES = 1024;

    private final AppendMethod method;
    private final RequestRouter router;
    private final CallControl control;
    private final boolean forwarded;
    private final BiConsumer<List<BatchReplies>, List<Receipt>> responseSender;
    private final AppendCredits.Account account;
    private final VerificationBudget verificationBudget = new VerificationBudget();

    /** Cancelled with the call, so that the budget does not retain ended calls during an outage. */
    private volatile CompletableFuture<Void> budgetAvailability = CompletableFuture.allOf();

    @GuardedBy("this")
    private final List<BatchReplies> unsentReplies = new ArrayList<>();

    /** The containers of those replies, by id. */
    @GuardedBy("this")
    private final Map<Integer, Container> unsentContainers = new LinkedHashMap<>();

    @GuardedBy("this")
    private int unsentCount;

    /** The part of what the budget attributes to the tenant that the next flush task takes back. */
    @GuardedBy("this")
    private long answeredBytes;

    @GuardedBy("this")
    private boolean flushScheduled;

    @GuardedBy("this")
    private long unansweredCount;

    @GuardedBy("this")
    private Runnable completionAction = () -> {};

    /** {@code responseSender} gets at most {@link ProtocolLimits#MAX_BATCH_ITEMS} replies, in a list that it must not keep. */
    AppendStream(
            AppendMethod method,
            CallAccess access,
            CallControl control,
            BiConsumer<List<BatchReplies>, List<Receipt>> responseSender) {
        this.method = method;
        this.router = method.router().restrictToScope(access.scope());
        this.control = control;
        this.forwarded = access.forwarded();
        this.responseSender = responseSender;
        this.account = method.credits().openAccount(control.getMemory().getTenant());
    }

    /** Returns a future that completes when the transport may read the next request. */
    CompletableFuture<Void> submitMessage(AppendMessage message) {
        int count = message.requestIds().length();
        synchronized (this) {
            unansweredCount += count;
        }
        if (!forwarded) {
            method.directAppendListener().run();
        }
        int attributedBytes = message.payloads().readableBytes() + count * APPEND_OVERHEAD_BYTES;
        account.spendBytes(attributedBytes);
        long startNanos = router.getMetrics().getNanoTime();
        int payloadIndex = message.payloads().readerIndex();
        int annotationIndex = 0;
        for (int index = 0; index < count; ) {
            int startIndex = index;
            int containerId = message.getContainerId(index);
            do {
                index++;
            } while (index < count && message.getContainerId(index) == containerId);
            var appends = new AppendColumns(
                    message.records(),
                    startIndex * AppendColumns.RECORD_BYTES,
                    index - startIndex,
                    message.payloads(),
                    payloadIndex);
            appends.setVerificationBudget(verificationBudget);
            payloadIndex += appends.getPayloadBytes();
            while (annotationIndex < message.annotations().size()
                    && message.annotations().get(annotationIndex).getAppendIndex() < index) {
                AppendAnnotation annotation = message.annotations().get(annotationIndex++);
                appends.setMetadata(annotation.getAppendIndex() - startIndex, AttributeMessages.toMetadata(annotation));
            }
            submitBatch(
                    containerId,
                    appends,
                    message.requestIds().subArray(startIndex, index).trimmed(),
                    startNanos);
        }
        budgetAvailability = account.whenAvailable(attributedBytes);
        return budgetAvailability;
    }

    /** Runs {@code action} once every submitted append has its reply. */
    synchronized void runWhenAnswered(Runnable action) {
        completionAction = action;
        flushReplies();
    }

    /** The submitted appends still commit, and a retry is deduplicated. */
    void close() {
        budgetAvailability.cancel(false);
    }

    /** The callbacks live until the commit, so they must not reference {@code appends}. */
    private void submitBatch(int containerId, AppendColumns appends, ImmutableLongArray requestIds, long startNanos) {
        int attributedBytes = appends.getPayloadBytes() + requestIds.length() * APPEND_OVERHEAD_BYTES;
        Consumer<Throwable> onFailure = failure -> control.runOrAbort(() ->
                addReplies(BatchReplies.ofError(requestIds, router.toError(containerId, failure)), attributedBytes));
        Container container;
        try {
            container = router.getContainer(containerId);
        } catch (RequestException refusal) {
            appends.close();
            onFailure.accept(refusal);
            return;
        }
        Futures.addCallback(
                container.append(appends),
                results -> control.runOrAbort(() -> {
                    router.getMetrics().recordAppendBatch(startNanos);
                    account.recordCommit(startNanos);
                    synchronized (this) {
                        addReplies(
                                new BatchReplies(requestIds, results, toErrors(containerId, results)), attributedBytes);
                        unsentContainers.put(containerId, container);
                    }
                }),
                onFailure);
    }

    /** The budget resumes other streams, so it is called without the monitor. */
    private void runFlushTask() {
        long attributedBytes;
        synchronized (this) {
            attributedBytes = answeredBytes;
            answeredBytes = 0;
            flushScheduled = false;
        }
        account.repayBytes(attributedBytes);
        control.runOrAbort(this::flushReplies);
    }

    private synchronized void addReplies(BatchReplies replies, int attributedBytes) {
        answeredBytes += attributedBytes;
        if (!flushScheduled) {
            flushScheduled = true;
            method.flushExecutor().execute(this::runFlushTask);
        }
        if (unsentCount + replies.getCount() > ProtocolLimits.MAX_BATCH_ITEMS) {
            flushReplies();
        }
        unsentReplies.add(replies);
        unsentCount += replies.getCount();
    }

    private synchronized void flushReplies() {
        if (!unsentReplies.isEmpty()) {
            List<Receipt> receipts = new ArrayList<>(unsentContainers.size());
            unsentContainers.forEach(
                    (id, container) -> CallReceipts.issueReceipt(id, container).ifPresent(receipts::add));
            unsentContainers.clear();
            responseSender.accept(unsentReplies, receipts);
            unansweredCount -= unsentCount;
            unsentReplies.clear();
            unsentCount = 0;
        }
        if (unansweredCount == 0) {
            completionAction.run();
        }
    }

    private List<@Nullable ErrorDetail> toErrors(int containerId, AppendResults results) {
        if (!results.hasFailures()) {
            return Collections.emptyList();
        }
        List<@Nullable ErrorDetail> errors = new ArrayList<>(results.getCount());
        for (int index = 0; index < results.getCount(); index++) {
            Outcome.Failure<Long> failure = results.getFailure(index);
            errors.add(failure == null ? null : router.toError(containerId, failure.toException()));
        }
        return Collections.unmodifiableList(errors);
    }
}
