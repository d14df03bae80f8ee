package io.epochstore.harness.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.harness.task.Tasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;

/** The start of a distributed run's warmup. */
public sealed interface StartTime {
    /** Blocks until the time is known, which can be long before that time. */
    Instant awaitInstant() throws InterruptedException;

    /** A time that was chosen before the processes started. */
    record Fixed(Instant instant) implements StartTime {
        @Override
        public Instant awaitInstant() {
            return instant;
        }
    }

    /** A time that the operator writes to {@code file} once every process is prepared, so that none can be late. */
    record FromFile(Path file) implements StartTime {
        private static final Duration TIMEOUT = Duration.ofHours(1);

        @Override
        public Instant awaitInstant() throws InterruptedException {
            // A shell creates the file before it writes the content.
            boolean isWritten = Tasks.waitUntil(TIMEOUT, () -> file.toFile().length() > 0);
            checkArgument(isWritten, "no start time was written to %s in %s minutes", file, TIMEOUT.toMinutes());
            try {
                return Instant.parse(Files.readString(file).strip());
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read the start time from " + file, e);
            } catch (DateTimeParseException e) {
                throw new IllegalArgumentException(file + " does not hold a time such as 2030-01-31T12:00:00Z", e);
            }
        }
    }
}
