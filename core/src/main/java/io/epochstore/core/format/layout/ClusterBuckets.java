package io.epochstore.core.format.layout;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Writes and validates the copies of the {@link ClusterRecord}. */
final class ClusterBuckets {
    private record Copy(ClusterRecord cluster, int bucketIndex) {}

    private final List<ObjectStore> buckets;
    private final Rereader rereader;

    ClusterBuckets(List<? extends ObjectStore> buckets, Rereader rereader) {
        checkArgument(!buckets.isEmpty(), "buckets is empty");
        this.buckets = List.copyOf(buckets);
        this.rereader = rereader;
    }

    /**
     * The first bucket's copy is written last and commits the format. After that no copy is ever written again, so an
     * empty replacement for a lost bucket cannot join the cluster.
     */
    ClusterRecord format(ClusterRecord proposal) {
        if (readCopy(0, ClusterRecord.KEY).isEmpty()) {
            ClusterRecord intent = establishIntent(proposal);
            checkParameters(intent, proposal);
            for (int index = buckets.size() - 1; index >= 0; index--) {
                createCopy(index, ClusterRecord.KEY, intent);
                verifyCopy(index, intent);
            }
        }
        ClusterRecord cluster = load();
        checkParameters(cluster, proposal);
        listIndexes().forEach(index -> verifyCreateIfAbsent(index, cluster));
        return cluster;
    }

    Optional<ClusterRecord> readIntent() {
        return readCopy(0, ClusterRecord.INTENT_KEY).map(Copy::cluster);
    }

    ClusterRecord load() {
        ClusterRecord cluster = loadFirstCopy();
        listIndexes().forEach(index -> verifyCopy(index, cluster));
        return cluster;
    }

    /** Probes no bucket before all copies are verified, because the probe would create a missing copy. */
    ClusterRecord loadAndVerify(Scheduler scheduler) {
        ClusterRecord cluster = loadFirstCopy();
        Parallel.forEach(scheduler, "verify-copy", buckets.size(), listIndexes(), index -> verifyCopy(index, cluster));
        Parallel.forEach(
                scheduler,
                "probe-bucket",
                buckets.size(),
                listIndexes(),
                index -> verifyCreateIfAbsent(index, cluster));
        return cluster;
    }

    private List<Integer> listIndexes() {
        return IntStream.range(0, buckets.size()).boxed().toList();
    }

    private ClusterRecord loadFirstCopy() {
        ClusterRecord cluster = requireCopy(0, ClusterRecord.KEY).cluster();
        checkBucketCount(cluster);
        return cluster;
    }

    private void verifyCopy(int index, ClusterRecord expected) {
        checkCopy(index, requireCopy(index, ClusterRecord.KEY), expected);
    }

    /** The probe rewrites each copy with identical bytes, so it leaves no object and does no damage if it succeeds. */
    private void verifyCreateIfAbsent(int index, ClusterRecord cluster) {
        if (createCopy(index, ClusterRecord.KEY, cluster) == CreateResult.CREATED) {
            throw newBucketError(index, "does not enforce create-if-absent (If-None-Match: *), which fencing requires");
        }
    }

    private ClusterRecord establishIntent(ClusterRecord proposal) {
        for (int index = 1; index < buckets.size(); index++) {
            Optional<Copy> copy = readCopy(index, ClusterRecord.KEY);
            if (copy.isPresent() && readCopy(0, ClusterRecord.INTENT_KEY).isEmpty()) {
                throw newBucketError(
                        index,
                        "already belongs to cluster " + copy.get().cluster().clusterId());
            }
        }
        createCopy(0, ClusterRecord.INTENT_KEY, proposal);
        return requireCopy(0, ClusterRecord.INTENT_KEY).cluster();
    }

    private void checkParameters(ClusterRecord stored, ClusterRecord proposal) {
        checkBucketCount(stored);
        if (stored.containerCount() != proposal.containerCount()) {
            throw new IncompatibleStoreException(
                    "the store is already formatted with %d containers; the count cannot change to %d"
                            .formatted(stored.containerCount(), proposal.containerCount()));
        }
    }

