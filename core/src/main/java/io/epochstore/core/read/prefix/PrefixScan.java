package io.epochstore.core.read.prefix;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.format.metadata.PrefixWatches;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.Snapshot;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Loads several subscriptions with one snapshot, one pass over its segment rows, and one confirmation of the ownership. Confined to
 * the epoch's executor, except for the methods that block.
 */
final class PrefixScan {
    /** The subscriptions of a scan that outlasts this many commits start again, since it keeps their headers beyond their checkpoints. */
    private static final int MAX_LATER_COMMITS = 1024;

    private final PrefixRegistry registry;
    private final EpochContext context;
    private final List<PrefixSubscription> subscriptions;
    private final List<PrefixSubscription.Load> loads;

    /** The commits that have followed the snapshot. */
    private final List<Commit> laterCommits = new ArrayList<>();

    /** {@code loaders} has the order of the subscriptions. */
    private record Result(List<Commit> log, List<PrefixLoader> loaders) {}

    PrefixScan(PrefixRegistry registry, List<PrefixSubscription> subscriptions) {
        this.registry = registry;
        this.subscriptions = subscriptions;
        context = registry.context;
        loads = subscriptions.stream().map(PrefixSubscription::getLoad).toList();
    }

    void start() {
        var tag = new RequestTag(RequestClass.QUERY, subscriptions.getFirst().getTenant());
        Futures.addCallback(
                context.getScheduler().fork("prefix-load", () -> tag.call(this::loadConfirmed)),
                result -> context.executor().execute(() -> {
                    startSubscriptions(result);
                    finishScan();
                }),
                cause -> context.executor().execute(() -> {
                    failSubscriptions(context.translateFailure(cause));
                    finishScan();
                }));
    }

    void onCommitted(Commit commit) {
        if (laterCommits.size() < MAX_LATER_COMMITS) {
            laterCommits.add(commit);
        } else {
            failSubscriptions(new ContainerException(
                    ErrorCode.UNAVAILABLE,
                    "the scan of the segments has taken more than " + MAX_LATER_COMMITS + " commits"));
        }
    }

    /** A fenced owner would report segments as absent, so every result waits for a confirmation. Blocks. */
    private Result loadConfirmed() {
        CompletableFuture<Void> confirmation = registry.confirmer.confirmRead();
        Result result;
        try {
            result = context.readLatest(this::awaitSnapshot, this::scanSegments);
        } catch (ContainerException rejection) {
            context.getScheduler().await(confirmation);
            throw rejection;
        }
        context.getScheduler().await(confirmation);
        return result;
    }

    /** Takes the snapshot on the executor, so that {@link #laterCommits} continues it exactly. Blocks. */
    private Snapshot awaitSnapshot() {
        return context.getScheduler()
                .await(CompletableFuture.supplyAsync(
                        () -> {
                            laterCommits.clear();
                            return registry.state.getSnapshot();
                        },
                        context.executor()));
    }

    /** Blocks. */
    private Result scanSegments(Snapshot snapshot) {
        List<PrefixLoader> loaders = loads.stream()
                .map(load -> new PrefixLoader(snapshot, load.start(), load.scope(), load.lineage(), load.listener()))
                .toList();
        loaders.forEach(loader -> loader.beginLoad(context.store().containerId()));
        // The names table would be shorter, but it has neither the lengths nor the deleted segments.
        if (loaders.stream().anyMatch(loader -> loader.getRejection() == null)) {
            snapshot.tables()
                    .scanSegments(0)
                    .takeWhile(_ -> loaders.stream().anyMatch(loader -> loader.getRejection() == null))
                    .forEach(row -> loaders.forEach(loader -> loader.offerRow(row)));
        }
        List<Commit> log = snapshot.log().stream().map(Commit::new).toList();
        Map<String, PrefixWatches.Watch> watches = snapshot.tables()
                .getPrefixWatches()
                .getWatches(loads.stream()
                        .map(load -> load.start().prefix())
                        .distinct()
                        .toList());
        long nextSerial = snapshot.loadCounters().nextSerial();
        loaders.forEach(loader -> loader.finishLoad(log, nextSerial, watches));
        return new Result(log, loaders);
    }

    private void startSubscriptions(Result result) {
        for (int index = 0; index < subscriptions.size(); index++) {
            PrefixLoader loader = result.loaders().get(index);
            ContainerException rejection = loader.getRejection();
            if (rejection == null) {
                PrefixSubscription subscription = subscriptions.get(index);
                loader.findUnwatchedPrefix().ifPresent(prefix -> registry.addWatch(subscription, prefix));
                subscription.startDelivery(loader.getState(), result.log(), laterCommits);
            } else {
                subscriptions.get(index).fail(rejection);
            }
        }
    }

    private void failSubscriptions(ContainerException failure) {
        subscriptions.forEach(subscription -> subscription.fail(failure));
    }

    private void finishScan() {
        subscriptions.forEach(PrefixSubscription::endLoad);
        registry.endScan(this);
    }
}
