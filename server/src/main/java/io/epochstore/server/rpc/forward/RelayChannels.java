package io.epochstore.server.rpc.forward;

import io.grpc.Channel;
import io.grpc.ManagedChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Shares one channel among the concurrent forwarded calls to a peer, and closes it after the last of them. Thread-safe. */
final class RelayChannels {
    private final Function<String, ManagedChannel> channelFactory;

    /** By address. Guarded by this, like the call counts. */
    private final Map<String, SharedChannel> channels = new HashMap<>();

    RelayChannels(Function<String, ManagedChannel> channelFactory) {
        this.channelFactory = channelFactory;
    }

    synchronized SharedChannel acquireChannel(String address) {
        SharedChannel shared = channels.computeIfAbsent(address, SharedChannel::new);
        shared.callCount++;
        return shared;
    }

    final class SharedChannel {
        private final String address;
        private final ManagedChannel channel;
        private int callCount;

        private SharedChannel(String address) {
            this.address = address;
            this.channel = channelFactory.apply(address);
        }

        Channel getChannel() {
            return channel;
        }

        /** After a {@code connectionFailure}, later calls get a new channel, which is not in reconnect backoff. */
        void release(boolean connectionFailure) {
            boolean unused;
            synchronized (RelayChannels.this) {
                unused = --callCount == 0;
                if (unused || connectionFailure) {
                    channels.remove(address, this);
                }
            }
            if (unused) {
                channel.shutdownNow();
            }
        }
    }
}
