package io.epochstore.cli.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochstore.repair.fsck.FsckCheckpoint;
import io.epochstore.repair.fsck.FsckOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;

/** The file from which an interrupted check of {@code clusterId} at {@code storeUris} with {@code options} resumes. */
record FsckStateFile(Path path, UUID clusterId, List<String> storeUris, FsckOptions options) {
    private static final ObjectMapper MAPPER =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

    record Content(UUID clusterId, List<String> storeUris, FsckOptions options, List<FsckCheckpoint> containers) {}

    /** Returns the saved checkpoints of {@code containerIds}, or initial ones if the file does not exist. */
    List<FsckCheckpoint> readCheckpoints(List<Integer> containerIds) throws IOException {
        if (!Files.exists(path)) {
            return containerIds.stream().map(FsckCheckpoint::createInitial).toList();
        }
        Content content;
        try {
            content = MAPPER.readValue(path.toFile(), Content.class);
        } catch (JacksonException invalid) {
            throw new IllegalArgumentException(
                    "--state-file " + path + " is not a state file of fsck: " + invalid.getOriginalMessage(), invalid);
        }
        checkArgument(
                content != null && clusterId.equals(content.clusterId()),
                "--state-file %s does not belong to cluster %s",
                path,
                clusterId);
        checkArgument(
                storeUris.equals(content.storeUris()),
                "--state-file %s belongs to a check of the buckets %s; use those, or delete the file",
                path,
                content.storeUris());
        checkArgument(
                options.equals(content.options())
                        && containerIds.equals(content.containers().stream()
                                .map(FsckCheckpoint::containerId)
                                .toList()),
                "--state-file %s belongs to a check with other options or containers; repeat those, or delete the file",
                path);
        return content.containers();
    }

    /** Replaces the file atomically. */
    void writeCheckpoints(List<FsckCheckpoint> checkpoints) throws IOException {
        Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
        byte[] bytes = MAPPER.writeValueAsBytes(new Content(clusterId, storeUris, options, checkpoints));
        Files.write(temporaryPath, bytes, CREATE, TRUNCATE_EXISTING, SYNC);
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    }
}