    private void checkBucketCount(ClusterRecord cluster) {
        if (cluster.bucketNames().size() != buckets.size()) {
            throw new IncompatibleStoreException("the cluster was formatted with %d buckets %s, but the store lists %d"
                    .formatted(cluster.bucketNames().size(), cluster.bucketNames(), buckets.size()));
        }
    }

    private void checkCopy(int index, Copy copy, ClusterRecord expected) {
        if (!copy.cluster().equals(expected)) {
            throw newBucketError(
                    index,
                    "belongs to cluster %s, expected %s"
                            .formatted(copy.cluster().clusterId(), expected.clusterId()));
        }
        if (copy.bucketIndex() != index) {
            throw newBucketError(
                    index,
                    "was formatted as bucket %d; the expected order is %s"
                            .formatted(copy.bucketIndex() + 1, expected.bucketNames()));
        }
    }

    private CreateResult createCopy(int index, String key, ClusterRecord cluster) {
        byte[] body = new BinaryWriter()
                .writeVarInt(cluster.containerCount())
                .writeList(cluster.bucketNames(), (name, writer) -> writer.writeString(name))
                .writeVarInt(index)
                .toByteArray();
        return buckets.get(index)
                .create(
                        key,
                        Unpooled.wrappedBuffer(Envelope.encode(ObjectKind.CLUSTER, cluster.clusterId(), key, body)));
    }

    private Copy requireCopy(int index, String key) {
        try {
            return rereader.rereadOnFailure(() -> readCopy(index, key)
                    .orElseThrow(() -> CorruptObjectException.forMissingObject(key, "every bucket has it")));
        } catch (CorruptObjectException failure) {
            if (!failure.isMissing() || hasClusterObjects(index)) {
                throw failure;
            }
            throw newBucketError(
                    index,
                    "is not formatted: it has no object '" + key
                            + "'. Check the store URI, or run 'epochstore format' for a new cluster");
        }
    }

    /** Tells a temporary 404, or a lost record, from a bucket that was never formatted. */
    private boolean hasClusterObjects(int index) {
        return buckets.get(index).list("", null).objects().stream()
                .map(ListPage.Entry::key)
                .anyMatch(key ->
                        key.equals(ClusterRecord.KEY) || ChunkKey.parse(key).isPresent());
    }

    private Optional<Copy> readCopy(int index, String key) {
        return buckets.get(index).readBytes(key, ByteRange.all()).map(bytes -> decodeCopy(key, bytes));
    }

    private static Copy decodeCopy(String key, byte[] bytes) {
        Envelope envelope = Envelope.parse(key, bytes);
        if (envelope.kind() == ObjectKind.BUCKET_IDENTITY) {
            throw new IncompatibleStoreException("the store lists a bucket that was added to cluster "
                    + envelope.clusterId() + "; list only the buckets of the option --store of 'epochstore format'");
        }
        BinaryReader body = envelope.body();
        body.check(envelope.kind() == ObjectKind.CLUSTER, "expected kind CLUSTER, found %s", envelope.kind());
        int containerCount = body.readVarInt();
        List<String> bucketNames = body.readList(BinaryReader::readString);
        int bucketIndex = body.readVarInt();
        body.expectEnd();
        body.check(
                containerCount >= 1 && containerCount <= Format.MAX_CONTAINERS,
                "invalid container count %s",
                containerCount);
        body.check(bucketIndex < bucketNames.size(), "invalid bucket index %s", bucketIndex);
        return new Copy(new ClusterRecord(envelope.clusterId(), containerCount, bucketNames), bucketIndex);
    }

    private IncompatibleStoreException newBucketError(int index, String detail) {
        return new IncompatibleStoreException("bucket %d of %d %s".formatted(index + 1, buckets.size(), detail));
    }
}
