package io.epochstore.localcluster;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Starts {@code epochstore} commands with this JVM's executable and class path. Thread-safe. */
final class ProcessLauncher implements AutoCloseable {
    private static final String HOME_PROPERTY = "epochstore.home";
    private static final String MAIN_CLASS = "io.epochstore.cli.Main";

    private final Path home = findHome();
    private final Path logDirectory;
    private final boolean emulatorCredentials;
    private final Optional<ClusterCredentials> emulatorTls;
    private final OrphanReaper reaper = new OrphanReaper();
    private final List<ChildProcess> children = new ArrayList<>();
    private boolean closed;

    ProcessLauncher(Path logDirectory, boolean emulatorCredentials, Optional<ClusterCredentials> credentials) {
        this.logDirectory = logDirectory;
        this.emulatorCredentials = emulatorCredentials;
        this.emulatorTls = credentials.filter(_ -> emulatorCredentials);
    }

    /**
     * Starts a command whose output is appended to {@code <name>.log}.
     *
     * @param cores the cores that the process may use; empty means unrestricted
     * @param jvmOptions follow the options of {@code kind}
     */
    synchronized ChildProcess launch(
            String name, JvmKind kind, List<String> jvmOptions, List<Integer> cores, List<String> arguments) {
        checkState(!closed, "cannot start %s: the cluster is closed", name);
        List<String> command = new ArrayList<>();
        if (!cores.isEmpty()) {
            command.addAll(List.of("taskset", "-c", Joiner.on(',').join(cores)));
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(kind.resolveOptions(home));
        command.addAll(jvmOptions);
        command.add("-D" + HOME_PROPERTY + "=" + home);
        emulatorTls.ifPresent(
                tls -> tls.getTrustProperties().forEach((key, value) -> command.add("-D" + key + "=" + value)));
        command.add(MAIN_CLASS);
        command.addAll(arguments);

        Path logFile = logDirectory.resolve(name + ".log");
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(Redirect.appendTo(logFile.toFile()));
        configureEnvironment(builder.environment());
        builder.environment().put("CLASSPATH", kind.selectClassPath(System.getProperty("java.class.path")));
        try {
            Files.createDirectories(logDirectory);
            Process process = builder.start();
            reaper.register(process);
            ChildProcess child = new ChildProcess(name, process, logFile);
            children.add(child);
            return child;
        } catch (IOException e) {
            throw new ClusterException("cannot start " + name, e);
        }
    }

    /** Kills every process that is still running, newest first. */
    @Override
    public synchronized void close() {
        closed = true;
        children.reversed().forEach(ChildProcess::kill);
        reaper.close();
    }

    private void configureEnvironment(Map<String, String> environment) {
        // Settings in the environment are meant for the user's own nodes.
        environment.keySet().removeIf(name -> name.startsWith("EPOCHSTORE_NODE_") || name.equals("EPOCHSTORE_CONFIG"));

        environment.putIfAbsent("AWS_EC2_METADATA_DISABLED", "true");
        if (emulatorCredentials) {
            environment.put("AWS_ACCESS_KEY_ID", LocalCluster.EMULATOR_CREDENTIAL);
            environment.put("AWS_SECRET_ACCESS_KEY", LocalCluster.EMULATOR_CREDENTIAL);
            environment.remove("AWS_SESSION_TOKEN");
            emulatorTls.ifPresent(tls -> environment.put("AWS_SESSION_TOKEN", tls.getEmulatorToken()));
        }
    }

    /** Searches upwards from the launcher's property, or from the working directory, as in a test. */
    private static Path findHome() {
        Path start = Path.of(System.getProperty(HOME_PROPERTY, "")).toAbsolutePath();
        String marker = JvmKind.NODE.getOptionsFile();
        for (Path directory = start; directory != null; directory = directory.getParent()) {
            if (Files.exists(directory.resolve(marker))) {
                return directory;
            }
        }
        throw new ClusterException(
                "no %s at or above %s; set the system property %s".formatted(marker, start, HOME_PROPERTY));
    }
}
