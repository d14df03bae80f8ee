package io.epochstore.client.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

final class BackgroundQueueTest {
    @Test
    void laterForegroundTaskWaitsForOneTimeSlice() {
        Queue<Runnable> threadTasks = new ArrayDeque<>();
        List<String> completed = new ArrayList<>();
        var queue = new BackgroundQueue(threadTasks::add, () -> completed.size() * 300_000L);
        for (String name : List.of("read 1", "read 2", "read 3", "read 4", "read 5")) {
            queue.execute(() -> completed.add(name));
        }
        threadTasks.add(() -> completed.add("append"));

        while (!threadTasks.isEmpty()) {
            threadTasks.remove().run();
        }

        assertThat(completed).containsExactly("read 1", "read 2", "append", "read 3", "read 4", "read 5");
    }
}
