package io.epochstore.core.bucket;

import io.epochstore.core.format.layout.BucketRecord.Origin;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.OwnerRecords;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.TaskScope;
import io.netty.buffer.Unpooled;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Tells a bucket from its copies. {@code bucket} retries its requests. All methods block. */
record OriginCheck(ObjectStore bucket, BucketConnector connector, Environment environment) {
    /** Permanent objects. A copy changes the creation times of all; the restore of one damaged object does not. */
    private static final List<String> MARKER_KEYS =
            List.of(ClusterRecord.KEY, ClusterRecord.INTENT_KEY, OwnerRecords.KEY_PREFIX + 1);

    private static final Duration PROBE_TIMEOUT = Rereader.MISSING_TIMEOUT.multipliedBy(3);

    Origin readOrigin() {
        return Rereader.withBackoff(environment).rereadOnFailure(() -> {
            List<Optional<Long>> times = Parallel.map(
                    environment.scheduler(), "read-marker", MARKER_KEYS.size(), MARKER_KEYS, this::readCreationTime);
            if (times.getFirst().isEmpty()) {
                throw CorruptObjectException.forMissingObject(ClusterRecord.KEY, "every bucket has it");
            }
            return new Origin(
                    bucket.getName(), times.stream().flatMap(Optional::stream).toList());
        });
    }

    /** Returns whether the bucket has the name and a creation time of {@code recorded}, as a disk snapshot has too. */
    boolean hasOrigin(Origin recorded) {
        if (!bucket.getName().equals(recorded.name())) {
            return false;
        }
        List<Long> times = readOrigin().creationTimesMillis();
        if (!Collections.disjoint(times, recorded.creationTimesMillis())) {
            return true;
        }
        environment.scheduler().sleep(Duration.ofMillis(ObjectStore.TIME_RESOLUTION_MILLIS));
        List<Long> laterTimes = readOrigin().creationTimesMillis();
        // A store that sends no creation times reports its clock for every marker. Only the name then identifies it.
        return Collections.disjoint(laterTimes, times)
                || !Collections.disjoint(laterTimes, recorded.creationTimesMillis());
    }

    /** Returns whether {@code other} is reached through the same host and port. */
    boolean sharesServer(ObjectStore other) {
        String server = URI.create(other.getEndpoint()).getAuthority();
        return server != null && server.equals(URI.create(bucket.getEndpoint()).getAuthority());
    }

    /** Compares the bucket with the one that has {@code origin} and is at {@code uris}. May create a probe object. */
    Relation findRelation(Origin origin, List<String> uris) {
        if (!bucket.getName().equals(origin.name())) {
            return Relation.COPY;
        }
        Relation byLocation = findRelation(uris);
        if (byLocation == Relation.COPY || hasOrigin(origin)) {
            return byLocation;
        }
        return byLocation == Relation.ORIGINAL ? Relation.RESTORED : Relation.COPY;
    }

    /**
     * Compares only the location. Another URI reaches the same bucket if an object that is created through it appears at
     * one of {@code uris}. The direction matters: a replica receives every object of its original.
     */
    Relation findRelation(List<String> uris) {
        if (uris.contains(bucket.getUri())) {
            return Relation.ORIGINAL;
        }
        var probes = new ProbeObjects(bucket, environment);
        String key = probes.generateKey();
        var tasks = new TaskScope(environment.scheduler());
        try {
            bucket.create(key, Unpooled.wrappedBuffer(new byte[1]));
            List<CompletableFuture<Relation>> answers = uris.stream()
                    .map(uri -> tasks.fork("read-probe", () -> readProbe(uri, key, environment.withScheduler(tasks))))
                    .toList();
            environment
                    .scheduler()
                    .awaitCompletion(
                            CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)), PROBE_TIMEOUT);
            List<Relation> relations = answers.stream()
                    .filter(CompletableFuture::isDone)
                    .map(environment.scheduler()::await)
                    .toList();
            if (relations.contains(Relation.ORIGINAL)) {
                return Relation.ORIGINAL;
            }
            return relations.contains(Relation.COPY) ? Relation.COPY : Relation.UNKNOWN;
        } finally {
            tasks.cancel();
            probes.deleteObjects(List.of(key));
        }
    }

    private Relation readProbe(String uri, String key, Environment scoped) {
        try {
            ObjectStore other = connector.openRetryingBucket(uri, scoped);
            return Rereader.withBackoff(scoped).rereadOnFailure(() -> {
                if (other.exists(key)) {
                    return Relation.ORIGINAL;
                }
                if (!other.exists(ClusterRecord.KEY)) {
                    return Relation.UNKNOWN;
                }
                throw CorruptObjectException.forMissingObject(key, "it was just created");
            });
        } catch (CorruptObjectException _) {
            return Relation.COPY;
        } catch (ObjectStoreException | IllegalArgumentException _) {
            return Relation.UNKNOWN;
        }
    }

    private Optional<Long> readCreationTime(String key) {
        return bucket.read(key, ByteRange.of(0, 1)).map(content -> {
            try (content) {
                return content.creationTimeMillis();
            }
        });
    }
}
