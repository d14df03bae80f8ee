package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.TRANSIENT_FAILURE;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.core.witness.SimulatedWitness;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits in two of the log buckets 1 to 3, and the write sets of earlier versions. Each scenario starts with an outage of bucket 3. */
class WriteSetTest {
    private static final int NO_BUCKET = 9;

    private static final class Fixture {
        final TestCluster cluster;
        final SimulatedBuckets buckets;
        final SimulatedWitness witness;
        final Container owner;
        final Writer writer;
        int appendCount;
        int downBucket;
        StoreFault journalFault = new StoreFault.None();

        Fixture(TestCluster cluster) {
            this.cluster = cluster;
            buckets = cluster.useBuckets(1, 3);
            witness = cluster.useWitness();
            owner = cluster.openContainer("owner");
            writer = cluster.createSegment(owner, "a");
            cluster.store.setFaultInjector(this::chooseFault);
            setDownBucket(3);
        }

        private StoreFault chooseFault(StoreRequest request) {
            if (request.key().endsWith(".b" + downBucket)) {
                return TRANSIENT_FAILURE;
            }
            return request.key().contains("/journal/") ? journalFault : new StoreFault.None();
        }

        void setDownBucket(int bucket) {
            downBucket = bucket;
            buckets.loseBucket(bucket);
        }

        CompletableFuture<Long> startAppend() {
            return cluster.startAppend(owner, writer.newAppend(++appendCount, "x"));
        }

        void appendSequentially(int count) {
            for (int index = 0; index < count; index++) {
                cluster.await(startAppend());
            }
        }

        /** Stops the owner, and leaves what an earlier version did: a write set of two, and two last slots that no record covers. */
        void reduceWriteSet() {
            appendSequentially(3);
            setDownBucket(NO_BUCKET);
            appendSequentially(9);
            // A third copy that happens to be late would request a record.
            journalFault = new StoreFault.Hold(new CompletableFuture<>());
            appendSequentially(2);
            owner.close();
            journalFault = new StoreFault.None();
            cluster.sleepMillis(1000);
            long firstOffset = getLogEnd() - 2;
            cluster.await(new JournalWriter(openStore(), cluster.environment, readJournal())
                    .submit(List.of(
                            new JournalEdit.CommitLog(firstOffset), new JournalEdit.SetWriteSet(List.of(1, 2)))));
            cluster.getObjects().remove("c3/E1/log/O" + firstOffset + ".b3");
            cluster.getObjects().remove("c3/E1/log/O" + (firstOffset + 1) + ".b3");
            setDownBucket(3);
            assertThat(readJournal().listWriteSet()).containsExactly(1, 2);
            assertThat(readJournal().committedLogOffset()).isLessThan(getLogEnd());
        }

        private ContainerStore openStore() {
            return new ContainerStore(
                    cluster.store.getBackingStore(), TestCluster.CLUSTER.clusterId(), TestCluster.CONTAINER_ID);
        }

        /** Takes no simulated time. */
        JournalState readJournal() {
            return new Takeover(openStore(), cluster.environment)
                    .recoverReadOnly(TakeoverHint.NONE)
                    .orElseThrow()
                    .journal();
        }

        long getLogEnd() {
            return owner.getStatus().hint().logOffset();
        }

        void loseLastSlotInBucket2() {
            assertThat(cluster.getObjects().remove("c3/E1/log/O" + (getLogEnd() - 1) + ".b2"))
                    .isNotNull();
        }

        /** Stops the owner, and replaces the outage by one of bucket 1. */
        Container startTakeoverWithoutBucket1() {
            owner.close();
            setDownBucket(1);
            Container next = cluster.createContainer("next", TestCluster.CONTAINER_ID);
            var _ = next.open(TakeoverHint.NONE);
            cluster.sleepMillis(15_000);
            return next;
        }

