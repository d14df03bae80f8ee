package io.epochstore.server.rpc;

import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.CoordinationException;
import io.epochstore.server.host.ContainerHost;
import io.epochstore.server.host.HostContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Waits until no truncation that retention decided before a pause was stored can still commit. Only a container's current
 * owner can confirm that, since a failed owner's last log chunk may commit until its epoch is sealed. Thread-safe.
 */
public record RetentionBarrier(HostContext context, ContainerHost host, PeerClient peers) {
    static final Duration OWNER_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration CLUSTER_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final int MAX_REPORTED_IDS = 16;

    /** Keeps each request within its size limit. */
    private static final int MAX_IDS_PER_ROUND = 1024;

    /**
     * Blocks until the owner of each container has confirmed.
     *
     * @throws CoordinationException if one has not within {@link #CLUSTER_TIMEOUT}
     */
    void awaitAllContainers() {
        NavigableSet<Integer> pendingIds =
                IntStream.range(0, host.getContainerCount()).boxed().collect(Collectors.toCollection(TreeSet::new));
        long startNanos = context.clock().nanoTime();
        for (removeConfirmedIds(pendingIds); !pendingIds.isEmpty(); removeConfirmedIds(pendingIds)) {
            if (context.clock().nanoTime() - startNanos > CLUSTER_TIMEOUT.toNanos()) {
                throw new CoordinationException(
                        "the retention pause is stored, but a truncation may still commit in %s containers whose owners have not confirmed it: %s"
                                .formatted(
                                        pendingIds.size(),
                                        pendingIds.stream()
                                                .limit(MAX_REPORTED_IDS)
                                                .toList()));
            }
            context.scheduler().sleep(RETRY_DELAY);
        }
    }

    /** Completes within {@link #OWNER_TIMEOUT}, with those of {@code containerIds} that this node has confirmed. */
    CompletableFuture<List<Integer>> awaitLocalContainers(List<Integer> containerIds) {
        Map<Integer, CompletableFuture<Void>> waits = new TreeMap<>();
        for (int containerId : containerIds) {
            var _ = waits.computeIfAbsent(
                    containerId,
                    _ -> CompletableFuture.completedFuture(containerId)
                            .thenCompose(id -> host.getContainer(id).awaitRetentionTruncations()));
        }
        return context.scheduler().fork("retention-barrier", () -> {
            context.scheduler()
                    .awaitCompletion(
                            CompletableFuture.allOf(waits.values().toArray(CompletableFuture<?>[]::new)),
                            OWNER_TIMEOUT);
            waits.values().removeIf(wait -> wait.state() != Future.State.SUCCESS);
            return List.copyOf(waits.keySet());
        });
    }

    private void removeConfirmedIds(NavigableSet<Integer> pendingIds) {
        ClusterView view = context.coordinator().getView();
        List<CompletableFuture<List<Integer>>> responses = new ArrayList<>();
        pendingIds.stream()
                .limit(MAX_IDS_PER_ROUND)
                .collect(Collectors.groupingBy(
                        id -> view.getContainer(id).getOwner(), TreeMap::new, Collectors.toList()))
                .forEach((owner, ids) ->
                        view.findMember(owner).ifPresent(member -> responses.add(requestConfirmation(member, ids))));
        for (CompletableFuture<List<Integer>> response : responses) {
            context.scheduler().await(response.exceptionally(_ -> List.of())).forEach(pendingIds::remove);
        }
    }

    private CompletableFuture<List<Integer>> requestConfirmation(Member owner, List<Integer> containerIds) {
        return owner.equals(context.self())
                ? awaitLocalContainers(containerIds)
                : peers.awaitTruncations(owner, containerIds);
    }
}
