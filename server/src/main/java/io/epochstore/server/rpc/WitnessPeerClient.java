package io.epochstore.server.rpc;

import com.google.common.base.Predicates;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.witness.WitnessPeers;
import io.epochstore.core.witness.WitnessRecord;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.WitnessRecords;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.EpochPositions;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Exchanges witness records with other members. It keeps a connection until a call fails or the member leaves. Thread-safe. */
public final class WitnessPeerClient implements WitnessPeers, AutoCloseable {
    private final Member self;
    private final Supplier<ClusterView> views;
    private final PeerChannelFactory channelFactory;
    private final PeerClient client;

    @GuardedBy("this")
    private final Map<Member, ManagedChannel> channels = new HashMap<>();

    /** The live members of {@link #sortedView} other than this node, by node id, which a restart does not change. */
    @GuardedBy("this")
    private List<Member> members = List.of();

    @GuardedBy("this")
    private @Nullable ClusterView sortedView;

    @GuardedBy("this")
    private boolean closed;

    public WitnessPeerClient(
            Member self, Supplier<ClusterView> views, PeerChannelFactory channelFactory, PeerClient client) {
        this.self = self;
        this.views = views;
        this.channelFactory = channelFactory;
        this.client = client;
    }

    @Override
    public synchronized List<Peer> listPeers(int maxCount) {
        ClusterView view = views.get();
        if (!view.equals(sortedView)) {
            sortedView = view;
            members = view.listLivePeers(self).stream()
                    .sorted(Comparator.comparing(Member::getNodeId))
                    .toList();
        }
        return members.stream()
                .limit(maxCount)
                .<Peer>map(member -> (restoreCount, records) -> exchangeRecords(member, restoreCount, records))
                .toList();
    }

    @Override
    public TakeoverHint getAssignedPosition(int containerId) {
        ClusterView view = views.get();
        return EpochPositions.toHint(view.getContainer(containerId).getHint(), view);
    }

    @Override
    public void close() {
        List<ManagedChannel> open;
        synchronized (this) {
            closed = true;
            open = List.copyOf(channels.values());
            channels.clear();
        }
        open.forEach(ManagedChannel::shutdownNow);
    }

    static WitnessRecords toMessage(long restoreCount, Map<Integer, WitnessRecord> records) {
        return WitnessRecords.newBuilder()
                .setRestoreCount(restoreCount)
                .putAllRecords(Maps.transformValues(records, EpochPositions::toWitnessedPosition))
                .build();
    }

    static Map<Integer, WitnessRecord> toRecords(WitnessRecords message) {
        return Map.copyOf(Maps.transformValues(message.getRecordsMap(), EpochPositions::toWitnessRecord));
    }

    private CompletableFuture<Map<Integer, WitnessRecord>> exchangeRecords(
            Member member, long restoreCount, Map<Integer, WitnessRecord> records) {
        removeUnusedChannels().forEach(ManagedChannel::shutdown);
        ManagedChannel channel = acquireChannel(member);
        if (channel == null) {
            return CompletableFuture.failedFuture(new IllegalStateException("the node is stopping"));
        }
        return client.exchangeWitnessRecords(channel, toMessage(restoreCount, records))
                .thenApply(WitnessPeerClient::toRecords)
                .exceptionallyCompose(failure -> {
                    // An earlier release holds no record, and must not stop the owners during an upgrade.
                    if (Status.fromThrowable(failure).getCode() == Status.Code.UNIMPLEMENTED) {
                        return CompletableFuture.completedFuture(Map.of());
                    }
                    discardChannel(member, channel);
                    return CompletableFuture.failedFuture(failure);
                });
    }

    private synchronized @Nullable ManagedChannel acquireChannel(Member member) {
        return closed
                ? null
                : channels.computeIfAbsent(member, _ -> channelFactory.openChannel(member.getPeerAddress()));
    }

    /** The caller shuts them down without the lock, since that can run the callbacks of calls. */
    private synchronized List<ManagedChannel> removeUnusedChannels() {
        Map<Member, ManagedChannel> unused = Maps.filterKeys(channels, Predicates.not(Predicates.in(members)));
        List<ManagedChannel> removed = List.copyOf(unused.values());
        unused.clear();
        return removed;
    }

    /** The next call then describes the peer, and not a channel in reconnect backoff. */
    private void discardChannel(Member member, ManagedChannel channel) {
        synchronized (this) {
            channels.remove(member, channel);
        }
        channel.shutdown();
    }
}
