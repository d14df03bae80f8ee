package io.epochstore.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.backup.copy.Progress;
import io.epochstore.backup.repository.Backup;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups of a cluster in which container 1 does not serve. */
class UnavailableContainerTest {
    private static final String PARTITION_PREFIX = "kafka/orders/0123456789abcdef/";

    @Test
    void backupHasTheOtherContainersAndThePreviousStartTime() {
        TestSite.runScenario(0, site -> {
            TestCluster cluster = TestCluster.format(site, 2, 1);
            var served = new RecordedSegment(site, cluster, 0, "served");
            var unavailable = new RecordedSegment(site, cluster, 1, "unavailable");
            unavailable.appendBytes(100);
            Backup complete = cluster.createBackup();
            cluster.refusePins(containerId -> containerId == 1);
            cluster.createBackup();
            served.appendBytes(100);

            Backup backup = site.runCommand("backup", host -> {
                var creator = new BackupCreator(
                        host.openRepository(),
                        cluster.connect(host),
                        TestSite.SMALL_PARTS,
                        PinSettings.ofTimeout(Duration.ofMinutes(1)),
                        new Progress());
                Backup created = creator.createBackup();
                assertThat(creator.getLastReport().failuresByContainerId()).containsOnlyKeys(1);
                return created;
            });

            assertThat(backup.startTimeMillis()).isEqualTo(complete.startTimeMillis());
            assertThat(site.pruneUnprotectedBackups()).isEqualTo(Map.of(1L, PruneGuard.Reason.REPEATED_CONTAINERS));
            var promoted =
                    new TestCluster(site, site.runCommand("promote", host -> host.promoteBackup(backup, List.of())));
            served.verifyAllBytes(promoted, "served");
            unavailable.verifyAllBytes(promoted, "unavailable");
        });
    }

    /** The next backup finds those uploads, and does not copy them again, so a late DELETE would damage it. */
    @Test
    void sweepKeepsTheUploadsOfAnInterruptedBackupUntilTheContainerServes() {
        TestSite.runScenario(0, site -> {
            TestCluster cluster = TestCluster.format(site, 2, 1);
            cluster.createBackup();
            new RecordedSegment(site, cluster, 1, "truck").appendBytes(50_000);
            site.store.setFaultInjector(request ->
                    request.operation() == Operation.CREATE && request.key().contains("/manifests/")
                            ? new StoreFault.Fail(ObjectStoreException.Kind.REJECTED)
                            : new StoreFault.None());
            assertThatThrownBy(cluster::createBackup).isInstanceOf(ObjectStoreException.class);
            site.store.setFaultInjector(
                    request -> request.clientName().startsWith("prune") && request.operation() == Operation.DELETE
                            ? new StoreFault.Duplicate(Duration.ofMinutes(1))
                            : new StoreFault.None());
            cluster.refusePins(containerId -> containerId == 1);
            cluster.createBackup();
            site.pruneUnprotectedBackups();

            cluster.refusePins(_ -> false);
            cluster.createBackup();
            site.sleep(Duration.ofMinutes(2));

            assertThat(site.verifyBackups()).isEmpty();
            assertThat(site.pruneUnprotectedBackups()).isEmpty();
            assertThat(site.findLeakedObjects()).isEmpty();
        });
    }

    @Test
    void backupFailsWithoutAPreviousOneOrAnyPin() {
        TestSite.runScenario(0, site -> {
            TestCluster cluster = TestCluster.format(site, 2, 1);
            cluster.refusePins(containerId -> containerId == 1);
            assertThatThrownBy(cluster::createBackup).hasMessageContaining("has no owner");
            cluster.refusePins(_ -> false);
            cluster.createBackup();
            cluster.refusePins(_ -> true);
            assertThatThrownBy(cluster::createBackup).hasMessageContaining("has no owner");

            assertThat(site.snapshotRepository().readCatalog().backups()).hasSize(1);
        });
    }

    @Test
    void backupHasTheOtherContainersWhileThatOfKafkasCatalogDoesNotServe() {
        TestSite.runScenario(0, site -> {
            TestCluster cluster = formatWithCatalog(site);
            createPartition(cluster, 0);
            cluster.createBackup();
            cluster.refusePins(containerId -> containerId == 1);
            var created = new RecordedSegment(site, cluster, 0, "kafka/other");
            created.appendBytes(100);

            Backup backup = cluster.createBackup();

            var promoted =
                    new TestCluster(site, site.runCommand("promote", host -> host.promoteBackup(backup, List.of())));
            SegmentInfo partition = promoted.callOwner(0, owner -> owner.getSegmentInfo(PARTITION_PREFIX + 0));
            assertThat(partition.length()).isZero();
            created.verifyAllBytes(promoted, created.getName());
        });
    }

    /** A restored catalog would hide a new partition, list a deleted one, or shorten the retention of a changed one. */
    @ParameterizedTest
    @ValueSource(strings = {"creation", "deletion", "retention"})
    void backupRepeatsNoCatalogThatPrecedesAChangeOfATopic(String change) {
        TestSite.runScenario(0, site -> {
            TestCluster cluster = formatWithCatalog(site);
            long partitionId = createPartition(cluster, 0);
            cluster.createBackup();
            switch (change) {
                case "creation" -> createPartition(cluster, 1);
                case "deletion" -> cluster.callOwner(0, owner -> owner.deleteSegment(partitionId));
                default -> cluster.callOwner(0, owner -> owner.setRetention(partitionId, new RetentionPolicy(0, 1000)));
            }
            cluster.refusePins(containerId -> containerId == 1);

            Throwable failure = catchThrowable(cluster::createBackup);

            assertThat(failure).hasMessageContaining("container 1 has no owner");
            assertThat(site.snapshotRepository().readCatalog().backups()).hasSize(1);
        });
    }

    @Test
    void backupHasTheOtherContainersIfKafkasCatalogStopsServingAfterAChangeOfATopic() {
        TestSite.runScenario(0, site -> {
            TestCluster cluster = formatWithCatalog(site);
            cluster.createBackup();
            createPartition(cluster, 0);
            cluster.refusePins(containerId -> containerId == 1);

            Throwable failure = catchThrowable(cluster::createBackup);

            KnownBug.expectFailure(
                    "bug-unavailable-container-stops-backups",
                    () -> assertThat(failure).isNull());
        });
    }

    @CanIgnoreReturnValue
    private static long createPartition(TestCluster cluster, int index) {
        return cluster.callOwner(0, owner -> owner.createSegment(PARTITION_PREFIX + index, RetentionPolicy.KEEP_ALL, 1))
                .segmentId();
    }

    private static TestCluster formatWithCatalog(TestSite site) {
        TestCluster cluster = TestCluster.format(site, 2, 1);
        cluster.setCatalogContainer(1);
        new RecordedSegment(site, cluster, 1, KafkaSegments.CATALOG_NAME).appendBytes(1);
        return cluster;
    }
}