        /** Stops the owner, and ends the outage. Bucket 1 counts as reachable, but answers only after {@code release}. */
        Container startTakeoverWithLateBucket1(CompletableFuture<Void> release) {
            owner.close();
            setDownBucket(NO_BUCKET);
            cluster.injectFault(request -> request.key().endsWith(".b1"), new StoreFault.Hold(release));
            Container next = cluster.createContainer("next", TestCluster.CONTAINER_ID);
            var _ = next.open(TakeoverHint.NONE);
            return next;
        }

        void assertTakeoverWaitsForLateBucket1() {
            var release = new CompletableFuture<Void>();
            Container next = startTakeoverWithLateBucket1(release);
            cluster.sleepMillis(15_000);
            assertThat(next.getStatus().state()).isNotEqualTo(ContainerStatus.State.SERVING);
            release.complete(null);
            cluster.sleepMillis(30_000);
            assertHasAllAppends(next);
        }

        void assertTakeoverWaitsForBucket1() {
            Container next = startTakeoverWithoutBucket1();
            assertThat(next.getStatus().state()).isNotEqualTo(ContainerStatus.State.SERVING);
            setDownBucket(NO_BUCKET);
            cluster.sleepMillis(30_000);
            assertHasAllAppends(next);
        }

        void assertHasAllAppends(Container container) {
            assertThat(cluster.readAll(container, writer)).isEqualTo("x".repeat(appendCount));
        }
    }

    private static void runWithOutage(Consumer<Fixture> scenario) {
        runScenario(cluster -> scenario.accept(new Fixture(cluster)));
    }

