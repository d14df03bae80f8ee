package io.epochstore.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.epochstore.backup.copy.Progress;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.AttributeTables;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.table.TableChunkDecoder;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.repair.Decision;
import io.epochstore.repair.RepairOptions;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups of a cluster in which a repair has started a new history of container 0. */
class RepairedBackupTest {
    @ParameterizedTest
    @CsvSource({"0, /segment/", "1, /segment/", "2, /log/", "3, /log/"})
    void replicaIsContinuedAndPromotedAfterTheRepairOfOneContainer(long seed, String damagedKeyPart) {
        TestSite.runScenario(seed, site -> {
            TestCluster cluster = TestCluster.format(site, 2, 1);
            var intact = new RecordedSegment(site, cluster, 0, "intact");
            var other = new RecordedSegment(site, cluster, 1, "other");
            appendChunks(cluster, intact, 5);
            other.appendBytes(100);
            cluster.createBackup();
            var damaged = new RecordedSegment(site, cluster, 0, "damaged");
            if (damagedKeyPart.equals("/segment/")) {
                appendChunks(cluster, damaged, 1);
            } else {
                damaged.appendBytes(10);
            }
            cluster.killOwners();
            site.sleep(Duration.ofSeconds(1));
            Map<String, byte[]> objects = site.getObjects("source0/c0");
            objects.get(findLatestKey(objects, damagedKeyPart))[9] ^= 1;

            assertThat(cluster.runRepair(RepairOptions.DEFAULT)).isNotEmpty();
            commitDecision(cluster, new Decision.Resolve(_ -> true, Decision.Action.SEAL, false));
            commitDecision(cluster, new Decision.Release(/* discardsLostAndFound= */ true));
            Backup backup = cluster.createBackup();
            pruneEarlierBackups(site, Pruner.Sweep.NEVER);

            assertThat(site.snapshotRepository().readManifest(backup, 0).generation())
                    .isZero();
            assertThat(site.verifyBackups()).isEmpty();
            assertThat(site.findLeakedObjects()).isEmpty();
            var promoted =
                    new TestCluster(site, site.runCommand("promote", host -> host.promoteBackup(backup, List.of())));
            intact.verifyRestored(promoted, backup);
            other.verifyRestored(promoted, backup);
        });
    }

    /** This repair revives no chunk and marks no extent as lost, so only the new history shows it. */
    @Test
    void backupBeforeARepairThatLosesAWholeSegmentStays() {
        TestSite.runScenario(0, site -> {
            TestCluster cluster = TestCluster.format(site, 1, 1);
            new RecordedSegment(site, cluster, 0, "truck").appendBytes(100);
            cluster.createBackup();
            cluster.callOwner(0, owner -> owner.collectNow());
            removeObjects(site, cluster, key -> key.matches(".*/(table|pack|segment)/.*"));
            cluster.runRepair(RepairOptions.DEFAULT);
            Backup later = cluster.createBackup();

            assertThat(site.snapshotRepository().readManifest(later, 0).generation())
                    .isZero();
            assertThat(site.pruneUnprotectedBackups()).isEqualTo(Map.of(1L, PruneGuard.Reason.DISCONTINUITY));
        });
    }

