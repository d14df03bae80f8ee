package io.epochstore.core.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecord.Origin;
import io.epochstore.core.format.layout.BucketRecord.State;
import io.epochstore.core.format.layout.BucketRecords;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.OwnerRecord;
import io.epochstore.core.format.layout.OwnerRecord.Lineage;
import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives the format buckets of a process a store id that no copy of them shares. Each bucket records the id of the one
 * store that may write in it; {@link AddedBucketOwnership} applies that rule to added buckets. Thread-safe; methods block.
 */
public final class StoreOwnership {
    private final ClusterRecord cluster;
    private final List<OriginCheck> formatBuckets;
    private final BucketConnector connector;
    private final Environment environment;

    /**
     * What the format buckets of a process are.
     *
     * @param owner the record in the first of them, which in a copy describes the original
     */
    public record Status(OwnerRecord owner, Relation relation) {
        /** Returns whether the store may lack appends that its original has acknowledged. */
        public boolean needsAcceptance() {
            return relation != Relation.ORIGINAL || owner.lineage() == Lineage.UNACCEPTED_COPY;
        }

        /** Throws {@link BucketOwnershipException} if the added buckets in {@code buckets} may be another store's. */
        public void verifyAddedBuckets(BucketRecord buckets) {
            if (relation.mayBeSeparate() && buckets.listInUse().size() > buckets.formatBucketCount()) {
                verifyKnown();
                throw new BucketOwnershipException(AddedBucketOwnership.describeUnrelocated(
                        buckets, buckets.listInUse().get(buckets.formatBucketCount())));
            }
        }

        void verifyKnown() {
            if (relation == Relation.UNKNOWN) {
                throw new BucketOwnershipException("the store may be a snapshot of "
                        + (owner.uris().isEmpty()
                                ? "a store of format 3 at an unknown endpoint. Start a node with the ZooKeeper and the"
                                        + " store URIs of that cluster. If that ZooKeeper is lost,"
                                : owner.uris() + ", which does not answer. Use that endpoint, or make it reachable."
                                        + " If it is permanently gone,")
                        + " stop all nodes and run 'epochstore bucket relocate INDEX URI --take-over' for each bucket");
            }
        }
    }

    /** {@code owner} is inferred if {@code bucket} has no record. */
    private record Finding(BucketOwner bucket, OwnerRecord owner, Relation relation) {
        boolean tryRecord(UUID storeId, Lineage lineage) {
            boolean isRecorded = relation == Relation.ORIGINAL
                    && bucket.belongsTo(storeId)
                    && owner.lineage() == lineage
                    && owner.uris().contains(bucket.check().bucket().getUri());
            return isRecorded
                    || bucket.tryRecord(
                            storeId,
                            lineage,
                            relation.mayBeSeparate()
                                    ? List.of()
                                    : bucket.latest().map(OwnerRecord::uris).orElse(List.of()));
        }
    }

    /** Each of {@code formatBuckets} retries its requests. */
    public StoreOwnership(
            ClusterRecord cluster,
            List<? extends ObjectStore> formatBuckets,
            BucketConnector connector,
            Environment environment) {
        this.cluster = cluster;
        this.formatBuckets = formatBuckets.stream()
                .map(bucket -> new OriginCheck(bucket, connector, environment))
                .toList();
        this.connector = connector;
        this.environment = environment;
    }

    /**
     * Makes the records of the format buckets describe them, and returns the store id. A copy gets a new id, and a copy or
     * a restore is recorded as unaccepted.
     *
     * @param isKnownEndpoint whether the caller has proof that its endpoints reach the store of a record
     * @param mayTakeOver whether a copy may include a format bucket of the store of a record
     * @param verifier throws to refuse the store, before any record is written
     * @throws BucketOwnershipException if a copy includes a format bucket of another store
     */
    public UUID establishStoreId(
            BucketRecord buckets,
            Predicate<OwnerRecord> isKnownEndpoint,
            Predicate<OwnerRecord> mayTakeOver,
            Consumer<Status> verifier) {
        while (true) {
            List<Finding> findings = inspectBuckets(buckets, isKnownEndpoint);
            Status status = verifyFindings(findings, mayTakeOver);
            verifier.accept(status);
            UUID storeId = needsNewId(findings.getFirst(), status)
                    ? new UUID(
                            environment.random().nextLong(),
                            environment.random().nextLong())
                    : selectStoreId(findings.getFirst(), buckets, isKnownEndpoint);
            Lineage lineage = status.needsAcceptance()
                    ? Lineage.UNACCEPTED_COPY
                    : status.owner().lineage();
            if (findings.stream().allMatch(finding -> finding.tryRecord(storeId, lineage))) {
                return storeId;
            }
        }
    }

    /** Throws {@link BucketOwnershipException} unless a command may write in all of {@code buckets}. Writes no record. */
    public void verifyWritable(BucketRecord buckets) {
        verifyFindings(inspectBuckets(buckets, _ -> false), _ -> false).verifyAddedBuckets(buckets);
    }