    @Test
    void twoCopiesCommitNothingWithoutAJournalRecord() {
        runWithOutage(fixture -> {
            fixture.appendSequentially(30);
            var release = new CompletableFuture<Void>();
            fixture.journalFault = new StoreFault.Hold(release);

            CompletableFuture<Long> append = fixture.startAppend();
            fixture.cluster.sleepMillis(2000);

            assertThat(append).isNotDone();
            release.complete(null);
            fixture.cluster.await(append);
            assertThat(fixture.readJournal().listWriteSet()).containsExactly(1, 2, 3);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostZoneAndEmptyWitnessLoseNothing(boolean otherBucketLosesTheLastSlot) {
        runWithOutage(fixture -> {
            fixture.appendSequentially(14);
            fixture.cluster.useWitness();

            if (otherBucketLosesTheLastSlot) {
                fixture.loseLastSlotInBucket2();
                fixture.assertTakeoverWaitsForBucket1();
            } else {
                Container next = fixture.startTakeoverWithoutBucket1();
                assertThat(next.getStatus().state()).isEqualTo(ContainerStatus.State.SERVING);
                fixture.assertHasAllAppends(next);
            }
        });
    }

    @Test
    void snapshotKeepsTheWriteSet() {
        runWithOutage(fixture -> {
            fixture.reduceWriteSet();
            var journal = new JournalWriter(fixture.openStore(), fixture.cluster.environment, fixture.readJournal());

            for (int count = 0; count < Format.SNAPSHOT_INTERVAL; count++) {
                fixture.cluster.await(journal.submit(List.of(new JournalEdit.CommitLog(fixture.getLogEnd() - 2))));
            }

            assertThat(fixture.readJournal().listWriteSet()).containsExactly(1, 2);
        });
    }

    @Test
    void takeoverNeedsNoMemberThatIsDownWhileTheWitnessHasTheEnd() {
        runWithOutage(fixture -> {
            fixture.reduceWriteSet();

            Container next = fixture.startTakeoverWithoutBucket1();

            assertThat(next.getStatus().state()).isEqualTo(ContainerStatus.State.SERVING);
            fixture.assertHasAllAppends(next);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takeoverWaitsForTheMemberThatHasTheLastCopy(boolean witnessIsEmptied) {
        runWithOutage(fixture -> {
            fixture.reduceWriteSet();
            fixture.loseLastSlotInBucket2();
            if (witnessIsEmptied) {
                fixture.cluster.useWitness();
            }

            fixture.assertTakeoverWaitsForBucket1();
        });
    }

    @Test
    void takeoverTakesNoEndFromAMemberThatWasEmptiedAfterItsVerification() {
        runWithOutage(fixture -> {
            fixture.reduceWriteSet();
            fixture.owner.close();
            fixture.cluster.useWitness();
            fixture.setDownBucket(1);
            fixture.buckets.beginReplacement(1);
            Container next = fixture.cluster.createContainer("next", TestCluster.CONTAINER_ID);
            fixture.cluster.sleepMillis(11_000);
            // Only the loss of a slot that the journal does not record can pass for the end of the log.
            fixture.loseLastSlotInBucket2();
            fixture.buckets.setLossyBucket(2);
            fixture.buckets.loseIdentity();

            var _ = next.open(TakeoverHint.NONE);
            fixture.cluster.sleepMillis(15_000);

            assertThat(fixture.cluster.getObjects()).doesNotContainKey("c3/epoch/E2");
            fixture.setDownBucket(NO_BUCKET);
            fixture.cluster.sleepMillis(30_000);
            fixture.assertHasAllAppends(next);
        });
    }

    @Test
    void takeoverThatWaitsForTheLastCopyBacksOff() {
        runWithOutage(fixture -> {
            fixture.reduceWriteSet();
            fixture.loseLastSlotInBucket2();
            Container next = fixture.startTakeoverWithoutBucket1();
            var requestCount = new AtomicLong();
            fixture.cluster.store.addObserver(_ -> requestCount.incrementAndGet());

            fixture.cluster.sleepMillis(60_000);

            assertThat(requestCount).hasValueLessThan(60 * 30);
            fixture.setDownBucket(NO_BUCKET);
            fixture.cluster.sleepMillis(5000);
            assertThat(next.getStatus().state()).isEqualTo(ContainerStatus.State.SERVING);
        });
    }

    @Test
    void takeoverOmitsAMemberThatHangsAtItsSeal() {
        runWithOutage(fixture -> {
            fixture.reduceWriteSet();
            fixture.owner.close();
            fixture.setDownBucket(NO_BUCKET);
            var release = new CompletableFuture<Void>();
            fixture.cluster.injectFault(
                    request -> request.operation() == StoreRequest.Operation.CREATE
                            && request.key().matches(".*/log/.*\\.b1"),
                    new StoreFault.Hold(release));

            Container next = fixture.cluster.openContainer("next");

            assertThat(next.getStatus().takeover().duration()).isLessThan(Duration.ofSeconds(2));
            fixture.assertHasAllAppends(next);
            release.complete(null);
        });
    }

    @Test
    void takeoverOmitsALateMemberWhileTheWitnessHasTheEnd() {
        runWithOutage(fixture -> {
            fixture.reduceWriteSet();
            var release = new CompletableFuture<Void>();

            Container next = fixture.startTakeoverWithLateBucket1(release);
            fixture.cluster.sleepMillis(3000);

            assertThat(next.getStatus().state()).isEqualTo(ContainerStatus.State.SERVING);
            fixture.assertHasAllAppends(next);
            release.complete(null);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takeoverWaitsForALateMemberThatHasTheLastCopy(boolean witnessIsEmptied) {
        runWithOutage(fixture -> {
            fixture.reduceWriteSet();
            fixture.loseLastSlotInBucket2();
            if (witnessIsEmptied) {
                fixture.cluster.useWitness();
            }

            fixture.assertTakeoverWaitsForLateBucket1();
        });
    }

    @Test
    void takeoverWaitsForAMemberAfterTheWitnessHasLostJournalRecords() {
        runWithOutage(fixture -> {
            fixture.cluster.sleepMillis(1000);
            var backup = fixture.witness.takeSnapshot();
            fixture.reduceWriteSet();
            fixture.loseLastSlotInBucket2();
            fixture.cluster.useWitness().restoreSnapshot(backup);

            fixture.assertTakeoverWaitsForBucket1();
        });
    }
}
