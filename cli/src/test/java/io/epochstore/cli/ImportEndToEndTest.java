package io.epochstore.cli;

import static io.epochstore.cli.RepairEndToEndTest.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.SegmentInputStream;
import io.epochstore.client.SegmentWriter;
import io.epochstore.client.Subscription;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.protocol.v1.ErrorReason;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster accept-restore} with real processes, and what clients of the earlier history then get. */
class ImportEndToEndTest {
    private static final String TEXT = "0123456789";

    private static void assertDiverged(ThrowingCallable call, long newId) {
        assertThatThrownBy(call).cause().isInstanceOfSatisfying(RequestRefusedException.class, refusal -> {
            assertThat(refusal.getReason()).isEqualTo(ErrorReason.HISTORY_DIVERGED);
            assertThat(refusal.getOffset()).hasValue(TEXT.length());
            assertThat(refusal.getNewSegmentId()).hasValue(newId);
        });
    }

    @Test
    void importRenewsTheIdsAndLeavesAnInconsistentCopyToRepair(@TempDir Path directory)
            throws InterruptedException, IOException {
        try (RunningCluster cluster = RunningCluster.start(directory, 1);
                S3Stores stores = cluster.openStores()) {
            String server = "--server=" + cluster.processes().getNodeAddresses().getFirst();
            EpochstoreClient client = cluster.client();
            long oldId = client.createSegment("truck").join().segmentId();
            SegmentWriter writer = client.openWriter(oldId).join();
            writer.append(TEXT.getBytes(UTF_8)).join();
            Subscription subscription = client.subscribe(oldId, TEXT.length(), (_, _) -> {});
            runCommand(0, "container", "collect", "--all", server);

            assertThat(runCommand(0, "cluster", "accept-restore", server))
                    .contains("previousId=" + oldId + " forkLength=10 forkCommitTime=");

            long newId = client.getSegmentInfo("truck").join().segmentId();
            assertDiverged(() -> writer.append(new byte[1]).join(), newId);
            assertDiverged(() -> subscription.getCompletion().join(), newId);
            assertDiverged(() -> client.openWriter(oldId).join(), newId);
            assertDiverged(() -> client.deleteSegment(oldId).join(), newId);
            try (SegmentInputStream input = client.openInputStream(oldId, 0, Long.MAX_VALUE)) {
                assertThat(input.readNBytes(TEXT.length())).asString(UTF_8).isEqualTo(TEXT);
                assertDiverged(input::read, newId);
            }
            runCommand(ExitCodes.CONFLICT, "segment", "seal", "truck", "--id=" + oldId, server);
            assertThat(runCommand(0, "segment", "info", "truck", "--id=" + newId, server))
                    .contains("sealed=false");

            String store = "--store=" + cluster.processes().getStoreUri();
            String chunkKey = runCommand(0, "segment", "chunks", "truck", store).replaceFirst("(?s)\t.*", "");
            stores.getRetryingStore().delete(List.of(chunkKey));
            runCommand(ExitCodes.DATA_CORRUPTED, "cluster", "accept-restore", server);
            assertThat(runCommand(0, "repair", store)).contains("RENEWED segment " + newId);
            assertThat(runCommand(0, "segment", "info", "truck", server)).contains("previousId=" + newId);
        }
    }
}