    /** Reverts a relocation that has taken this store, behind another endpoint, for a snapshot. The bucket record may change. */
    public void revertFalseRelocation() {
        List<ObjectStore> buckets =
                formatBuckets.stream().map(OriginCheck::bucket).toList();
        new RelocationReversal(new BucketEditSession(cluster, buckets, connector, environment), buckets)
                .revertIfSameBuckets();
    }

    /**
     * Records in the store {@code sourceId}, of which this one is a copy, that its cluster has moved. Returns false if no recorded URI
     * reaches that store.
     */
    public boolean tryMarkSource(UUID sourceId) {
        return new MoveSource(formatBuckets, cluster.clusterId(), sourceId).tryMarkAsMoved();
    }

    /** Returns whether the store has no owner record, and the URI of {@code format} reaches another bucket. May create a probe object. */
    public boolean isUnrecordedCopy() {
        OriginCheck first = formatBuckets.getFirst();
        return BucketOwner.readOwner(first, cluster.clusterId()).latestNumber() == 0
                && tryOpenBucket(cluster.bucketNames().getFirst())
                        .filter(original -> first.findRelation(List.of(original.getUri())) == Relation.COPY)
                        .isPresent();
    }

    /** Returns whether each format bucket is known to be the one that {@code format} was given. May create probe objects. */
    public boolean isWhereFormatted() {
        return IntStream.range(0, formatBuckets.size()).allMatch(index -> {
            OriginCheck check = formatBuckets.get(index);
            return tryOpenBucket(cluster.bucketNames().get(index))
                    .filter(original -> original.getName().equals(check.bucket().getName())
                            && check.findRelation(List.of(original.getUri())) == Relation.ORIGINAL)
                    .isPresent();
        });
    }

    /** Records that a cluster serves from the format buckets, through the endpoints of this process. Returns their store id. */
    public UUID recordAcceptance(BucketRecord buckets) {
        while (true) {
            List<Finding> findings = readOwners(buckets);
            OwnerRecord owner = findings.getFirst().owner();
            Lineage lineage = owner.lineage() == Lineage.ORIGINAL ? Lineage.ORIGINAL : Lineage.ACCEPTED_COPY;
            if (findings.stream().allMatch(finding -> finding.tryRecord(owner.storeId(), lineage))) {
                if (lineage != Lineage.ORIGINAL) {
                    excludeEditorsOfFormat3(buckets, owner.storeId());
                }
                return owner.storeId();
            }
        }
    }

    /**
     * An editor of format 3 would add an entry without a store id, which names the original. It refuses a record of
     * format 4, which a copy with added buckets in use has since their relocation.
     */
    private void excludeEditorsOfFormat3(BucketRecord buckets, UUID storeId) {
        List<AddedBucket> entries = buckets.addedBuckets();
        boolean mayBeOfFormat3 = buckets.number() == 0 || entries.stream().anyMatch(entry -> entry.storeId() == null);
        if (mayBeOfFormat3 && buckets.listInUse().size() == buckets.formatBucketCount()) {
            ObjectStore store = BucketRouter.of(
                    formatBuckets.stream().map(OriginCheck::bucket).toList(), environment.scheduler());
            var _ = new BucketRecords(store, cluster)
                    .tryCreate(new BucketRecord(
                            buckets.number() + 1,
                            buckets.formatBucketCount(),
                            entries.stream()
                                    .map(entry -> entry.withStoreId(storeId))
                                    .toList()));
        }
    }

    /**
     * A known endpoint proves only that a cluster of format 3 has served from the store. That may be a copy with the name of
     * its original, so its first id must follow from its own URI.
     */
    private static UUID selectStoreId(Finding first, BucketRecord buckets, Predicate<OwnerRecord> isKnownEndpoint) {
        boolean hasNoId = first.bucket().latest().isEmpty()
                && buckets.addedBuckets().stream().allMatch(entry -> entry.storeId() == null);
        return hasNoId && isKnownEndpoint.test(first.owner())
                ? deriveStoreId(first.bucket().check().bucket().getUri())
                : first.owner().storeId();
    }

    /** The first bucket is recorded first, so after an interruption it already has the new id. */
    private static boolean needsNewId(Finding first, Status status) {
        return first.relation().mayBeSeparate()
                || (status.relation().mayBeSeparate() && first.owner().lineage() != Lineage.UNACCEPTED_COPY);
    }

    private static Status verifyFindings(List<Finding> findings, Predicate<OwnerRecord> mayTakeOver) {
        OwnerRecord owner = findings.getFirst().owner();
        Relation relation = Collections.max(findings.stream()
                .map(finding -> finding.owner().storeId().equals(owner.storeId()) ? finding.relation() : Relation.COPY)
                .toList());
        for (int index = 0; index < findings.size() && relation.mayBeSeparate(); index++) {
            Finding finding = findings.get(index);
            if (finding.bucket().latest().isPresent()
                    && !new Status(finding.owner(), finding.relation()).needsAcceptance()
                    && !mayTakeOver.test(finding.owner())) {
                throw new BucketOwnershipException(
                        ("the store lists a copy or an unverified endpoint, but its bucket %1$d is still that of the"
                                        + " original, %2$s. Copy that bucket too, or, if no other store will use it again,"
                                        + " run 'epochstore bucket relocate %1$d URI --take-over'")
                                .formatted(
                                        index, finding.bucket().check().bucket().getUri()));
            }
        }
        return new Status(owner, relation);
    }

