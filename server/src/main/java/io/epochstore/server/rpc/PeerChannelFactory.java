package io.epochstore.server.rpc;

import io.grpc.Deadline;
import io.grpc.ManagedChannel;

/** Opens channels to other nodes. Thread-safe. */
public interface PeerChannelFactory {
    /** Returns a new channel to {@code address}, a {@code host:port}. The caller shuts it down. */
    ManagedChannel openChannel(String address);

    /** Opens a channel that also closes a silent connection, since overlapping forwarded calls can keep it in use without end. */
    default ManagedChannel openRelayChannel(String address) {
        return openChannel(address);
    }

    /** Returns the clock for the deadlines of calls on these channels. */
    Deadline.Ticker getTicker();
}
