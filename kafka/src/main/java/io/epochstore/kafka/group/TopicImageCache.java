package io.epochstore.kafka.group;

import io.epochstore.kafka.topic.TopicCatalog;
import io.epochstore.runtime.Environment;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;
import org.jspecify.annotations.Nullable;

/** The latest {@link TopicImage} of a node. It reads the catalog only while groups ask for images. Thread-safe. */
public final class TopicImageCache {
    /** A member learns of a new topic or partition after this time and two heartbeats. */
    private static final long REFRESH_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    /** Above the interval of heartbeats, so that those of a stable group do not wait. */
    private static final long MAX_AGE_NANOS = Duration.ofSeconds(15).toNanos();

    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

    private final TopicCatalog catalog;
    private final Environment environment;

    // Guarded by this.
    private @Nullable TopicImage image;
    private long readNanos;
    private CompletableFuture<Void> refresh = CompletableFuture.allOf();

    public TopicImageCache(TopicCatalog catalog, Environment environment) {
        this.catalog = catalog;
        this.environment = environment;
    }

    /**
     * Returns a recent image, or an older one while the catalog is unavailable. Waits for a newer one if it lacks any of {@code topicNames}.
     *
     * @param loadNanos when the group was loaded. An earlier image may lack partitions that its former coordinator has assigned
     */
    public TopicImage getImage(Collection<String> topicNames, long loadNanos) {
        long endNanos = environment.clock().nanoTime() + WAIT_TIMEOUT.toNanos();
        // The first wait may be for a read that began before the load.
        for (int attempt = 0; attempt < 2; attempt++) {
            environment
                    .scheduler()
                    .awaitCompletion(
                            startRefresh(topicNames, loadNanos),
                            Duration.ofNanos(
                                    Math.max(0, endNanos - environment.clock().nanoTime())));
            synchronized (this) {
                if (image != null && readNanos - loadNanos >= 0) {
                    return image;
                }
            }
        }
        throw newUnreadTopics();
    }

    /** The Java client's poll throws for {@code COORDINATOR_LOAD_IN_PROGRESS} in a response to {@code SyncGroup}. */
    public static CoordinatorNotAvailableException newUnreadTopics() {
        return new CoordinatorNotAvailableException("the topics have not been read since the group was loaded");
    }

    /** Returns what the caller must wait for. */
    private synchronized CompletableFuture<Void> startRefresh(Collection<String> topicNames, long loadNanos) {
        long startNanos = environment.clock().nanoTime();
        boolean isUsable = image != null
                && readNanos - loadNanos >= 0
                && startNanos - readNanos < MAX_AGE_NANOS
                && image.topicNames().containsAll(topicNames);
        if (refresh.isDone() && (!isUsable || startNanos - readNanos > REFRESH_INTERVAL_NANOS)) {
            refresh = environment
                    .scheduler()
                    .forkAction("kafka-topic-image", () -> installImage(readTopics(), startNanos));
        }
        return isUsable ? CompletableFuture.allOf() : refresh;
    }

    private List<CoordinatorMetadataImage.TopicMetadata> readTopics() {
        List<CoordinatorMetadataImage.TopicMetadata> topics = new ArrayList<>();
        catalog.forEachTopic(
                Deadline.after(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS),
                topic -> topics.add(new TopicImage.Entry(topic.name(), topic.getId(), topic.partitionCount())));
        return topics;
    }

    private synchronized void installImage(List<CoordinatorMetadataImage.TopicMetadata> topics, long startNanos) {
        long version = Math.max(environment.clock().currentTimeMillis(), image == null ? 1 : image.version() + 1);
        TopicImage latest = TopicImage.create(version, topics, environment.scheduler()::yieldThread);
        if (image == null || !image.byId().equals(latest.byId())) {
            image = latest;
        }
        readNanos = startNanos;
    }
}
