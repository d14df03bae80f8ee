package io.epochstore.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One child process and the resources it has used, which remain readable after it exits. Thread-safe. */
final class ChildProcess {
    private static final String READY_PREFIX = "ready ";
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(10);
    private static final int REPORTED_LOG_LINES = 20;
    private static final Pattern PEAK_RSS_KIB = Pattern.compile("VmHWM:\\s+(\\d+) kB");
    private static final Pattern RSS_KIB = Pattern.compile("VmRSS:\\s+(\\d+) kB");
    private static final Pattern HISTOGRAM_TOTAL_BYTES = Pattern.compile("(?m)^Total\\s+\\d+\\s+(\\d+)");

    private final String name;
    private final Process process;
    private final Path logFile;
    private final CompletableFuture<Optional<String>> readyAddress = new CompletableFuture<>();
    private ResourceUsage usage = ResourceUsage.NONE;
    private volatile boolean exitRequested;

    ChildProcess(String name, Process process, Path logFile) {
        this.name = name;
        this.process = process;
        this.logFile = logFile;
        Thread.ofPlatform().daemon().name(name + "-stdout").start(this::copyStandardOutput);
    }

    /** Blocks until the process reports that it serves, and returns its {@code host:port}. */
    String awaitReady() {
        return readyAddress
                .completeOnTimeout(Optional.empty(), START_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join()
                .orElseThrow(() -> createFailure("did not start"));
    }

    /** Blocks until the process exits, and throws unless its exit code is 0. */
    void awaitSuccess() {
        int exitCode = process.onExit().join().exitValue();
        if (exitCode != 0) {
            throw createFailure("exited with code " + exitCode);
        }
    }

    boolean isAlive() {
        return process.isAlive();
    }

    /** Describes the exit of the process if neither {@link #kill} nor {@link #terminate} caused it. */
    Optional<String> describeUnexpectedExit() {
        return process.isAlive() || exitRequested
                ? Optional.empty()
                : Optional.of("%s exited with code %d; see %s".formatted(name, process.exitValue(), logFile));
    }

    /** Sends SIGKILL and waits for the exit. */
    void kill() {
        if (process.isAlive()) {
            exitRequested = true;
            sampleUsage();
            process.destroyForcibly().onExit().join();
        }
    }

    /** Sends SIGTERM and waits for the exit; sends SIGKILL after {@link #DRAIN_TIMEOUT}. */
    void terminate() {
        if (!process.isAlive()) {
            return;
        }
        exitRequested = true;
        process.toHandle().destroy();
        long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
        // The kernel discards the counters when the process is reaped, so they are sampled until then.
        while (process.isAlive() && System.nanoTime() - deadlineNanos < 0) {
            sampleUsage();
            Uninterruptibles.sleepUninterruptibly(EXIT_POLL_INTERVAL);
        }
        kill();
    }

    void sendSignal(String signalName) {
        if (process.isAlive()) {
            SystemCommand.run("sh", "-c", "kill -s " + signalName + " " + process.pid());
        }
    }

    /** Returns the current usage, or the last sample if the process has exited. */
    synchronized ResourceUsage sampleUsage() {
        if (process.isAlive()) {
            usage = new ResourceUsage(
                    process.info().totalCpuDuration().orElse(usage.cpuTime()),
                    Math.max(usage.peakRssBytes(), readStatusBytes(PEAK_RSS_KIB)));
        }
        return usage;
    }

    /** Forces a full garbage collection in the process. Returns empty if it has exited or does not respond. */
    Optional<MemoryUsage> measureMemory() {
        if (!process.isAlive() || !readyAddress.isDone()) {
            return Optional.empty();
        }
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        try {
            return HISTOGRAM_TOTAL_BYTES
                    .matcher(SystemCommand.run(jcmd, Long.toString(process.pid()), "GC.class_histogram"))
                    .results()
                    .findFirst()
                    .map(total -> new MemoryUsage(Long.parseLong(total.group(1)), readStatusBytes(RSS_KIB)));
        } catch (ClusterException _) {
            return Optional.empty();
        }
    }

    private long readStatusBytes(Pattern fieldKib) {
        try {
            Matcher matcher = fieldKib.matcher(Files.readString(Path.of("/proc/" + process.pid() + "/status")));
            return matcher.find() ? Long.parseLong(matcher.group(1)) * 1024 : 0;
        } catch (IOException _) {
            return 0; // The platform has no procfs, or the process has just exited.
        }
    }

    private void copyStandardOutput() {
        try (BufferedReader reader = process.inputReader(UTF_8)) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                Files.writeString(logFile, line + "\n", StandardOpenOption.APPEND);
                if (line.startsWith(READY_PREFIX)) {
                    readyAddress.complete(
                            Optional.of(line.substring(READY_PREFIX.length()).strip()));
                }
            }
        } catch (IOException _) {
            // Killing the process closes the stream, which is equivalent to its end.
        }
        readyAddress.complete(Optional.empty());
    }

    private ClusterException createFailure(String reason) {
        try {
            List<String> lines =
                    new String(Files.readAllBytes(logFile), UTF_8).lines().toList();
            List<String> lastLines = lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINES), lines.size());
            return new ClusterException(
                    "%s %s; %s ends with:%n%s".formatted(name, reason, logFile, String.join("\n", lastLines)));
        } catch (IOException e) {
            return new ClusterException("%s %s, and %s is unreadable".formatted(name, reason, logFile), e);
        }
    }
}