    /** The repair undoes a truncation, whose chunks a prune then deletes. The pin of an interrupted backup has kept them in the store. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void repairThatReferencesDroppedChunksAgainStartsAGeneration(long seed) {
        TestSite.runScenario(seed, site -> {
            TestCluster cluster = TestCluster.format(site, 1, 1);
            var segment = new RecordedSegment(site, cluster, 0, "truck");
            appendChunks(cluster, segment, 3);
            cluster.createBackup();
            cluster.callOwner(0, owner -> owner.getPins().createPin(7, Duration.ofHours(1), "interrupted"));
            Map<String, byte[]> earlierTables = new TreeMap<>(site.getObjects("source0"));
            earlierTables.keySet().removeIf(key -> !key.contains("/table/"));
            segment.truncateTo(segment.getLength());
            cluster.callOwner(0, Container::collectNow);
            cluster.createBackup();
            removeObjects(site, cluster, key -> key.contains("/table/") && !earlierTables.containsKey(key));
            cluster.runRepair(RepairOptions.DEFAULT);
            cluster.runRepair(RepairOptions.DEFAULT.withDecision(new Decision.Adopt(_ -> true)));

            cluster.createBackup();
            pruneEarlierBackups(site, Pruner.Sweep.NEVER);

            assertThat(cluster.<SegmentInfo>callOwner(0, owner -> owner.getSegmentInfo("truck"))
                            .startOffset())
                    .isZero();
            assertThat(site.verifyBackups()).isEmpty();
        });
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, true", "3, true"})
    void restoredClusterAdoptsItsLostAndFound(long seed, boolean promotes) {
        TestSite.runScenario(seed, site -> {
            TestCluster cluster = TestCluster.format(site, 1, 1);
            var segment = new RecordedSegment(site, cluster, 0, "truck");
            appendChunks(cluster, segment, 3);
            removeObjects(site, cluster, key -> key.contains("/table/"));
            cluster.runRepair(RepairOptions.DEFAULT);
            List<FsckReport.LostAndFoundEntry> entries = cluster.runFsck().lostAndFound();
            assertThat(entries).isNotEmpty();
            cluster.createBackup();
            Backup backup = cluster.createBackup();
            pruneEarlierBackups(site, Pruner.Sweep.ALWAYS);
            assertThat(site.verifyBackups()).isEmpty();

            TestCluster restored = promotes
                    ? new TestCluster(site, site.runCommand("promote", host -> host.promoteBackup(backup, List.of())))
                    : restoreBackup(site, backup);

            restored.callOwner(0, owner -> owner.auditNow(0));
            restored.callOwner(0, Container::collectNow);
            assertThat(restored.runFsck().lostAndFound()).isEqualTo(entries);
            commitDecision(restored, new Decision.Adopt(_ -> true));
            String name = restored.callOwner(0, owner -> owner.listSegments("", "", 1))
                    .getFirst()
                    .name();
            segment.verifyRestored(restored, backup, name);
            assertThat(restored.runFsck().problems()).isEmpty();
        });
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, true"})
    void corruptCopyOfAChunkOfLostAndFoundIsReportedAndReplaced(long seed, boolean isReplacedByBackup) {
        TestSite.runScenario(seed, site -> {
            TestCluster cluster = createClusterWithLostAndFound(site);
            Backup backup = cluster.createBackup();
            findSegmentChunk(site.getObjects(TestSite.REPOSITORY)).getValue()[7] ^= 1;
            assertThat(site.verifyBackups()).singleElement().asString().contains("/damaged/");
            site.store.setFaultInjector(request -> request.operation() == StoreRequest.Operation.DELETE
                            && request.key().startsWith(TestSite.REPOSITORY)
                    ? new StoreFault.Duplicate(Duration.ofMinutes(1))
                    : new StoreFault.None());

            if (isReplacedByBackup) {
                assertThat(cluster.createBackup().damagedChunkCount()).isZero();
            } else {
                assertThat(site.runCommand(
                                        "verify",
                                        host -> new BackupVerifier(
                                                        host.openRepository(),
                                                        Optional.of(cluster.connect(host)
                                                                .getObjects()),
                                                        TestSite.SMALL_PARTS,
                                                        new Progress())
                                                .verifyBackup(backup))
                                .recopiedChunkCount())
                        .isOne();
            }
            site.sleep(Duration.ofMinutes(2));

            assertThat(site.verifyBackups()).isEmpty();
            TestCluster restored = restoreBackup(site, backup);
            assertThat(restored.runFsck().lostAndFound())
                    .isNotEmpty()
                    .allSatisfy(entry ->
                            assertThat(restored.exportEntry(0, entry)).isEqualTo(cluster.exportEntry(0, entry)));
            commitDecision(cluster, new Decision.Release(/* discardsLostAndFound= */ true));
            cluster.createBackup();
            pruneEarlierBackups(site, Pruner.Sweep.NEVER);
            assertThat(site.findLeakedObjects()).isEmpty();
        });
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, true"})
    void chunkOfLostAndFoundCountsAsDamagedUntilTheSourceHasIt(long seed, boolean isLost) {
        TestSite.runScenario(seed, site -> {
            TestCluster cluster = createClusterWithLostAndFound(site);
            Map<String, byte[]> objects = site.getObjects("source0");
            Map.Entry<String, byte[]> chunk = findSegmentChunk(objects);
            byte[] corrupt = chunk.getValue().clone();
            corrupt[7] ^= 1;
            objects.compute(chunk.getKey(), (_, _) -> isLost ? null : corrupt);

            assertThat(cluster.createBackup().damagedChunkCount()).isOne();
            cluster.setRecheckBytes(0);
            Backup damaged = cluster.createBackup();
            assertThat(damaged.damagedChunkCount()).isOne();
            assertThat(site.verifyBackups()).hasSize(2);
            assertThat(restoreBackup(site, damaged).runFsck().lostAndFound()).isNotEmpty();

            objects.put(chunk.getKey(), chunk.getValue());
            assertThat(cluster.createBackup().damagedChunkCount()).isZero();
            assertThat(site.verifyBackups()).noneMatch(problem -> problem.startsWith("backup 3"));
        });
    }

    /** The attributes fill several table chunks, so that the one with the origin lacks the segment's name. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void repairMarksACopyWhoseOriginIsLost(long seed) {
        TestSite.runScenario(seed, site -> {
            TestCluster cluster = TestCluster.format(site, 1, 1);
            var target = new TestSegmentTarget(cluster, site.environment.scheduler(), 0);
            UUID importId = UUID.nameUUIDFromBytes(new byte[1]);
            long copyId = target.beginImport("copy", 0, importId).segmentId();
            var origin = new Attribute(
                    new AttributeKey(-4, importId.getLeastSignificantBits()),
                    AttributeValue.ofLongs(0, 1),
                    Attribute.NEVER_EXPIRES);
            List<Attribute> attributes = Stream.concat(
                            Stream.of(origin),
                            LongStream.range(0, 200)
                                    .mapToObj(index -> new Attribute(
                                            new AttributeKey(7, index),
                                            AttributeValue.ofLongs(site.choices
                                                    .random()
                                                    .longs(10)
                                                    .toArray()),
                                            Attribute.NEVER_EXPIRES)))
                    .toList();
            target.importMetadata(copyId, importId, new SegmentImports.Metadata(attributes, 0, List.of()));
            target.finishImport(copyId, importId, /* sealed= */ false, RetentionPolicy.KEEP_ALL);
            cluster.callOwner(0, Container::checkpointNow);
            cluster.callOwner(0, Container::collectNow);
            UUID clusterId = site.runCommand("operator", cluster::openRepository)
                    .getIdentity()
                    .clusterId();
            byte[] originKey = AttributeTables.encodeAttribute(copyId, origin).getKey();
            Map<String, byte[]> objects = site.getObjects("source0");
            removeObjects(
                    site,
                    cluster,
                    key -> ChunkKey.parse(key.substring("source0/".length())).orElse(null) instanceof TableKey table
                            && TableChunkDecoder.decodeRows(clusterId, table, requireNonNull(objects.get(key))).stream()
                                    .anyMatch(row -> Arrays.equals(row.getKey(), originKey)));

            cluster.runRepair(RepairOptions.DEFAULT);

            Backup backup = cluster.createBackup();
            StoredVersion version = StoredVersion.read(site.snapshotRepository(), backup, 0);
            SegmentRow copy = version.scanSegments("copy").findFirst().orElseThrow();
            assertThat(copy.retentionVersion()).isGreaterThan(SegmentRow.FIRST_RETENTION_VERSION);
            assertThat(version.getRows().getAttributes().scanSegment(copy.segmentId()))
                    .filteredOn(attribute -> attribute.key().namespace() == -4)
                    .containsExactly(
                            new Attribute(new AttributeKey(-4, 0), AttributeValue.ofLongs(0), Attribute.NEVER_EXPIRES));
        });
    }

    private static TestCluster createClusterWithLostAndFound(TestSite site) {
        TestCluster cluster = TestCluster.format(site, 1, 1);
        appendChunks(cluster, new RecordedSegment(site, cluster, 0, "truck"), 3);
        removeObjects(site, cluster, key -> key.contains("/table/"));
        cluster.runRepair(RepairOptions.DEFAULT);
        return cluster;
    }

    private static Map.Entry<String, byte[]> findSegmentChunk(Map<String, byte[]> objects) {
        return objects.entrySet().stream()
                .filter(object -> object.getKey().contains("/segment/"))
                .map(Map.Entry::copyOf)
                .findFirst()
                .orElseThrow();
    }

    /** The entry names a checkpointed log chunk, mostly in a log bucket that the restored cluster lacks. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void restoredClusterExportsALogChunkOfItsLostAndFound(long seed) {
        TestSite.runScenario(seed, site -> {
            TestCluster cluster = TestCluster.format(site, 1, 1);
            cluster.addBuckets(BucketRecord.Role.LOG, List.of("log"));
            cluster.killOwners();
            Map<String, byte[]> logChunks = new TreeMap<>();
            site.store.addObserver(_ -> logChunks.putAll(
                    Maps.filterKeys(site.store.getBackingStore().getObjects(), key -> key.contains("/log/"))));
            new RecordedSegment(site, cluster, 0, "truck").appendBytes(100);
            cluster.callOwner(0, Container::collectNow);
            removeObjects(site, cluster, key -> key.contains("/table/"));
            site.store.getBackingStore().getObjects().putAll(logChunks);
            cluster.runRepair(RepairOptions.DEFAULT);
            List<FsckReport.LostAndFoundEntry> entries = cluster.runFsck().lostAndFound();
            assertThat(entries).anyMatch(entry -> ChunkKey.parse(entry.key()).orElseThrow() instanceof LogKey);

            TestCluster restored = restoreBackup(site, cluster.createBackup());

            assertThat(Lists.transform(restored.runFsck().lostAndFound(), entry -> restored.exportEntry(0, entry)))
                    .containsExactlyElementsOf(Lists.transform(entries, entry -> cluster.exportEntry(0, entry)));
            commitDecision(restored, new Decision.Release(/* discardsLostAndFound= */ true));
            restored.callOwner(0, owner -> owner.auditNow(0));
            restored.callOwner(0, Container::collectNow);
            assertThat(restored.runFsck().problems()).isEmpty();

            commitDecision(cluster, new Decision.Release(/* discardsLostAndFound= */ true));
            cluster.createBackup();
            pruneEarlierBackups(site, Pruner.Sweep.NEVER);
            assertThat(site.findLeakedObjects()).isEmpty();
        });
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, true", "2, false", "3, true", "4, false", "5, true", "6, false", "7, true"})
    void backupBeforeARepairStaysAndIsPromotedBesideTheChunksOfThatRepair(long seed, boolean interruptsLaterBackup) {
        TestSite.runScenario(seed, site -> {
            TestCluster cluster = TestCluster.format(site, 1, 1);
            var segment = new RecordedSegment(site, cluster, 0, "truck");
            appendChunks(cluster, segment, 1);
            Backup intact = cluster.createBackup();
            cluster.killOwners();
            site.sleep(Duration.ofSeconds(1));
            Map<String, byte[]> objects = site.getObjects("source0/c0");
            objects.get(findLatestKey(objects, "/segment/"))[9] ^= 1;
            cluster.runRepair(RepairOptions.DEFAULT);
            commitDecision(cluster, new Decision.Release(/* discardsLostAndFound= */ true));
            new RecordedSegment(site, cluster, 0, "later").appendBytes(100);
            if (interruptsLaterBackup) {
                site.store.setFaultInjector(request ->
                        request.key().contains("/manifests/") && request.operation() == StoreRequest.Operation.CREATE
                                ? new StoreFault.Fail(ObjectStoreException.Kind.REJECTED)
                                : new StoreFault.None());
                assertThatThrownBy(cluster::createBackup).isInstanceOf(ObjectStoreException.class);
            } else {
                cluster.createBackup();
                cluster.createBackup();
                assertThat(site.pruneUnprotectedBackups()).isEqualTo(Map.of(1L, PruneGuard.Reason.DISCONTINUITY));
            }

            long backedUpEpoch = findHighestEpoch(site);

            List<String> bucketNames = site.runCommand("promote", host -> host.promoteBackup(intact, List.of("log")));

            assertThat(findHighestEpoch(site)).isGreaterThan(backedUpEpoch);
            var promoted = new TestCluster(site, bucketNames);
            segment.verifyRestored(promoted, intact);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void promotionThatCopiesACorruptChunkLosesOnlyItsBytes(long seed) {
        TestSite.runScenario(seed, site -> {
            TestCluster cluster = TestCluster.format(site, 2, 1);
            appendChunks(cluster, new RecordedSegment(site, cluster, 0, "damaged"), 2);
            new RecordedSegment(site, cluster, 1, "corrupt").appendBytes(50_000);
            cluster.createBackup();
            List<byte[]> corruptChunks = site.getObjects("repository").entrySet().stream()
                    .filter(object -> object.getKey().matches(".*/c1/.*/segment/.*"))
                    .map(Map.Entry::getValue)
                    .toList();
            var intact = new RecordedSegment(site, cluster, 1, "intact");
            intact.appendBytes(100);
            removeObjects(site, cluster, key -> key.matches("source0/c0/.*/table/.*"));
            cluster.runRepair(RepairOptions.DEFAULT);
            Backup backup = cluster.createBackup();
            assertThat(corruptChunks).isNotEmpty().allSatisfy(chunk -> chunk[7] ^= 1);

            var promoted =
                    new TestCluster(site, site.runCommand("promote", host -> host.promoteBackup(backup, List.of())));

            assertThat(promoted.runFsck().problems()).isNotEmpty();
            intact.verifyRestored(promoted, backup);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void replicaIsPromotedAfterARepairOfLostRowsInOneContainer(long seed) {
        TestSite.runScenario(seed, site -> {
            TestCluster cluster = TestCluster.format(site, 2, 1);
            appendChunks(cluster, new RecordedSegment(site, cluster, 0, "damaged"), 2);
            var other = new RecordedSegment(site, cluster, 1, "other");
            other.appendBytes(50_000);
            cluster.createBackup();
            removeObjects(site, cluster, key -> key.matches("source0/c0/.*/table/.*"));
            cluster.runRepair(RepairOptions.DEFAULT);
            Backup backup = cluster.createBackup();

            var promoted =
                    new TestCluster(site, site.runCommand("promote", host -> host.promoteBackup(backup, List.of())));

            other.verifyRestored(promoted, backup);
            assertThat(promoted.runFsck().lostAndFound())
                    .isNotEmpty()
                    .isEqualTo(cluster.runFsck().lostAndFound());
            assertThat(site.verifyBackups()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void backupBetweenTheRetirementOfALostBucketAndItsRepairIsRestorable(long seed) {
        TestSite.runScenario(seed, site -> {
            TestCluster cluster = TestCluster.format(site, 1, 1);
            cluster.addBuckets(BucketRecord.Role.CHUNK, List.of("added"));
            var segment = new RecordedSegment(site, cluster, 0, "truck");
            appendChunks(cluster, segment, 20);
            assertThat(site.getObjects("added").keySet()).anyMatch(key -> key.contains("/segment/"));
            cluster.createBackup();
            // The owner keeps the bucket, so the container serves wherever its journal is.
            Backup backup = site.runCommand(
                    "backup",
                    host -> new BackupCreator(
                                    host.openRepository(),
                                    new SourceWithRetiredBuckets(cluster.connect(host)),
                                    TestSite.SMALL_PARTS,
                                    PinSettings.ofTimeout(Duration.ofMinutes(1)),
                                    new Progress())
                            .createBackup());

            assertThat(backup.addedChunkBuckets()).containsExactly(1);
            segment.verifyRestored(
                    new TestCluster(site, site.runCommand("promote", host -> host.promoteBackup(backup, List.of()))),
                    backup);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void damagedExtentInALogBucketIsRepairedInARestoredClusterWithoutOne(long seed) {
        TestSite.runScenario(seed, site -> {
            TestCluster cluster = TestCluster.format(site, 1, 1);
            cluster.addBuckets(BucketRecord.Role.LOG, List.of("log"));
            var segment = new RecordedSegment(site, cluster, 0, "truck");
            site.sleep(Duration.ofMinutes(1));
            segment.appendBytes(900);
            cluster.killOwners();
            site.sleep(Duration.ofSeconds(1));
            byte[] chunk =
                    Collections.max(site.getObjects("log/c0").values(), Comparator.comparingInt(bytes -> bytes.length));
            chunk[chunk.length - 300] ^= 1;
            Backup backup = cluster.createBackup();
            assertThat(backup.damagedChunkCount()).isOne();

            TestCluster restored = restoreBackup(site, backup);

            assertThat(site.getObjects("target").values()).anyMatch(bytes -> Arrays.equals(bytes, chunk));
            assertThat(restored.runFsck().problems()).isNotEmpty();
            assertThat(restored.runRepair(RepairOptions.DEFAULT)).isNotEmpty();
            restored.allowTakeover();
            assertThat(restored.createBackup().damagedChunkCount()).isZero();
        });
    }

    /** Reports all added buckets as retired. */
    private record SourceWithRetiredBuckets(SourceCluster source) implements SourceCluster {
        @Override
        public String getStoreUris() {
            return source.getStoreUris();
        }

        @Override
        public HoldSource readHolds() {
            return source.readHolds();
        }

        @Override
        public byte[] createPin(int containerId, long pinId, Duration timeout, String reason) {
            return source.createPin(containerId, pinId, timeout, reason);
        }

        @Override
        public boolean renewPin(int containerId, long pinId) {
            return source.renewPin(containerId, pinId);
        }

        @Override
        public void releasePin(int containerId, long pinId) {
            source.releasePin(containerId, pinId);
        }

        @Override
        public ObjectStore getObjects() {
            return source.getObjects();
        }

        @Override
        public BucketRecord readBuckets() {
            BucketRecord buckets = source.readBuckets();
            return new BucketRecord(
                    buckets.number() + 1,
                    buckets.formatBucketCount(),
                    Lists.transform(buckets.addedBuckets(), bucket -> bucket.withState(BucketRecord.State.RETIRED)));
        }
    }

    private static long findHighestEpoch(TestSite site) {
        return site.snapshotRepository()
                .listChunks()
                .filter(chunk -> chunk.key() instanceof TableKey)
                .mapToLong(chunk -> chunk.key().epoch())
                .max()
                .orElseThrow();
    }

    private static void appendChunks(TestCluster cluster, RecordedSegment segment, int chunkCount) {
        for (int index = 0; index < chunkCount; index++) {
            segment.appendBytes(30_000);
            cluster.callOwner(0, Container::compactNow);
        }
        cluster.callOwner(0, Container::collectNow);
    }

    /** Returns the key with the highest segment id or offset among those that contain {@code keyPart}. */
    private static String findLatestKey(Map<String, byte[]> objects, String keyPart) {
        return objects.keySet().stream()
                .filter(key -> key.contains(keyPart))
                .map(key -> ChunkKey.parse(key.substring(key.indexOf('/') + 1)).orElseThrow())
                .max(Comparator.comparingLong(ChunkKey::epoch)
                        .thenComparingLong(key ->
                                key instanceof LogKey slot ? slot.offset() : ((SegmentChunkKey) key).segmentId()))
                .map(key -> "source0/" + key.format())
                .orElseThrow();
    }

    private static void removeObjects(TestSite site, TestCluster cluster, Predicate<String> isRemoved) {
        cluster.killOwners();
        site.sleep(Duration.ofSeconds(1));
        site.getObjects("source0").keySet().removeIf(isRemoved);
    }

    private static void commitDecision(TestCluster cluster, Decision decision) {
        cluster.killOwners();
        cluster.runRepair(RepairOptions.DEFAULT.withDecision(decision));
    }

    private static void pruneEarlierBackups(TestSite site, Pruner.Sweep sweep) {
        site.runCommand(
                "prune",
                host -> new Pruner(host.openRepository())
                        .pruneBackups(backups -> backups.subList(0, backups.size() - 1), sweep));
    }

    private static TestCluster restoreBackup(TestSite site, Backup backup) {
        site.runCommand(
                "restore",
                host -> new ClusterRestore(
                                host.openRepository(),
                                new RestoreTarget(
                                        List.of(host.openBucket("target")),
                                        List.of(),
                                        List.of(),
                                        host::openBucket,
                                        _ -> {}),
                                TestSite.SMALL_PARTS,
                                new Progress())
                        .restoreBackup(backup));
        return new TestCluster(site, List.of("target"));
    }
}
