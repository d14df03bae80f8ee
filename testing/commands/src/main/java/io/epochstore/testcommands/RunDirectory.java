package io.epochstore.testcommands;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochstore.harness.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Holds one run's process logs. Closing deletes it, unless the run failed or the user chose its parent. */
final class RunDirectory implements AutoCloseable {
    private final Path path;
    private final boolean temporary;
    private final PrintWriter errors;
    private boolean passed;

    RunDirectory(@Nullable Path parent, PrintWriter errors) throws IOException {
        this.path = parent == null
                ? Files.createTempDirectory("epochstore-bench-")
                : Files.createTempDirectory(Files.createDirectories(parent), "run-");
        this.temporary = parent == null;
        this.errors = errors;
    }

    Path getPath() {
        return path;
    }

    void recordResult(Report report) {
        passed = report.violationCount() == 0;
    }

    void recordSuccess() {
        passed = true;
    }

    @Override
    public void close() throws IOException {
        if ((temporary && passed) || MoreFiles.listFiles(path).isEmpty()) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        } else {
            errors.println("The logs are in " + path);
        }
    }
}
