package io.epochstore.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.epochstore.repair.fsck.FsckCheckpoint;
import io.epochstore.repair.fsck.FsckOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FsckStateFileTest {
    @Test
    void stateOfTheOriginalIsRefusedForACopy(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("state.json");
        var clusterId = new UUID(1, 2);
        var original = new FsckStateFile(path, clusterId, List.of("s3://original"), FsckOptions.FULL);
        var copy = new FsckStateFile(path, clusterId, List.of("s3://copy"), FsckOptions.FULL);
        List<FsckCheckpoint> checkpoints = List.of(FsckCheckpoint.createInitial(0));

        original.writeCheckpoints(checkpoints);

        assertThat(original.readCheckpoints(List.of(0))).isEqualTo(checkpoints);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> copy.readCheckpoints(List.of(0)))
                .withMessageContaining("s3://original");
    }
}
