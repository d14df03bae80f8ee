package io.epochstore.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import io.epochstore.cli.config.ListenerOptions;
import io.epochstore.cli.config.SecretFiles;
import io.epochstore.emulator.Emulator;
import io.epochstore.emulator.EmulatorOptions;
import io.epochstore.emulator.control.LatencyProfile;
import io.epochstore.emulator.http.ConnectionSecurity;
import io.epochstore.emulator.storage.VirtualObjectsProvider;
import io.epochstore.server.security.TlsIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the object store emulator until the process is terminated. */
@Command(
        name = "emulator",
        description = "Run an S3 emulator with create-once objects, modelled latency and injectable faults.")
final class EmulatorCommand implements Callable<Integer> {
    private static final long BYTES_PER_MB = 1_000_000;

    @Mixin
    private ListenerOptions listener;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "With TLS: holds the token that clients must send as AWS_SESSION_TOKEN.")
    private @Nullable Path tokenFile;

    @Option(names = "--port", paramLabel = "PORT", description = "Port to listen on; 0 selects a free one.")
    private int port = 9000;

    @ArgGroup
    private StorageMode storageMode = new StorageMode();

    @Option(
            names = "--memory-limit-mb",
            paramLabel = "MB",
            description = "Memory for objects and uploads; by default 75%% of physical memory.")
    private @Nullable Long memoryLimitMegabytes;

    /**
     * PUTs into resident memory are about three times as fast. Off by default because it delays start-up and occupies the
     * memory; use it when the store grows by more than 1 GB/s. See journal/decisions/emulator.md.
     */
    @Option(
            names = "--preallocate-mb",
            paramLabel = "MB",
            description = "Memory to make resident before reporting ready.")
    private long preallocatedMegabytes;

    @Option(names = "--profile", paramLabel = "NAME", description = "Latency profile: ${COMPLETION-CANDIDATES}.")
    private LatencyProfile profile = LatencyProfile.NONE;

    @Option(
            names = "--bucket",
            showDefaultValue = Visibility.NEVER,
            paramLabel = "NAME",
            description = "Bucket to create unless it exists. Repeatable.")
    private List<String> buckets = new ArrayList<>();

    @Option(names = "--seed", paramLabel = "N", description = "Seed of latencies and fault selection.")
    private long seed;

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "Serve the synthetic chunks of this history plan. Requires --memory.")
    private @Nullable Path historyFile;

    private static final class StorageMode {
        @Option(names = "--data-directory", paramLabel = "DIRECTORY", description = "Where objects are stored.")
        private Path dataDirectory = Path.of("emulator-data");

        @Option(names = "--memory", description = "Keep objects in memory. They are lost on exit.")
        private boolean isInMemory;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (Emulator emulator = Emulator.start(createOptions(), createSecurity())) {
            emulator.preallocateMemory(LongMath.saturatedMultiply(preallocatedMegabytes, BYTES_PER_MB));
            System.out.println("ready " + emulator.getEndpoint().getAuthority());
            // Every answered write is already durable, so termination needs no shutdown hook.
            Thread.currentThread().join();
            return 0;
        }
    }

    private ConnectionSecurity createSecurity() throws IOException {
        Optional<TlsIdentity> identity = listener.loadIdentity();
        checkArgument(
                identity.isPresent() == (tokenFile != null), "--tls-identity and --token-file must be set together");
        return tokenFile == null
                ? ConnectionSecurity.NONE
                : ConnectionSecurity.create(identity.orElseThrow().getKeys(), SecretFiles.readSecret(tokenFile));
    }

    private EmulatorOptions createOptions() {
        EmulatorOptions options =
                storageMode.isInMemory ? EmulatorOptions.inMemory() : EmulatorOptions.onDisk(storageMode.dataDirectory);
        if (memoryLimitMegabytes != null) {
            options = options.withMemoryLimitBytes(LongMath.saturatedMultiply(memoryLimitMegabytes, BYTES_PER_MB));
        }
        if (historyFile != null) {
            options = options.withVirtualObjects(ServiceLoader.load(VirtualObjectsProvider.class)
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("--history needs the test tools of lib/testing"))
                    .createLoader(historyFile));
        }
        return options.withAddress(listener.resolveAddress(port))
                .withBuckets(buckets)
                .withProfile(profile)
                .withSeed(seed);
    }
}
