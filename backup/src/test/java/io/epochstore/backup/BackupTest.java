package io.epochstore.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.epochstore.backup.copy.ChunkCopier;
import io.epochstore.backup.copy.ChunkReference;
import io.epochstore.backup.copy.CopySettings;
import io.epochstore.backup.copy.Progress;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Repository;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Pin;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.api.WriterProgress;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import io.epochstore.simulator.StoreRequest.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
    private static final int SEED_COUNT = 3;
    private static final int CONTAINER_ID = 0;
    private static final Duration PIN_TIMEOUT = Duration.ofMinutes(1);

    private record Fixture(TestSite site, TestCluster cluster, RecordedSegment segment) {
        void appendChunks(int chunkCount) {
            for (int index = 0; index < chunkCount; index++) {
                segment.appendBytes(30_000);
                cluster.callOwner(CONTAINER_ID, Container::compactNow);
            }
            cluster.callOwner(CONTAINER_ID, Container::collectNow);
        }

        /** Returns the live list of the requests of processes with {@code role} from now on. */
        List<StoreRequest> recordRequests(String role) {
            List<StoreRequest> requests = new ArrayList<>();
            site.store.addObserver(request -> {
                if (request.clientName().startsWith(role)) {
                    requests.add(request);
                }
            });
            return requests;
        }

        /** Runs a backup, and kills it after it has stored {@code chunkCount} segment chunks. */
        void interruptBackup(int chunkCount) {
            var remainingCount = new AtomicInteger(chunkCount);
            site.store.addObserver(request -> {
                if (isSegmentChunkCopy(request) && remainingCount.decrementAndGet() == 0) {
                    site.findProcess(request.clientName()).orElseThrow().kill();
                }
            });
            assertThat(site.tryRunCommand(
                            "backup",
                            host -> cluster.createBackup(
                                    host, TestSite.SMALL_PARTS, PinSettings.ofTimeout(PIN_TIMEOUT), new Progress())))
                    .isEmpty();
        }

        Pruner.Result pruneBackups(Long... backupIds) {
            return site.runCommand(
                    "prune",
                    host -> new Pruner(host.openRepository())
                            .pruneBackups(
                                    backups -> backups.stream()
                                            .filter(backup -> List.of(backupIds).contains(backup.backupId()))
                                            .toList(),
                                    Pruner.Sweep.IF_NEEDED));
        }

        Follower createFollower(TestSite.Host host) {
            Repository repository = host.openRepository();
            return new Follower(
                    repository,
                    new BackupCreator(
                            repository,
                            cluster.connect(host),
                            TestSite.SMALL_PARTS,
                            PinSettings.ofTimeout(PIN_TIMEOUT),
                            new Progress()),
                    () -> {});
        }

        /** Returns once the follower, whose interval is 20 s, has started. */
        Follower startFollower() {
            TestSite.Host host = site.startHost("follower");
            Scheduler scheduler = host.getEnvironment().scheduler();
            Follower follower = site.environment.scheduler().await(scheduler.fork("open", () -> createFollower(host)));
            var _ = scheduler.forkAction("follow", () -> follower.followCluster(Duration.ofSeconds(20), _ -> {}));
            return follower;
        }

        /** Returns a backup in which a verification has replaced a chunk. The duplicate of its DELETE has executed since. */
        Backup replaceChunkWithLateDelete() {
            Backup backup = cluster.createBackup();
            findSegmentChunk(TestSite.REPOSITORY)[7] ^= 1;
            site.store.setFaultInjector(
                    request -> request.clientName().startsWith("verify") && request.operation() == Operation.DELETE
                            ? new StoreFault.Duplicate(Duration.ofMinutes(1))
                            : new StoreFault.None());
            assertThat(verifyWithSource(backup).recopiedChunkCount()).isOne();
            site.sleep(Duration.ofMinutes(2));
            return backup;
        }

        BackupVerifier.Report verifyWithSource(Backup backup) {
            return site.runCommand(
                    "verify",
                    host -> new BackupVerifier(
                                    host.openRepository(),
                                    Optional.of(host.openRetryingBucket("source0")),
                                    TestSite.SMALL_PARTS,
                                    new Progress())
                            .verifyBackup(backup));
        }

        /** Returns the keys of the last catalog and of its copy. */
        List<String> listLastCatalogKeys() {
            int number = site.snapshotRepository().readCatalog().number();
            return List.of("repository/catalog/V" + number, "repository/catalog-copy/V" + number);
        }

        List<Backup> listBackups() {
            return site.snapshotRepository().readCatalog().backups();
        }

        byte[] findSegmentChunk(String bucketName) {
            return site.getObjects(bucketName).entrySet().stream()
                    .filter(object -> object.getKey().contains("/segment/"))
                    .findFirst()
                    .orElseThrow()
                    .getValue();
        }

        TestCluster restoreBackup(Backup backup) {
            site.runCommand("restore", host -> createRestore(host).restoreBackup(backup));
            return new TestCluster(site, List.of("target"));
        }

        ClusterRestore createRestore(TestSite.Host host) {
            var target = new RestoreTarget(
                    List.of(host.openBucket("target")), List.of(), List.of(), host::openBucket, _ -> {});
            return new ClusterRestore(host.openRepository(), target, TestSite.SMALL_PARTS, new Progress());
        }
    }

    @Test
    void requestsOfABackupAndAPruneFollowTheChange() {
        runScenario(fixture -> {
            fixture.appendChunks(300);
            fixture.cluster.createBackup();
            fixture.appendChunks(1);
            int recheckedCount = 3;
            fixture.cluster.setRecheckBytes(recheckedCount * (128L << 10));
            List<StoreRequest> backupRequests = fixture.recordRequests("backup");
            List<StoreRequest> pruneRequests = fixture.recordRequests("prune");

            fixture.cluster.createBackup();
            fixture.pruneBackups(1L);

            assertThat(backupRequests)
                    .filteredOn(BackupTest::isSegmentChunkCopy)
                    .hasSize(1);
            assertThat(listTouchedChunks(backupRequests, "/segment/")).hasSizeBetween(1, 1 + recheckedCount);
            assertThat(listTouchedChunks(pruneRequests, "/segment/")).isEmpty();
            assertThat(Iterables.concat(backupRequests, pruneRequests))
                    .noneMatch(request -> request.operation() == Operation.LIST);
            assertThat(fixture.site.findLeakedObjects()).isEmpty();
        });
    }

    @Test
    void pruneDeletesExactlyTheChunksOfTheDroppedBackupsWithoutAListing() {
        runScenario(fixture -> {
            for (int index = 0; index < 6; index++) {
                fixture.appendChunks(3);
                fixture.segment.appendBytes(10);
                fixture.segment.truncateTo(Math.max(0, fixture.segment.getLength() - 200_000));
                fixture.cluster.createBackup();
            }
            List<StoreRequest> requests = fixture.recordRequests("prune");

            for (List<Long> backupIds : List.of(List.of(3L, 4L), List.of(1L), List.of(5L, 2L))) {
                assertThat(fixture.pruneBackups(backupIds.toArray(Long[]::new)).deletedChunkCount())
                        .isPositive();

                assertThat(fixture.site.findLeakedObjects()).isEmpty();
                assertThat(fixture.site.verifyBackups()).isEmpty();
            }
            assertThat(requests).noneMatch(request -> request.operation() == Operation.LIST);
        });
    }

    @Test
    void pruneRepeatsFailedDeletionsUnlessTheyAreRejected() {
        runScenario(fixture -> {
            for (int index = 0; index < 3; index++) {
                fixture.appendChunks(3);
                fixture.segment.truncateTo(fixture.segment.getLength());
                fixture.cluster.createBackup();
            }
            Iterator<StoreFault> faults = Iterators.cycle(
                    new StoreFault.Fail(ObjectStoreException.Kind.THROTTLED),
                    new StoreFault.LoseResponse(),
                    new StoreFault.PartialDelete(),
                    new StoreFault.None());
            Predicate<StoreRequest> isSelected =
                    request -> request.clientName().startsWith("prune") && request.operation() == Operation.DELETE;
            fixture.site.store.setFaultInjector(
                    request -> isSelected.test(request) ? faults.next() : new StoreFault.None());

            assertThat(fixture.pruneBackups(1L).droppedBackupIds()).containsExactly(1L);
            assertThat(fixture.site.findLeakedObjects()).isEmpty();

            fixture.site.store.setFaultInjector(request -> isSelected.test(request)
                    ? new StoreFault.Fail(ObjectStoreException.Kind.REJECTED)
                    : new StoreFault.None());
            assertThatThrownBy(() -> fixture.pruneBackups(2L)).hasMessageContaining("cannot delete");
        });
    }

    @Test
    void interruptedBackupIsResumedAndItsPinExpires() {
        runScenario(fixture -> {
            Backup first = fixture.cluster.createBackup();
            fixture.appendChunks(20);
            fixture.interruptBackup(12);
            assertThat(fixture.site.snapshotRepository().readCatalog().backups())
                    .containsExactly(first);
            assertThat(fixture.pruneBackups().sweepPending()).isTrue();
            List<StoreRequest> requests = fixture.recordRequests("backup");

            Backup second = fixture.cluster.createBackup();

            assertThat(requests).filteredOn(BackupTest::isSegmentChunkCopy).hasSizeBetween(1, 8);
            fixture.segment.verifyRestored(fixture.restoreBackup(second), second);
            fixture.site.sleep(PIN_TIMEOUT.multipliedBy(2));
            assertThat(fixture.cluster.<List<Pin>>callOwner(
                            CONTAINER_ID, owner -> owner.getPins().listPins()))
                    .isEmpty();
        });
    }

    @Test
    void packsThatABackupHasPinnedAreCollectedAfterItWithoutARequest() {
        runScenario(fixture -> {
            TestCluster cluster = fixture.cluster;
            fixture.segment.appendBytes(10);
            var release = new CompletableFuture<Void>();
            fixture.site.store.setFaultInjector(request ->
                    request.clientName().startsWith("backup") && request.key().matches("source0/.*/table/.*")
                            ? new StoreFault.Hold(release)
                            : new StoreFault.None());
            CompletableFuture<Backup> backup =
                    fixture.site.environment.scheduler().fork("backup", cluster::createBackup);
            fixture.site.sleep(Duration.ofSeconds(8));
            cluster.callOwner(CONTAINER_ID, Container::compactNow);
            cluster.callOwner(CONTAINER_ID, Container::collectNow);
            Set<String> keys = fixture.site.getObjects("source0").keySet();
            assertThat(keys).anyMatch(key -> key.contains("/pack/"));

            release.complete(null);
            fixture.site.environment.scheduler().await(backup);
            fixture.site.sleep(Duration.ofMinutes(1));

            assertThat(keys).noneMatch(key -> key.contains("/pack/"));
        });
    }

    @Test
    void pruneSweepsTheUploadsOfAnInterruptedBackupAfterTheNextOne() {
        runScenario(fixture -> {
            fixture.appendChunks(10);
            fixture.interruptBackup(5);
            fixture.segment.delete();
            fixture.cluster.callOwner(CONTAINER_ID, Container::collectNow);
            fixture.cluster.createBackup();
            assertThat(fixture.site.findLeakedObjects()).isNotEmpty();

            assertThat(fixture.pruneBackups().sweepPending()).isFalse();

            assertThat(fixture.site.findLeakedObjects()).isEmpty();
            assertThat(fixture.site.verifyBackups()).isEmpty();
        });
    }

    @Test
    void pruneKeepsOnlyTheLastBackupBeforeADamagedChunk() {
        runScenario(fixture -> {
            fixture.cluster.createBackup();
            fixture.cluster.createBackup();
            fixture.appendChunks(3);
            fixture.findSegmentChunk("source0")[7] ^= 1;
            assertThat(fixture.cluster.createBackup().damagedChunkCount()).isOne();
            assertThat(fixture.cluster.createBackup().damagedChunkCount()).isOne();

            assertThat(fixture.site.pruneUnprotectedBackups()).isEqualTo(Map.of(2L, PruneGuard.Reason.DAMAGE));
        });
    }

    @Test
    void damagedChunkIsReportedSalvagedAndCopiedOnceItIsIntact() {
        runScenario(fixture -> {
            fixture.appendChunks(3);
            byte[] chunk = fixture.findSegmentChunk("source0");
            chunk[7] ^= 1;

            Backup damaged = fixture.cluster.createBackup();
            assertThat(damaged.damagedChunkCount()).isOne();
            assertThat(fixture.cluster.createBackup().damagedChunkCount()).isOne();
            assertThat(fixture.site.verifyBackups())
                    .hasSize(2)
                    .allMatch(problem -> problem.contains("was damaged in the store"));
            fixture.restoreBackup(damaged).killOwners();
            assertThat(fixture.findSegmentChunk("target")).isEqualTo(chunk);

            chunk[7] ^= 1;
            assertThat(fixture.cluster.createBackup().damagedChunkCount()).isZero();
            fixture.pruneBackups(1L, 2L);
            assertThat(fixture.site.verifyBackups()).isEmpty();
            assertThat(fixture.site.getObjects(TestSite.REPOSITORY).keySet())
                    .noneMatch(key -> key.contains("/damaged/"));
        });
    }

    @Test
    void verificationFindsDamageInTheRepositoryAndCopiesTheChunkAgain() {
        runScenario(fixture -> {
            fixture.appendChunks(3);
            Backup backup = fixture.cluster.createBackup();
            fixture.findSegmentChunk(TestSite.REPOSITORY)[7] ^= 1;
            assertThat(fixture.site.verifyBackups()).singleElement().asString().contains("/segment/");
            assertThatThrownBy(() -> fixture.restoreBackup(backup)).isInstanceOf(CorruptObjectException.class);

            BackupVerifier.Report report = fixture.verifyWithSource(backup);

            assertThat(report.recopiedChunkCount()).isOne();
            assertThat(report.problems()).isEmpty();
            fixture.segment.verifyRestored(fixture.restoreBackup(backup), backup);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"source0", TestSite.REPOSITORY})
    void copyOfATableChunkLacksTheDamageThatItsParityCorrects(String damagedBucket) {
        runScenario(fixture -> {
            fixture.appendChunks(3);
            if (damagedBucket.equals(TestSite.REPOSITORY)) {
                fixture.cluster.createBackup();
            }
            fixture.site.getObjects(damagedBucket).forEach((key, bytes) -> {
                if (key.contains("/table/")) {
                    bytes[fixture.site.choices.random().nextInt(bytes.length)] ^= 1;
                }
            });
            Backup backup = damagedBucket.equals(TestSite.REPOSITORY)
                    ? fixture.listBackups().getLast()
                    : fixture.cluster.createBackup();

            TestCluster restored = fixture.restoreBackup(backup);

            fixture.segment.verifyRestored(restored, backup);
            assertThat(restored.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void replacedChunkSurvivesALateDuplicateOfItsDelete() {
        runScenario(fixture -> {
            fixture.appendChunks(3);
            Backup backup = fixture.replaceChunkWithLateDelete();

            assertThat(fixture.site.verifyBackups()).isEmpty();
            fixture.segment.verifyRestored(fixture.restoreBackup(backup), backup);
            fixture.segment.delete();
            fixture.cluster.callOwner(CONTAINER_ID, Container::collectNow);
            fixture.cluster.createBackup();
            fixture.pruneBackups(1L);
            assertThat(fixture.site.findLeakedObjects()).isEmpty();
        });
    }

    @Test
    void promotionRecreatesAReplacedChunkThatALateDeleteHasRemoved() {
        runScenario(fixture -> {
            fixture.appendChunks(3);
            Backup backup = fixture.replaceChunkWithLateDelete();

            List<String> bucketNames =
                    fixture.site.runCommand("promote", host -> host.promoteBackup(backup, List.of()));

            fixture.segment.verifyRestored(new TestCluster(fixture.site, bucketNames), backup);
        });
    }

    @Test
    void promotedClusterSurvivesALateDuplicateOfTheDeleteOfAReplacement() {
        runScenario(fixture -> {
            fixture.appendChunks(3);
            Backup backup = fixture.replaceChunkWithLateDelete();
            List<String> bucketNames =
                    fixture.site.runCommand("promote", host -> host.promoteBackup(backup, List.of()));

            Map<String, byte[]> objects = fixture.site.getObjects(TestSite.REPOSITORY);
            List.copyOf(objects.keySet()).stream()
                    .filter(key -> key.contains("/spare/b"))
                    .forEach(key -> objects.remove(key.replace("/spare/", "/")));

            fixture.segment.verifyRestored(new TestCluster(fixture.site, bucketNames), backup);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pruneDeletesNothingOfAPromotedClusterAfterTheLossOfTheLastCatalog(boolean dropsBackup) {
        runScenario(fixture -> {
            fixture.appendChunks(3);
            fixture.cluster.createBackup();
            fixture.appendChunks(3);
            Backup backup = fixture.cluster.createBackup();
            var _ = fixture.site.runCommand("promote", host -> host.promoteBackup(backup, List.of()));
            Map<String, byte[]> objects = fixture.site.getObjects(TestSite.REPOSITORY);
            fixture.listLastCatalogKeys().forEach(objects::remove);
            List<String> chunkKeys = objects.keySet().stream()
                    .filter(key -> key.contains("/chunks/"))
                    .toList();

            assertThatThrownBy(() -> fixture.site.runCommand(
                            "prune",
                            host -> new Pruner(host.openRepository())
                                    .pruneBackups(
                                            backups -> backups.subList(0, dropsBackup ? 1 : 0), Pruner.Sweep.ALWAYS)))
                    .hasMessageContaining("promoted");

            assertThat(objects).containsKeys(chunkKeys.toArray(String[]::new));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void backupWritesNothingInAPromotedRepositoryAfterTheLossOfTheLastCatalog(int lostCopyCount) {
        runScenario(fixture -> {
            fixture.appendChunks(1);
            Backup backup = fixture.cluster.createBackup();
            var _ = fixture.site.runCommand("promote", host -> host.promoteBackup(backup, List.of()));
            Map<String, byte[]> objects = fixture.site.getObjects(TestSite.REPOSITORY);
            fixture.listLastCatalogKeys().subList(0, lostCopyCount).forEach(objects::remove);
            Set<String> keys = Set.copyOf(objects.keySet());
            fixture.appendChunks(1);

            assertThatThrownBy(fixture.cluster::createBackup).hasMessageContaining("promoted");
            fixture.startFollower();
            fixture.site.sleep(Duration.ofMinutes(2));

            assertThat(objects.keySet()).isEqualTo(keys);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repositoryContinuesAfterDamageToItsLastCatalog(boolean isLost) {
        runScenario(fixture -> {
            fixture.appendChunks(1);
            fixture.cluster.createBackup();
            Backup second = fixture.cluster.createBackup();
            fixture.site
                    .getObjects(TestSite.REPOSITORY)
                    .computeIfPresent(fixture.listLastCatalogKeys().getFirst(), (_, bytes) -> {
                        bytes[20] ^= 1;
                        return isLost ? null : bytes;
                    });
            fixture.appendChunks(1);

            Backup third = fixture.cluster.createBackup();
            fixture.pruneBackups(1L);

            assertThat(fixture.listBackups()).containsExactly(second, third);
            assertThat(fixture.site.verifyBackups()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void chunksOutsideAPromotedClusterAreDeletedAfterTheReleaseOfItsPin(boolean copiesChunks) {
        runScenario(fixture -> {
            fixture.appendChunks(3);
            Backup backup = copiesChunks ? fixture.replaceChunkWithLateDelete() : fixture.cluster.createBackup();
            List<String> bucketNames =
                    fixture.site.runCommand("promote", host -> host.promoteBackup(backup, List.of()));
            var promoted = new TestCluster(fixture.site, bucketNames);
            Function<TestSite.Host, Pruner.Result> prune =
                    host -> new Pruner(host.openRepository()).prunePromotedBackups(promoted.openContainers(host));
            assertThatThrownBy(() -> fixture.site.runCommand("prune", prune)).hasMessageContaining("pin release 1");
            assertThat(fixture.site.verifyBackups()).isEmpty();
            promoted.callOwner(CONTAINER_ID, owner -> owner.getPins().releasePin(ClusterRestore.PROMOTION_PIN_ID));

            for (int runCount = 0; runCount < 2; runCount++) {
                assertThat(fixture.site.runCommand("prune", prune).droppedBackupIds())
                        .containsExactly(1L);
            }

            assertThat(fixture.listBackups()).isEmpty();
            assertThat(fixture.site.snapshotRepository().listChunks())
                    .allMatch(chunk ->
                            (TestSite.REPOSITORY + "/" + chunk.path()).startsWith(bucketNames.getFirst() + "/"));
            fixture.segment.verifyRestored(promoted, backup);
            assertThat(promoted.runFsck().problems()).isEmpty();
            assertThatThrownBy(fixture.cluster::createBackup).hasMessageContaining("promoted");
        });
    }

    @Test
    void wrong404sHideNeitherTheLatestBackupFromAReaderNorItsStoreFromAPrune() {
        runScenario(fixture -> {
            fixture.cluster.createBackup();
            Backup latest = fixture.cluster.createBackup();
            String catalogAndCopyPattern = ".*/catalog(-copy)?/V"
                    + fixture.site.snapshotRepository().readCatalog().number();
            List<Backup> selections = new ArrayList<>();
            var sourceFaultCount = new AtomicInteger(4);
            fixture.site.store.setFaultInjector(request -> request.operation() == Operation.READ
                            && ((request.key().matches(catalogAndCopyPattern) && selections.isEmpty())
                                    || (request.key().contains("/sources/") && sourceFaultCount.getAndDecrement() > 0))
                    ? new StoreFault.ReportAbsent()
                    : new StoreFault.None());

            Backup selected = fixture.site.runCommand("restore", host -> {
                Repository repository = host.openRepository();
                try (var lease = ReaderLease.acquire(
                        repository,
                        () -> {
                            selections.add(
                                    repository.readIntactCatalog().backups().getLast());
                            return selections.getLast();
                        },
                        1,
                        Duration.ofMinutes(1))) {
                    return lease.getBackup();
                }
            });
            int sourceCount = fixture.site.runCommand(
                    "prune",
                    host -> host.openRepository().getSources().listSources().size());

            assertThat(selections.getFirst()).isNotEqualTo(latest);
            assertThat(selected).isEqualTo(latest);
            assertThat(sourceCount).isOne();
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"/table/", "/manifests/"})
    void backupSucceedsAfterTheLossOfMetadataOfTheLatestOne(String lostKeyPart) {
        runScenario(fixture -> {
            fixture.appendChunks(10);
            fixture.cluster.createBackup();
            fixture.site.getObjects(TestSite.REPOSITORY).keySet().removeIf(key -> key.contains(lostKeyPart));
            fixture.appendChunks(1);

            Backup backup = fixture.cluster.createBackup();
            fixture.pruneBackups(1L);

            assertThat(fixture.site.verifyBackups()).isEmpty();
            fixture.segment.verifyRestored(fixture.restoreBackup(backup), backup);
        });
    }

    @Test
    void unfinishedRestoreCannotBeOpenedAndRefusesAnotherBackup() {
        runScenario(fixture -> {
            fixture.appendChunks(3);
            Backup first = fixture.cluster.createBackup();
            Backup second = fixture.cluster.createBackup();
            fixture.site.store.setFaultInjector(request -> request.key().matches("target/.*/segment/.*")
                    ? new StoreFault.Fail(ObjectStoreException.Kind.REJECTED)
                    : new StoreFault.None());
            assertThatThrownBy(() -> fixture.restoreBackup(first)).isInstanceOf(ObjectStoreException.class);
            fixture.site.store.setFaultInjector(_ -> new StoreFault.None());

            assertThatThrownBy(() -> new TestCluster(fixture.site, List.of("target")))
                    .hasMessageContaining("run the same 'epochstore restore' again");
            assertThatThrownBy(() -> fixture.restoreBackup(second)).hasMessageContaining("a restore of another backup");

            fixture.segment.verifyRestored(fixture.restoreBackup(first), first);
        });
    }

    @Test
    void pausedRestoreKeepsWhatTheClusterOfAFasterOneHasAcknowledged() {
        runScenario(fixture -> {
            fixture.appendChunks(1);
            Backup backup = fixture.cluster.createBackup();
            TestSite.Host slowHost = fixture.site.startHost("slow");
            var historyReadCount = new AtomicInteger();
            // It has read that the container has no history, and is about to end the current one.
            fixture.site.store.setFaultInjector(request -> {
                if (request.clientName().equals(slowHost.process().getName())
                        && request.key().startsWith("target/c0/epoch/")
                        && historyReadCount.getAndIncrement() == 0) {
                    slowHost.process().pause();
                }
                return new StoreFault.None();
            });
            CompletableFuture<?> slowRestore = slowHost.getEnvironment()
                    .scheduler()
                    .fork("restore", () -> fixture.createRestore(slowHost).restoreBackup(backup));
            fixture.site.sleep(Duration.ofSeconds(30));
            assertThat(slowHost.process().isPaused()).isTrue();
            TestCluster restored = fixture.restoreBackup(backup);
            var later = new RecordedSegment(fixture.site, restored, CONTAINER_ID, "later");
            later.appendBytes(100);

            slowHost.process().resume();
            fixture.site.environment.scheduler().awaitCompletion(slowRestore);

            assertThat(slowRestore).isCompletedExceptionally();
            later.appendBytes(100);
            restored.allowTakeover();
            later.verifyRestored(restored, restored.createBackup());
        });
    }

    @Test
    void restoredSegmentLacksTheAttributesOfAPendingDeletion() {
        runScenario(fixture -> {
            TestCluster cluster = fixture.cluster;
            long originalId = fixture.segment.getId();
            fixture.segment.appendBytes(100);
            int attributeCount = 10_000;
            List<AttributeUpdate.Put> puts = LongStream.range(0, attributeCount)
                    .mapToObj(index -> new AttributeUpdate.Put(new AttributeKey(7, index), AttributeValue.ofLongs()))
                    .toList();
            for (List<AttributeUpdate.Put> batch : Lists.partition(puts, 100)) {
                cluster.callOwner(
                        CONTAINER_ID, owner -> owner.updateAttributes(originalId, AttributeUpdate.ofPuts(batch)));
            }
            cluster.callOwner(CONTAINER_ID, Container::checkpointNow);
            var deletion = new AttributeUpdate(
                    List.of(), List.of(new AttributeRange(7, 1, attributeCount - 2)), List.of(puts.get(5)));
            cluster.callOwner(CONTAINER_ID, owner -> owner.updateAttributes(originalId, deletion));
            Backup backup = cluster.createBackup();

            long copyId = fixture.site
                    .runCommand("restore", host -> cluster.restoreSegment(host, backup, CONTAINER_ID, "truck", "copy"))
                    .segmentId();

            assertThat(cluster.callOwner(
                                    CONTAINER_ID,
                                    owner -> owner.scanAttributes(copyId, AttributeRange.upTo(7, Long.MAX_VALUE), 10))
                            .attributes())
                    .map(attribute -> attribute.key().index())
                    .containsExactly(attributeCount - 1L, 5L, 0L);
        });
    }

    @Test
    void restoredSegmentHasTheOffsetsTimesAttributesSealAndPolicyOfItsOriginal() {
        runScenario(fixture -> {
            TestCluster cluster = fixture.cluster;
            long originalId = fixture.segment.getId();
            List<Long> timesMillis = new ArrayList<>();
            for (int index = 0; index < 6; index++) {
                timesMillis.add(fixture.site.simulation.getTimeMillis());
                fixture.segment.appendBytes(1000);
                fixture.site.sleep(Duration.ofMinutes(2));
            }
            fixture.segment.truncateTo(1500);
            var put = new AttributeUpdate.Put(new AttributeKey(7, -3), AttributeValue.ofLongs(42));
            cluster.callOwner(
                    CONTAINER_ID, owner -> owner.updateAttributes(originalId, AttributeUpdate.ofPuts(List.of(put))));
            var policy = new RetentionPolicy(Duration.ofMinutes(20).toMillis(), 0);
            cluster.callOwner(CONTAINER_ID, owner -> owner.setRetention(originalId, policy));
            cluster.callOwner(CONTAINER_ID, owner -> owner.sealSegment(originalId));
            Backup backup = cluster.createBackup();

            long copyId = fixture.site
                    .runCommand("restore", host -> cluster.restoreSegment(host, backup, CONTAINER_ID, "truck", "copy"))
                    .segmentId();

            fixture.segment.verifyRestored(cluster, backup, "copy");
            assertThat(cluster.<SegmentInfo>callOwner(CONTAINER_ID, owner -> owner.getSegmentInfo(copyId)))
                    .isEqualTo(new SegmentInfo(copyId, "copy", 1500, 6000, true, policy, /* retentionVersion= */ 2));
            assertThat(cluster.callOwner(
                                    CONTAINER_ID,
                                    owner -> owner.scanAttributes(
                                            copyId, put.key().toRange(), 1))
                            .findFirstValue())
                    .contains(put.value());
            cluster.callOwner(CONTAINER_ID, Container::compactNow);
            assertThat(timesMillis.stream()
                            .map(time ->
                                    cluster.<Long>callOwner(CONTAINER_ID, owner -> owner.findOffset(copyId, time))))
                    .containsExactly(1500L, 1500L, 2000L, 3000L, 4000L, 5000L);
            assertThat(cluster.runFsck().problems()).isEmpty();
            fixture.site.sleep(Duration.ofMillis(
                            timesMillis.get(3) + policy.maxAgeMillis() - fixture.site.simulation.getTimeMillis())
                    .plusMinutes(1));
            assertThat(cluster.callOwner(CONTAINER_ID, owner -> owner.getSegmentInfo(copyId))
                            .startOffset())
                    .isEqualTo(4000);
        });
    }

    @Test
    void segmentIsRestoredFromTheIntactBlocksOfADamagedChunk() {
        runScenario(fixture -> {
            fixture.appendChunks(1);
            byte[] chunk = fixture.findSegmentChunk("source0");
            // A read of an extent does not need the footer.
            chunk[chunk.length - 1] ^= 1;
            Backup backup = fixture.cluster.createBackup();
            assertThat(backup.damagedChunkCount()).isOne();

            fixture.site.runCommand(
                    "restore", host -> fixture.cluster.restoreSegment(host, backup, CONTAINER_ID, "truck", "copy"));

            fixture.segment.verifyRestored(fixture.cluster, backup, "copy");
        });
    }

    @Test
    void segmentRestoreChangesNoExistingSegment() {
        runScenario(fixture -> {
            fixture.appendChunks(1);
            Backup backup = fixture.cluster.createBackup();
            var empty = new RecordedSegment(fixture.site, fixture.cluster, CONTAINER_ID, "empty");
            fixture.site.runCommand(
                    "restore", host -> fixture.cluster.restoreSegment(host, backup, CONTAINER_ID, "truck", "copy"));

            for (String name : List.of("truck", "empty")) {
                assertThatThrownBy(() -> fixture.site.runCommand(
                                "restore",
                                host -> fixture.cluster.restoreSegment(host, backup, CONTAINER_ID, "truck", name)))
                        .isInstanceOfSatisfying(
                                ContainerException.class,
                                refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.SEGMENT_EXISTS));
            }

            assertThat(fixture.site
                            .runCommand(
                                    "restore",
                                    host -> fixture.cluster.restoreSegment(host, backup, CONTAINER_ID, "truck", "copy"))
                            .alreadyRestored())
                    .isTrue();
            empty.appendBytes(1);
            fixture.segment.verifyRestored(fixture.cluster, backup, "copy");
        });
    }

    @Test
    void repeatedSegmentRestoreIsRefusedIfTheCopyHasLostBytesOrHasAnotherPolicy() {
        runScenario(fixture -> {
            TestCluster cluster = fixture.cluster;
            fixture.segment.appendBytes(1000);
            Backup backup = cluster.createBackup();
            for (String name : List.of("truncated", "limited")) {
                long copyId = fixture.site
                        .runCommand(
                                "restore", host -> cluster.restoreSegment(host, backup, CONTAINER_ID, "truck", name))
                        .segmentId();
                cluster.callOwner(
                        CONTAINER_ID,
                        owner -> name.equals("truncated")
                                ? owner.truncateSegment(copyId, 1)
                                : owner.setRetention(copyId, new RetentionPolicy(0, 5000)));

                assertThatThrownBy(() -> fixture.site.runCommand(
                                "restore", host -> cluster.restoreSegment(host, backup, CONTAINER_ID, "truck", name)))
                        .isInstanceOf(BackupFailedException.class)
                        .hasMessageContaining("already exists from an earlier restore");
            }
        });
    }

    @Test
    void restoredSegmentHasItsWritersAndNoPolicyThatWouldRemoveItsBytes() {
        runScenario(fixture -> {
            TestCluster cluster = fixture.cluster;
            fixture.segment.appendBytes(1000);
            cluster.callOwner(
                    CONTAINER_ID,
                    owner -> owner.setRetention(fixture.segment.getId(), new RetentionPolicy(600_000, 0)));
            List<WriterProgress> writers = exportWriters(cluster, fixture.segment.getId());
            Backup backup = cluster.createBackup();
            fixture.site.sleep(Duration.ofMinutes(11));

            for (int attempt = 0; attempt < 2; attempt++) {
                SegmentRestore.Result result = fixture.site.runCommand(
                        "restore", host -> cluster.restoreSegment(host, backup, CONTAINER_ID, "truck", "copy"));
                fixture.site.sleep(Duration.ofMinutes(1));

                assertThat(result.retentionOmitted()).isTrue();
                assertThat(cluster.<SegmentInfo>callOwner(CONTAINER_ID, owner -> owner.getSegmentInfo("copy"))
                                .startOffset())
                        .isZero();
                assertThat(exportWriters(cluster, result.segmentId()))
                        .isNotEmpty()
                        .isEqualTo(writers);
            }
        });
    }

    private static List<WriterProgress> exportWriters(TestCluster cluster, long segmentId) {
        cluster.callOwner(CONTAINER_ID, Container::checkpointNow);
        return cluster.callOwner(
                CONTAINER_ID, owner -> owner.getRemovals().exportWriters(segmentId, 1000, Optional.empty()));
    }

    @Test
    void fullCopyReplacesItsPinsAndReadsEachChunkOnce() {
        runScenario(fixture -> {
            fixture.appendChunks(40);
            List<StoreRequest> requests = fixture.recordRequests("backup");
            var progress = new Progress();
            Set<Long> pinIds = new HashSet<>();
            CompletableFuture<Backup> backup = fixture.site
                    .environment
                    .scheduler()
                    .fork(
                            "backup",
                            () -> fixture.site.runCommand(
                                    "backup",
                                    host -> fixture.cluster.createBackup(
                                            host,
                                            new CopySettings(200, 100_000, 0),
                                            new PinSettings(PIN_TIMEOUT, Duration.ofMillis(500)),
                                            progress)));
            while (!backup.isDone()) {
                fixture.segment.appendBytes(100);
                fixture.cluster
                        .<List<Pin>>callOwner(
                                CONTAINER_ID, owner -> owner.getPins().listPins())
                        .forEach(pin -> pinIds.add(pin.pinId()));
            }

            assertThat(pinIds).hasSizeGreaterThan(2);
            assertThat(progress.getTotals().finishedBytes())
                    .isEqualTo(progress.getTotals().plannedBytes());
            assertThat(requests.stream().map(StoreRequest::key).filter(key -> key.matches("source0/.*/segment/.*")))
                    .doesNotHaveDuplicates();
            fixture.segment.verifyRestored(fixture.restoreBackup(backup.resultNow()), backup.resultNow());
        });
    }

    @Test
    void durationOfAFullCopyIncludesAllItsAttempts() {
        runScenario(fixture -> {
            fixture.appendChunks(40);

            fixture.site.runCommand("backup", host -> {
                var creator = new BackupCreator(
                        fixture.cluster.openRepository(host),
                        fixture.cluster.connect(host),
                        new CopySettings(200, 100_000, 0),
                        new PinSettings(PIN_TIMEOUT, Duration.ofMillis(500)),
                        new Progress());
                long startMillis = fixture.site.simulation.getTimeMillis();
                Backup backup = creator.createBackup();
                return assertThat(creator.getLastReport().duration().toMillis())
                        .isGreaterThan(2 * (backup.endTimeMillis() - backup.startTimeMillis()))
                        .isCloseTo(fixture.site.simulation.getTimeMillis() - startMillis, withinPercentage(5));
            });
        });
    }

    @Test
    void followerStaysCurrentThroughAnOutageAndEndsAtThePromotion() {
        runScenario(fixture -> {
            fixture.appendChunks(20);
            Backup scheduled = fixture.cluster.createBackup();
            TestSite.Host host = fixture.site.startHost("follower");
            var follower = new CompletableFuture<Follower>();
            CompletableFuture<Void> following = host.getEnvironment()
                    .scheduler()
                    .forkAction("follow", () -> {
                        follower.complete(fixture.createFollower(host));
                        follower.resultNow().followCluster(Duration.ofSeconds(20), _ -> {});
                    });
            fixture.site.environment.scheduler().await(follower);
            fixture.site.store.setFaultInjector(request -> request.key().startsWith(TestSite.REPOSITORY)
                    ? new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT)
                    : new StoreFault.None());
            fixture.site.sleep(Duration.ofMinutes(2));
            assertThat(follower.resultNow().getLag()).isGreaterThan(Duration.ofMinutes(2));
            fixture.site.store.setFaultInjector(_ -> new StoreFault.None());
            fixture.site.sleep(Duration.ofMinutes(1));
            for (int index = 0; index < 60; index++) {
                fixture.segment.appendBytes(1000);
                fixture.site.sleep(Duration.ofSeconds(3));
                assertThat(follower.resultNow().getLag()).isLessThan(Duration.ofSeconds(40));
            }
            List<Backup> backups =
                    fixture.site.snapshotRepository().readCatalog().backups();
            assertThat(backups).hasSizeBetween(4, 5).startsWith(scheduled);
            List<StoreRequest> requests = fixture.recordRequests("promote");

            List<String> bucketNames = fixture.site.runCommand(
                    "promote", promoter -> promoter.promoteBackup(backups.getLast(), List.of()));

            assertThat(listTouchedChunks(requests, "/segment/")).isEmpty();
            var promoted = new TestCluster(fixture.site, bucketNames);
            fixture.segment.verifyRestored(promoted, backups.getLast());
            fixture.site.sleep(Duration.ofMinutes(1));
            assertThat(following).isCompleted();
            assertThatThrownBy(fixture.cluster::createBackup).hasMessageContaining("has been promoted");
            assertThatThrownBy(() -> fixture.pruneBackups(1L)).hasMessageContaining("has been promoted");
        });
    }

    @Test
    void followerSweepsTheUploadsOfAnInterruptedBackup() {
        runScenario(fixture -> {
            fixture.appendChunks(10);
            fixture.interruptBackup(5);
            fixture.segment.truncateTo(fixture.segment.getLength());
            fixture.cluster.callOwner(CONTAINER_ID, Container::collectNow);
            Set<String> uploadedPaths = fixture.site.findLeakedObjects();
            // Each listing finds uploads of a backup in progress.
            fixture.site.store.setFaultInjector(request -> request.clientName().startsWith("follower")
                            && (request.operation() == Operation.LIST
                                    || (request.operation() == Operation.CREATE
                                            && request.key().contains("/manifests/")))
                    ? new StoreFault.Delay(Duration.ofSeconds(2))
                    : new StoreFault.None());
            TestSite.Host host = fixture.site.startHost("follower");
            var _ = host.getEnvironment()
                    .scheduler()
                    .forkAction(
                            "follow", () -> fixture.createFollower(host).followCluster(Duration.ofSeconds(1), _ -> {}));

            for (int index = 0; index < 30; index++) {
                fixture.segment.appendBytes(1000);
                fixture.site.sleep(Duration.ofSeconds(2));
                assertThat(fixture.site.verifyBackups()).isEmpty();
            }

            assertThat(fixture.site.getObjects(TestSite.REPOSITORY).keySet())
                    .doesNotContainAnyElementsOf(uploadedPaths.stream()
                            .map(path -> TestSite.REPOSITORY + "/" + path)
                            .toList());
            assertThat(fixture.site.snapshotRepository().readCatalog().attemptNumbers())
                    .doesNotContain(1);
        });
    }

    @Test
    void backupFailsIfItsPinHasEndedAlthoughADelayedRequestCreatedItAgain() {
        runScenario(fixture -> {
            TestCluster cluster = fixture.cluster;
            fixture.appendChunks(3);
            var release = new CompletableFuture<Void>();
            fixture.site.store.setFaultInjector(request ->
                    request.clientName().startsWith("backup") && request.key().matches("source0/.*/segment/.*")
                            ? new StoreFault.Hold(release)
                            : new StoreFault.None());
            CompletableFuture<Backup> backup =
                    fixture.site.environment.scheduler().fork("backup", cluster::createBackup);
            fixture.site.sleep(Duration.ofSeconds(8));
            long pinId = cluster.<List<Pin>>callOwner(
                            CONTAINER_ID, owner -> owner.getPins().listPins())
                    .getFirst()
                    .pinId();
            cluster.callOwner(CONTAINER_ID, owner -> owner.getPins().releasePin(pinId));
            fixture.segment.delete();
            cluster.callOwner(CONTAINER_ID, Container::collectNow);
            cluster.callOwner(CONTAINER_ID, owner -> owner.getPins().createPin(pinId, PIN_TIMEOUT, "delayed"));

            release.complete(null);

            assertThatThrownBy(() -> fixture.site.environment.scheduler().await(backup))
                    .isInstanceOf(BackupFailedException.class);
            assertThat(fixture.site.snapshotRepository().readCatalog().backups())
                    .isEmpty();
        });
    }

    @Test
    void backupIsRestorableAfterDamageToTheIdentityAndTheLastCatalog() {
        runScenario(fixture -> {
            fixture.appendChunks(1);
            Backup first = fixture.cluster.createBackup();
            fixture.cluster.createBackup();
            Map<String, byte[]> objects = fixture.site.getObjects(TestSite.REPOSITORY);
            requireNonNull(objects.get("repository/repository"))[20] ^= 1;
            fixture.listLastCatalogKeys().forEach(key -> requireNonNull(objects.get(key))[20] ^= 1);

            assertThat(fixture.site.snapshotRepository().readIntactCatalog().backups())
                    .containsExactly(first);
            fixture.segment.verifyRestored(fixture.restoreBackup(first), first);
            assertThatThrownBy(() -> fixture.pruneBackups()).isInstanceOf(CorruptObjectException.class);
        });
    }

    @Test
    void followerKeepsTheLastBackupBeforeDamageAndReportsItsAge() {
        runScenario(fixture -> {
            fixture.segment.appendBytes(100);
            fixture.site.runCommand("operator", fixture.cluster::openRepository);
            Follower follower = fixture.startFollower();
            while (fixture.listBackups().isEmpty()) {
                fixture.site.sleep(Duration.ofMillis(100));
            }
            Backup intact = fixture.listBackups().getFirst();
            fixture.appendChunks(1);
            fixture.site.getObjects("source0").forEach((key, chunk) -> {
                if (key.contains("/segment/")) {
                    chunk[7] ^= 1;
                }
            });

            fixture.site.sleep(Duration.ofMinutes(5));

            assertThat(fixture.listBackups()).hasSizeBetween(4, 5).startsWith(intact);
            assertThat(follower.getLag()).isGreaterThan(Duration.ofMinutes(5));
            fixture.segment.verifyRestored(fixture.restoreBackup(intact), intact);
        });
    }

    @Test
    void followerKeepsALeasedBackupUntilItsReaderEndsOrTheLeaseExpires() {
        runScenario(fixture -> {
            fixture.site.runCommand("operator", fixture.cluster::openRepository);
            fixture.startFollower();
            fixture.site.sleep(Duration.ofMinutes(1));
            Function<TestSite.Host, ReaderLease> acquireLease = host -> {
                Repository repository = host.openRepository();
                return ReaderLease.acquire(
                        repository, () -> repository.readCatalog().backups().getLast(), 7, Duration.ofMinutes(5));
            };

            fixture.site.runCommand("restore", host -> {
                try (ReaderLease lease = acquireLease.apply(host)) {
                    host.getEnvironment().scheduler().sleep(Duration.ofMinutes(12));
                    return assertThat(fixture.listBackups()).startsWith(lease.getBackup());
                }
            });
            fixture.site.sleep(Duration.ofMinutes(1));
            assertThat(fixture.listBackups().getFirst().backupId()).isGreaterThan(30);

            Backup abandoned = fixture.site.runCommand("restore", acquireLease).getBackup();
            fixture.site.sleep(Duration.ofMinutes(4));
            assertThat(fixture.listBackups()).contains(abandoned);
            fixture.site.sleep(Duration.ofMinutes(2));
            assertThat(fixture.listBackups()).doesNotContain(abandoned);
        });
    }

    @Test
    void followerKeepsTheBackupOfAReaderThatCannotWrite() {
        runScenario(fixture -> {
            fixture.site.runCommand("operator", fixture.cluster::openRepository);
            fixture.startFollower();
            fixture.site.sleep(Duration.ofMinutes(1));
            fixture.site.store.setFaultInjector(
                    request -> request.clientName().startsWith("restore") && request.operation() == Operation.CREATE
                            ? new StoreFault.Fail(ObjectStoreException.Kind.REJECTED)
                            : new StoreFault.None());

            List<String> failures = new ArrayList<>();
            fixture.site.runCommand("restore", host -> {
                Repository repository = host.openRepository();
                try (ReaderLease lease = ReaderLease.acquire(
                        repository, () -> repository.readCatalog().backups().getLast(), 7, Duration.ofHours(1))) {
                    host.getEnvironment().scheduler().sleep(Duration.ofMinutes(3));
                    try {
                        var _ = repository.readManifest(lease.getBackup(), CONTAINER_ID);
                    } catch (CorruptObjectException failure) {
                        assertThatThrownBy(() -> lease.explainFailure(failure))
                                .hasMessageContaining("was pruned during the restore");
                        failures.add(failure.getMessage());
                    }
                    return lease;
                }
            });

            KnownBug.expectFailure(
                    "bug-read-only-restore-has-no-lease",
                    () -> assertThat(failures).isEmpty());
        });
    }

    @Test
    void failedRunEndsOnlyItsOwnLease() {
        runScenario(fixture -> {
            Backup first = fixture.cluster.createBackup();
            Backup second = fixture.cluster.createBackup();
            fixture.cluster.createBackup();
            fixture.site.runCommand(
                    "restore", host -> ReaderLease.acquire(host.openRepository(), () -> first, 7, Duration.ofHours(1)));
            fixture.site.sleep(Duration.ofSeconds(1));

            for (Backup backup : List.of(first, second)) {
                fixture.site.runCommand("restore", host -> {
                    try (ReaderLease lease =
                            ReaderLease.acquire(host.openRepository(), () -> backup, 7, Duration.ofHours(1))) {
                        lease.keepOtherLeases();
                        return backup;
                    }
                });
            }

            assertThat(fixture.site.pruneUnprotectedBackups()).isEqualTo(Map.of(1L, PruneGuard.Reason.READER));
        });
    }

    @Test
    void pruneThatHasNotSeenALeaseSelectsAgain() {
        runScenario(fixture -> {
            Backup first = fixture.cluster.createBackup();
            fixture.cluster.createBackup();
            var release = new CompletableFuture<Void>();
            fixture.site.store.setFaultInjector(
                    request -> request.clientName().startsWith("prune") && request.operation() == Operation.CREATE
                            ? new StoreFault.Hold(release)
                            : new StoreFault.None());
            CompletableFuture<Map<Long, PruneGuard.Reason>> prune =
                    fixture.site.environment.scheduler().fork("prune", fixture.site::pruneUnprotectedBackups);
            fixture.site.sleep(Duration.ofSeconds(3));

            fixture.site.runCommand(
                    "restore", host -> ReaderLease.acquire(host.openRepository(), () -> first, 7, Duration.ofHours(1)));
            release.complete(null);

            assertThat(fixture.site.environment.scheduler().await(prune))
                    .isEqualTo(Map.of(1L, PruneGuard.Reason.READER));
            assertThat(fixture.listBackups()).contains(first);
        });
    }

    @Test
    void backupOfAnotherStoreOfTheClusterNeedsATakeover() {
        runScenario(fixture -> {
            fixture.appendChunks(1);
            Backup original = fixture.cluster.createBackup();
            TestCluster restored = fixture.restoreBackup(original);

            assertThatThrownBy(restored::createBackup).isInstanceOf(ForeignRepositoryException.class);
            assertThat(fixture.listBackups()).containsExactly(original);
            assertThat(fixture.site.snapshotRepository().readCatalog().attemptNumbers())
                    .isEmpty();

            restored.allowTakeover();
            restored.createBackup();
            assertThatThrownBy(fixture.cluster::createBackup).isInstanceOf(ForeignRepositoryException.class);
            assertThat(fixture.site.pruneUnprotectedBackups()).isEqualTo(Map.of(1L, PruneGuard.Reason.DISCONTINUITY));
        });
    }

    @Test
    void pruneKeepsTheBackupsWithTheOnlyCopyOfHeldBytes() {
        runScenario(fixture -> {
            var other = new RecordedSegment(fixture.site, fixture.cluster, CONTAINER_ID, "other");
            other.appendBytes(100);
            fixture.segment.appendBytes(100);
            fixture.cluster.createBackup();
            other.delete();
            fixture.cluster.createBackup();
            fixture.segment.appendBytes(100);
            fixture.segment.truncateTo(50);
            fixture.cluster.createBackup();
            fixture.segment.delete();
            fixture.cluster.createBackup();
            var hold = new SegmentRule.Hold(new SegmentRule.Key("case", "tru", /* isPrefix= */ true), "");
            fixture.cluster.callOwner(
                    CONTAINER_ID,
                    owner -> owner.getRules().changeRules(List.of(hold), List.of(), OptionalLong.empty()));
            fixture.cluster.createBackup();

            assertThat(fixture.site.pruneUnprotectedBackups())
                    .isEqualTo(Map.of(2L, PruneGuard.Reason.HOLD, 3L, PruneGuard.Reason.HOLD));

            assertThat(fixture.listBackups()).extracting(Backup::backupId).containsExactly(2L, 3L, 5L);
        });
    }

    @Test
    void pruneKeepsTheOnlyCopyOfBytesThatAreHeldSinceTheLatestBackup() {
        runScenario(fixture -> {
            fixture.segment.appendBytes(100);
            Backup first = fixture.cluster.createBackup();
            fixture.segment.delete();
            fixture.cluster.createBackup();
            var hold = new SegmentRule.Hold(new SegmentRule.Key("case", "truck", /* isPrefix= */ false), "");
            fixture.cluster.callOwner(
                    CONTAINER_ID,
                    owner -> owner.getRules().changeRules(List.of(hold), List.of(), OptionalLong.empty()));

            assertThat(fixture.site.pruneUnprotectedBackups(
                            host -> fixture.cluster.connect(host).readHolds()))
                    .isEqualTo(Map.of(first.backupId(), PruneGuard.Reason.HOLD));

            assertThat(fixture.listBackups()).contains(first);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyHeldByteCanBeRestoredFromTheBackupsThatAPruneKeeps(boolean truncates) {
        runScenario(fixture -> {
            TestCluster cluster = fixture.cluster;
            cluster.setGracePeriod(Duration.ofMinutes(5));
            fixture.segment.appendBytes(100);
            cluster.createBackup();
            fixture.segment.appendBytes(100);
            if (truncates) {
                fixture.segment.truncateTo(150);
            } else {
                fixture.segment.delete();
            }
            Backup duringGracePeriod = cluster.createBackup();
            fixture.site.sleep(Duration.ofMinutes(10));
            cluster.createBackup();
            var hold = new SegmentRule.Hold(new SegmentRule.Key("case", "truck", /* isPrefix= */ false), "");
            cluster.callOwner(
                    CONTAINER_ID,
                    owner -> owner.getRules().changeRules(List.of(hold), List.of(), OptionalLong.empty()));

            assertThat(fixture.site.pruneUnprotectedBackups(
                            host -> cluster.connect(host).readHolds()))
                    .isEqualTo(Map.of(1L, PruneGuard.Reason.HOLD, 2L, PruneGuard.Reason.RECOVERABLE_HOLD));

            fixture.site.runCommand("restore", host -> {
                StoredVersion version = StoredVersion.read(host.openRepository(), duringGracePeriod, CONTAINER_ID);
                return new SegmentRestore(
                                duringGracePeriod,
                                version,
                                SegmentRestore.includeRecoverableBytes(version.scanRecoverable("truck")
                                        .findFirst()
                                        .orElseThrow()),
                                new TestSegmentTarget(
                                        cluster, host.getEnvironment().scheduler(), CONTAINER_ID),
                                host.getEnvironment(),
                                new Progress())
                        .restoreSegment("copy");
            });
            fixture.segment.verifyAllBytes(cluster, "copy");
        });
    }

    @Test
    void pruneWithoutTheCurrentHoldsKeepsOnlyTheLastCopyOfRemovedBytes() {
        runScenario(fixture -> {
            fixture.segment.appendBytes(100);
            fixture.cluster.createBackup();
            fixture.cluster.createBackup();
            fixture.segment.delete();
            fixture.cluster.createBackup();

            assertThat(fixture.site.pruneUnprotectedBackups(_ -> HoldSource.UNAVAILABLE))
                    .isEqualTo(Map.of(2L, PruneGuard.Reason.UNKNOWN_HOLDS));
            assertThat(fixture.site.pruneUnprotectedBackups(
                            host -> fixture.cluster.connect(host).readHolds()))
                    .isEmpty();

            assertThat(fixture.listBackups()).extracting(Backup::backupId).containsExactly(3L);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"/segment/", "/table/"})
    void backupReplacesASharedChunkThatIsDamagedInTheRepository(String keyPart) {
        runScenario(fixture -> {
            fixture.appendChunks(3);
            fixture.cluster.createBackup();
            fixture.site
                    .getObjects(TestSite.REPOSITORY)
                    .forEach((key, bytes) -> bytes[0] ^= (byte) (key.contains(keyPart) ? 1 : 0));

            Backup backup = fixture.cluster.createBackup();

            assertThat(fixture.site.verifyBackups()).noneMatch(problem -> problem.startsWith("backup 2"));
            fixture.segment.verifyRestored(fixture.restoreBackup(backup), backup);
        });
    }

    /** The budget of one byte stands for a repository that is far larger than the default one. */
    @Test
    void backupReplacesADamagedChunkOutsideItsRecheckSample() {
        runScenario(fixture -> {
            fixture.appendChunks(3);
            fixture.cluster.createBackup();
            fixture.findSegmentChunk(TestSite.REPOSITORY)[7] ^= 1;

            fixture.cluster.setRecheckBytes(1);
            fixture.cluster.createBackup();

            List<String> problems = fixture.site.verifyBackups();
            KnownBug.expectFailure(
                    "bug-repository-damage-spoils-later-backups",
                    () -> assertThat(problems).isEmpty());
        });
    }

    @Test
    void sharedChunkThatIsDamagedInBothStoresCountsAsDamagedUntilTheSourceHasIt() {
        runScenario(fixture -> {
            fixture.appendChunks(3);
            fixture.cluster.createBackup();
            fixture.findSegmentChunk(TestSite.REPOSITORY)[7] ^= 1;
            byte[] original = fixture.findSegmentChunk("source0");
            original[7] ^= 1;

            assertThat(fixture.cluster.createBackup().damagedChunkCount()).isOne();
            assertThat(fixture.cluster.createBackup().damagedChunkCount()).isOne();
            original[7] ^= 1;
            assertThat(fixture.cluster.createBackup().damagedChunkCount()).isZero();

            assertThat(fixture.site.verifyBackups()).isEmpty();
        });
    }

    @Test
    void rechecksOfOneChunkEachReachAllChunks() {
        runScenario(fixture -> {
            fixture.appendChunks(5);
            Backup backup = fixture.cluster.createBackup();
            StoredVersion version = StoredVersion.read(fixture.site.snapshotRepository(), backup, CONTAINER_ID);

            List<ChunkReference> selected = Stream.generate(
                            () -> new RecheckSample(128 << 10, fixture.site.environment.random()))
                    .limit(500)
                    .flatMap(sample -> sample.selectChunks(version, Set.of(), _ -> true).stream())
                    .toList();

            assertThat(selected).hasSize(500).containsAll(version.scanChunks().toList());
        });
    }

    @Test
    void manyConcurrentBackupsAllSucceed() {
        runScenario(fixture -> {
            fixture.appendChunks(1);
            fixture.cluster.createBackup();
            fixture.segment.appendBytes(100);
            long startMillis = fixture.site.simulation.getTimeMillis();
            Scheduler scheduler = fixture.site.environment.scheduler();

            List<CompletableFuture<Backup>> backups = IntStream.range(0, 30)
                    .mapToObj(_ -> scheduler.fork("backup", fixture.cluster::createBackup))
                    .toList();

            assertThat(backups).allMatch(backup -> scheduler.await(backup).startTimeMillis() >= startMillis);
        });
    }

    @Test
    void cancellationReleasesAPinThatIsStillBeingCreated() {
        runScenario(fixture -> {
            fixture.segment.appendBytes(100);
            fixture.site.runCommand("operator", fixture.cluster::openRepository);
            fixture.site.store.setFaultInjector(request ->
                    request.operation() == Operation.CREATE && request.key().matches("source0/.*/table/.*")
                            ? new StoreFault.Delay(Duration.ofSeconds(3))
                            : new StoreFault.None());

            fixture.site.runCommand("backup", host -> {
                var creator = new BackupCreator(
                        host.openRepository(),
                        fixture.cluster.connect(host),
                        TestSite.SMALL_PARTS,
                        PinSettings.ofTimeout(Duration.ofHours(1)),
                        new Progress());
                var _ = host.getEnvironment().scheduler().fork("create", creator::createBackup);
                host.getEnvironment().scheduler().sleep(Duration.ofMillis(1500));
                creator.releasePins();
                fixture.site.simulation.schedule(Duration.ZERO, host.process()::kill);
                return creator;
            });
            fixture.site.sleep(Duration.ofSeconds(30));

            assertThat(fixture.cluster.<List<Pin>>callOwner(
                            CONTAINER_ID, owner -> owner.getPins().listPins()))
                    .isEmpty();
        });
    }

    @Test
    void readsOfABackupStayBelowItsRate() {
        runScenario(fixture -> {
            fixture.appendChunks(40);
            int maxBytesPerSecond = 20_000;
            var readBytes = new AtomicLong();
            long startMillis = fixture.site.simulation.getTimeMillis();

            fixture.site.runCommand("backup", host -> {
                var source = new ForwardingObjectStore(host.openRetryingBucket("source0")) {
                    @Override
                    public Optional<ObjectContent> read(String key, ByteRange range) {
                        Optional<ObjectContent> content = delegate.read(key, range);
                        long elapsedMillis = fixture.site.simulation.getTimeMillis() - startMillis;
                        assertThat(readBytes.addAndGet(
                                        content.orElseThrow().bytes().readableBytes()))
                                .isLessThanOrEqualTo(maxBytesPerSecond * (1000 + elapsedMillis) / 1000);
                        return content;
                    }
                };
                var copier = new ChunkCopier(
                        fixture.cluster.openRepository(host).getIdentity().clusterId(),
                        host.getEnvironment(),
                        new CopySettings(1 << 30, 1 << 20, maxBytesPerSecond),
                        new Progress());
                copier.forEachChunk(
                        List.copyOf(fixture.site.getObjects("source0").keySet()).stream()
                                .filter(key -> key.contains("/segment/"))
                                .map(key -> new ChunkReference(
                                        ChunkKey.parse(key.substring("source0/".length()))
                                                .orElseThrow(),
                                        0)),
                        chunk -> copier.verifyChunk(chunk.key(), source));
                return copier;
            });

            assertThat(readBytes).hasValueGreaterThan(2L * maxBytesPerSecond);
        });
    }

    private static Set<String> listTouchedChunks(List<StoreRequest> requests, String keyPart) {
        return requests.stream()
                .flatMap(request -> request.keys().stream())
                .filter(key -> key.contains(keyPart))
                .map(key -> key.substring(key.indexOf(keyPart)))
                .collect(Collectors.toSet());
    }

    private static boolean isSegmentChunkCopy(StoreRequest request) {
        return request.operation() == Operation.CREATE
                && request.key().startsWith(TestSite.REPOSITORY)
                && request.key().contains("/segment/");
    }

    private static void runScenario(Consumer<Fixture> scenario) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestSite.runScenario(seed, site -> {
                TestCluster cluster = TestCluster.format(site, 1, 1);
                scenario.accept(new Fixture(site, cluster, new RecordedSegment(site, cluster, CONTAINER_ID, "truck")));
            });
        }
    }
}
