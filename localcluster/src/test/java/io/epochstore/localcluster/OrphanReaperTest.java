package io.epochstore.localcluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class OrphanReaperTest {
    private static final int EXIT_CODE_AFTER_SIGKILL = 128 + 9;

    @Test
    void killsRegisteredProcessesWhenItsPipeCloses() throws IOException, InterruptedException {
        Process child = new ProcessBuilder("sleep", "30").start();
        try (OrphanReaper reaper = new OrphanReaper()) {
            reaper.register(child);
        }

        assertThat(child.waitFor()).isEqualTo(EXIT_CODE_AFTER_SIGKILL);
    }
}
