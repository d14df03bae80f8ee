package io.epochstore.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ContainerSelectionTest {
    private static final int BLOCKED_COUNT = 16;

    @Test
    void tasksThatWaitForABucketDoNotPreventTheOthers() {
        var selection = new ContainerSelection();
        var bucketReturned = new CompletableFuture<Void>();
        List<Integer> finishedIds = new ArrayList<>();

        selection.runTasks(
                IntStream.range(0, 100).iterator(),
                containerId -> {
                    if (containerId == BLOCKED_COUNT - 1) {
                        selection.admitFurtherTasks();
                    }
                    return containerId < BLOCKED_COUNT ? bucketReturned : CompletableFuture.completedFuture(null);
                },
                containerId -> {
                    finishedIds.add(containerId);
                    if (containerId == 99) {
                        bucketReturned.complete(null);
                    }
                });

        assertThat(finishedIds).hasSize(100).doesNotHaveDuplicates().startsWith(BLOCKED_COUNT);
    }
}
