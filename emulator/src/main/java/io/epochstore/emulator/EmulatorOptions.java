package io.epochstore.emulator;

import static com.google.common.base.Preconditions.checkArgument;

import com.sun.management.OperatingSystemMXBean;
import io.epochstore.emulator.control.LatencyProfile;
import io.epochstore.emulator.storage.VirtualObjects;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The settings of an {@link Emulator}. Start from {@link #onDisk} or {@link #inMemory}.
 *
 * @param dataDirectory where objects are stored durably; null keeps them in memory
 * @param address where to listen; by default a free loopback port
 * @param buckets the buckets to create at start-up unless they exist
 * @param profile the initial latency profile; by default none
 * @param seed seeds latencies and fault selection
 * @param memoryLimitBytes native memory for objects and uploads in progress; by default 75% of physical memory
 * @param virtualObjects the source of virtual objects
 */
public record EmulatorOptions(
        @Nullable Path dataDirectory,
        InetSocketAddress address,
        List<String> buckets,
        LatencyProfile profile,
        long seed,
        long memoryLimitBytes,
        VirtualObjects.Loader virtualObjects) {

    public EmulatorOptions {
        buckets = List.copyOf(buckets);
        checkArgument(!address.isUnresolved(), "host %s cannot be resolved", address.getHostString());
        checkArgument(memoryLimitBytes > 0, "memoryLimitBytes %s is not positive", memoryLimitBytes);
    }

    public static EmulatorOptions onDisk(Path dataDirectory) {
        return createDefaults(dataDirectory);
    }

    public static EmulatorOptions inMemory() {
        return createDefaults(null);
    }

    private static EmulatorOptions createDefaults(@Nullable Path dataDirectory) {
        long physicalBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return new EmulatorOptions(
                dataDirectory,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                List.of(),
                LatencyProfile.NONE,
                0,
                physicalBytes / 4 * 3,
                _ -> Optional.empty());
    }

    public EmulatorOptions withAddress(InetSocketAddress value) {
        return new EmulatorOptions(dataDirectory, value, buckets, profile, seed, memoryLimitBytes, virtualObjects);
    }

    public EmulatorOptions withBuckets(List<String> value) {
        return new EmulatorOptions(dataDirectory, address, value, profile, seed, memoryLimitBytes, virtualObjects);
    }

    public EmulatorOptions withProfile(LatencyProfile value) {
        return new EmulatorOptions(dataDirectory, address, buckets, value, seed, memoryLimitBytes, virtualObjects);
    }

    public EmulatorOptions withSeed(long value) {
        return new EmulatorOptions(dataDirectory, address, buckets, profile, value, memoryLimitBytes, virtualObjects);
    }

    public EmulatorOptions withMemoryLimitBytes(long value) {
        return new EmulatorOptions(dataDirectory, address, buckets, profile, seed, value, virtualObjects);
    }

    /** Requires memory mode, because the deletion of a virtual object is not durable. */
    public EmulatorOptions withVirtualObjects(VirtualObjects.Loader value) {
        checkArgument(
                dataDirectory == null, "virtual objects require memory mode, but dataDirectory is %s", dataDirectory);
        return new EmulatorOptions(dataDirectory, address, buckets, profile, seed, memoryLimitBytes, value);
    }
}