    private List<Finding> inspectBuckets(BucketRecord buckets, Predicate<OwnerRecord> isKnownEndpoint) {
        return Parallel.map(
                environment.scheduler(), "inspect-owner", formatBuckets.size(), readOwners(buckets), finding -> {
                    OriginCheck check = finding.bucket().check();
                    OwnerRecord owner = finding.owner();
                    List<String> uris =
                            isKnownEndpoint.test(owner) ? List.of(check.bucket().getUri()) : owner.uris();
                    return new Finding(finding.bucket(), owner, check.findRelation(owner.origin(), uris));
                });
    }

    /** Compares nothing, and reports every bucket as the original. */
    private List<Finding> readOwners(BucketRecord buckets) {
        List<BucketOwner> owners = Parallel.map(
                environment.scheduler(),
                "read-owner",
                formatBuckets.size(),
                formatBuckets,
                check -> BucketOwner.readOwner(check, cluster.clusterId()));
        OwnerRecord first = owners.getFirst().latest().orElseGet(() -> inferFirstOwner(buckets));
        return IntStream.range(0, owners.size())
                .mapToObj(index -> {
                    BucketOwner bucket = owners.get(index);
                    OwnerRecord owner = index == 0
                            ? first
                            : bucket.latest().orElseGet(() -> describeAsOriginal(bucket.check(), first.storeId()));
                    return new Finding(bucket, owner, Relation.ORIGINAL);
                })
                .toList();
    }

    /**
     * A store without records is new, or is of format 1 to 3. If it has added buckets, they belong to the store with their
     * origin. The record has no URI if the location of that store is unknown.
     */
    private OwnerRecord inferFirstOwner(BucketRecord buckets) {
        OriginCheck first = formatBuckets.getFirst();
        List<AddedBucket> inUse = buckets.addedBuckets().stream()
                .filter(bucket -> bucket.state() != State.RETIRED)
                .toList();
        if (inUse.isEmpty()) {
            return describeAsOriginal(first, deriveStoreId(first.bucket().getUri()));
        }
        AddedBucket added = inUse.getFirst();
        Optional<String> uri = inferUri(buckets, added.origin());
        return new OwnerRecord(
                requireNonNullElse(
                        added.storeId(), deriveStoreId(uri.orElse(first.bucket().getUri()))),
                Lineage.ORIGINAL,
                added.origin(),
                uri.stream().toList());
    }

    /** Returns the id that the store with {@code origin} gets with its first owner record, if its URI is known. */
    Optional<UUID> inferStoreId(BucketRecord buckets, Origin origin) {
        return inferUri(buckets, origin).map(StoreOwnership::deriveStoreId);
    }

    /**
     * Format 3 did not record where the store with {@code origin} is. It is at the URI of {@code format}, unless it has
     * another name. Then it is the bucket of that name on a server that {@code format} or an added bucket has used.
     */
    private Optional<String> inferUri(BucketRecord buckets, Origin origin) {
        OriginCheck first = formatBuckets.getFirst();
        String formatUri = cluster.bucketNames().getFirst();
        Stream<String> recordedUris = Stream.concat(
                Stream.of(formatUri),
                buckets.addedBuckets().stream()
                        .filter(bucket -> bucket.state() != State.RETIRED
                                && bucket.origin().equals(origin))
                        .map(AddedBucket::uri));
        return tryOpenBucket(formatUri)
                .filter(bucket -> bucket.getName().equals(origin.name()))
                .or(() -> Optional.of(first.bucket())
                        .filter(bucket -> bucket.getName().equals(origin.name())
                                && recordedUris
                                        .flatMap(uri -> tryOpenBucket(uri).stream())
                                        .anyMatch(first::sharesServer)))
                .map(ObjectStore::getUri);
    }

    /** Returns empty if {@code uri} needs AWS settings that this process lacks. */
    private Optional<ObjectStore> tryOpenBucket(String uri) {
        try {
            return Optional.of(connector.openBucket(uri));
        } catch (IllegalArgumentException | ObjectStoreException _) {
            return Optional.empty();
        }
    }

    private static OwnerRecord describeAsOriginal(OriginCheck check, UUID storeId) {
        return new OwnerRecord(
                storeId,
                Lineage.ORIGINAL,
                check.readOrigin(),
                List.of(check.bucket().getUri()));
    }

    /** The first id follows from the location, so a backup without records gets it again when it is restored there. */
    private static UUID deriveStoreId(String uri) {
        return UUID.nameUUIDFromBytes(uri.getBytes(UTF_8));
    }
}
