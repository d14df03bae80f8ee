package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.Termination;
import io.epochstore.core.compaction.CompactionSettings;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.table.TableFixture;
import io.epochstore.simulator.StoreFault;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One test for each defect in {@code journal/bugs-found-by-review.md} that needs a whole container. */
class ReviewRegressionTest {
    @Test
    void permanentObjectsContainNoSegmentName() {
        // With small table chunks, most merge outputs would start or end at a name.
        runScenario(ContainerConfig.DEFAULT.withTable(TableFixture.SMALL_SETTINGS), cluster -> {
            Container first = cluster.openContainer("a");
            for (int index = 0; index < 40; index++) {
                cluster.createSegment(first, index + "-personal-data");
                cluster.await(first.checkpointNow());
            }
            Container second = cluster.openContainer("b");

            for (String key : cluster.findKeys("/epoch/")) {
                assertThat(new String(cluster.getObjects().get(key), ISO_8859_1).contains("personal"))
                        .as("a name is in %s", key)
                        .isFalse();
            }
            assertThat(cluster.await(second.listSegments("", "", 100))).hasSize(40);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "journal"})
    void lossOfTheLastSlotBeforeAHandoffStopsTheTakeover(String kind) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "first"));
            cluster.await(first.checkpointNow());
            cluster.append(first, writer.newAppend(2, "-last"));
            TakeoverHint end = cluster.await(first.handOff());
            String key = "c3/E1/" + kind + "/O" + ((kind.equals("log") ? end.logOffset() : end.journalOffset()) - 1);
            byte[] content = cluster.getObjects().remove(key);

            Container contender = cluster.createContainer("b", TestCluster.CONTAINER_ID);
            assertThat(cluster.assertFailure(ErrorCode.DATA_CORRUPTED, contender.open(TakeoverHint.NONE)))
                    .hasMessageContaining(key + " is missing");
            cluster.assertFailedWith(contender, CorruptObjectException.class);

            assertThat(cluster.getObjects().put(key, content))
                    .as("seal in the lost slot")
                    .isNull();
            assertThat(cluster.readAll(cluster.openContainer("c"), writer)).isEqualTo("first-last");
        });
    }

    @Test
    void inheritedLogThatASuccessorCollectedIsNotReportedAsCorruption() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            cluster.append(first, cluster.createSegment(first, "truck").newAppend(1, "data"));
            first.close();
            var release = new CompletableFuture<Void>();
            cluster.injectFault(
                    request -> request.clientName().equals("b")
                            && request.key().contains("/E1/log/")
                            && cluster.getObjects().containsKey("c3/epoch/E2"),
                    new StoreFault.Hold(release));
            Container second = cluster.openContainer("b");
            cluster.sleepMillis(2000);
            cluster.await(cluster.openContainer("c").collectNow());

            release.complete(null);

            assertThat(cluster.await(second.getTermination()).reason()).isEqualTo(Termination.Reason.FENCED);
        });
    }

    @Test
    void ownerStopsWhenBackgroundWorkFindsItFenced() {
        Duration packAge = Duration.ofSeconds(60);
        var compaction = new CompactionSettings(
                Duration.ofSeconds(1), 1000, 100, Duration.ofDays(1), packAge, packAge, Duration.ZERO);
        runScenario(ContainerConfig.DEFAULT.withCompaction(compaction), cluster -> {
            Container first = cluster.openContainer("a");
            cluster.append(first, cluster.createSegment(first, "truck").newAppend(1, "data"));
            cluster.await(first.collectNow());
            var release = new CompletableFuture<Void>();
            cluster.injectFault(
                    request -> request.clientName().equals("a") && request.key().contains("/pack/"),
                    new StoreFault.Hold(release));
            cluster.sleepMillis(70_000);
            Container second = cluster.openContainer("b");
            cluster.await(second.compactNow());
            cluster.await(second.collectNow());
            assertThat(first.getTermination()).isNotDone();

            release.complete(null);
            cluster.sleepMillis(2000);

            assertThat(first.getTermination())
                    .isCompletedWithValueMatching(termination -> termination.reason() == Termination.Reason.FENCED);
        });
    }

    @Test
    void takeoverWhileTheStoreClockIsBehindCausesNoEarlyExpiry() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.await(first.setRetention(writer.segmentId(), new RetentionPolicy(300_000, 0)));
            cluster.store.setClockSkew(Duration.ofDays(-1));
            Container second = cluster.openContainer("b");
            cluster.sleepMillis(600_000);
            cluster.append(second, writer.newAppend(1, "data"));

            cluster.store.setClockSkew(Duration.ZERO);
            cluster.sleepMillis(120_000);

            assertThat(cluster.readAll(second, writer)).isEqualTo("data");
        });
    }

    @Test
    void prefetchSucceedsAlthoughTheOwnerCollectsItsTables() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("a");
            Writer writer = cluster.createSegment(owner, "truck");
            cluster.await(owner.checkpointNow());
            var release = new CompletableFuture<Void>();
            cluster.injectFault(
                    request -> request.clientName().equals("b") && request.key().contains("/table/"),
                    new StoreFault.Hold(release));
            Container target = cluster.createContainer("b", TestCluster.CONTAINER_ID);
            CompletableFuture<Void> prefetch = target.prefetch(TakeoverHint.NONE);
            for (int sequence = 1; sequence <= 8; sequence++) {
                cluster.append(owner, writer.newAppend(sequence, "x"));
                cluster.await(owner.collectNow());
            }

            release.complete(null);
            cluster.await(prefetch);

            cluster.await(target.open(cluster.await(owner.handOff())));
            assertThat(cluster.readAll(target, writer)).isEqualTo("xxxxxxxx");
        });
    }
}
