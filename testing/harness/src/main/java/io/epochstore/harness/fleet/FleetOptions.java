package io.epochstore.harness.fleet;

import java.nio.file.Path;
import java.util.List;

/**
 * The settings of a run besides its workload and hosts.
 *
 * @param directory receives this machine's logs and ZooKeeper data and, on the controller, the timeline
 * @param nodeOptions further options of {@code epochstore node}
 * @param emulatorMb the memory that each emulator makes resident at its start
 * @param noticeSeconds the time from the announcement of the load to its start
 */
public record FleetOptions(Path directory, List<String> nodeOptions, long emulatorMb, double noticeSeconds) {}
