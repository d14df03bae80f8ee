package io.epochstore.kafka.group;

import com.yammer.metrics.core.MetricsRegistry;
import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetricsShard;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.timeline.SnapshotRegistry;

/** Creates Apache Kafka's state machine for one group, with Kafka's default timeouts. Thread-safe. */
final class ShardFactory {
    /** Offsets do not expire. A restored backup would otherwise lose those of all groups without members at once. */
    private static final GroupCoordinatorConfig CONFIG = GroupCoordinatorConfig.fromProps(Map.of(
            GroupCoordinatorConfig.OFFSETS_RETENTION_MINUTES_CONFIG,
            Integer.MAX_VALUE,
            GroupCoordinatorConfig.OFFSETS_RETENTION_CHECK_INTERVAL_MS_CONFIG,
            Duration.ofDays(36_500).toMillis()));

    private static final GroupConfigManager GROUP_CONFIGS =
            new GroupConfigManager(CONFIG, ShareGroupConfig.fromProps(Map.of()));

    private static final Plugin<Authorizer> AUTHORIZER = Plugin.wrapInstance(new GrantAuthorizer(), null, "authorizer");

    /** The state machine requires these, and nothing reads them. */
    private static final GroupCoordinatorMetrics METRICS =
            new GroupCoordinatorMetrics(new MetricsRegistry(), new Metrics()) {
                @Override
                public void activateMetricsShard(CoordinatorMetricsShard shard) {}

                @Override
                public void deactivateMetricsShard(CoordinatorMetricsShard shard) {}
            };

    private ShardFactory() {}

    static GroupCoordinatorShard createShard(Environment environment, GroupTimer timer, GroupTasks tasks) {
        var logContext = new LogContext();
        return new GroupCoordinatorShard.Builder(CONFIG, GROUP_CONFIGS)
                .withAuthorizerPlugin(Optional.of(AUTHORIZER))
                .withLogContext(logContext)
                .withSnapshotRegistry(new SnapshotRegistry(logContext))
                .withTime(new EnvironmentTime(environment))
                .withTimer(timer)
                .withExecutor(tasks)
                .withCoordinatorMetrics(METRICS)
                .withTopicPartition(new TopicPartition("groups", 0))
                .build();
    }

    private record EnvironmentTime(Environment environment) implements Time {
        @Override
        public long milliseconds() {
            return environment.clock().currentTimeMillis();
        }

        @Override
        public long nanoseconds() {
            return environment.clock().nanoTime();
        }

        @Override
        public void sleep(long millis) {
            environment.scheduler().sleep(Duration.ofMillis(millis));
        }
    }
}
