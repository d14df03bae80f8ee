package io.epochstore.server;

import io.epochstore.core.bucket.BucketConnector;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import io.epochstore.server.assignment.ZooKeeperSession;
import io.epochstore.server.rpc.PeerChannelFactory;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The threads, clocks and connections of a node, which the simulation replaces.
 *
 * @param agentEnvironment has a thread of its own for its executors, so that no request delays a heartbeat
 * @param flushExecutor runs a task after the current task of the calling thread
 * @param buckets the format buckets in order; each makes a single attempt for a call, and outlives the node
 */
public record NodePlatform(
        Environment environment,
        Environment agentEnvironment,
        Executor flushExecutor,
        ByteBufAllocator allocator,
        MeterRegistry registry,
        List<ObjectStore> buckets,
        BucketConnector bucketConnector,
        ZooKeeperSession zooKeeper,
        PeerChannelFactory peerChannels) {}
