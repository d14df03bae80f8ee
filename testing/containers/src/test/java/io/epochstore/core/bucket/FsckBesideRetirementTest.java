package io.epochstore.core.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.repair.fsck.Fsck;
import io.epochstore.repair.fsck.FsckOptions;
import io.epochstore.repair.fsck.FsckReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class FsckBesideRetirementTest {
    @Test
    void sealsOfABucketThatIsRetiredDuringTheCheckAreNotMissing() {
        BucketFixture.runScenario(1, fixture -> {
            var _ = fixture.editor.changeBuckets(Role.LOG, List.of("old"), List.of());
            claimEpochs(fixture);
            MonitoredBuckets outdated = fixture.startNode();
            fixture.runTicks(outdated, 2);
            var _ = fixture.editor.changeBuckets(Role.LOG, List.of("new"), List.of(1));
            claimEpochs(fixture);
            // The check learns of the replacement from the epoch records, but not of the retirement.
            assertThat(runFsck(fixture, outdated).problems()).isEmpty();
            fixture.runTicks(outdated, 2);
            var _ = fixture.editor.completeRetirement(1);

            assertThat(fixture.getObjects("old").keySet().removeIf(key -> key.contains("/log/")))
                    .isTrue();

            assertThat(runFsck(fixture, outdated).problems()).isEmpty();
        });
    }

    private static void claimEpochs(BucketFixture fixture) {
        MonitoredBuckets buckets = fixture.startWriter("format0");
        fixture.runTicks(buckets, 2);
        var store =
                new ContainerStore(buckets.openRetryingStore(), buckets, fixture.cluster.clusterId(), 0, Rereader.NONE);
        new Takeover(store, fixture.environment).claim("first", TakeoverHint.NONE);
        new Takeover(store, fixture.environment).claim("second", TakeoverHint.NONE);
    }

    private static FsckReport runFsck(BucketFixture fixture, MonitoredBuckets buckets) {
        return new Fsck(buckets.openRetryingStore(), buckets, fixture.cluster, fixture.environment, FsckOptions.FULL)
                .run();
    }
}
