package io.epochstore.cli;

import com.google.common.net.HostAndPort;
import io.epochstore.cli.config.ListenerOptions;
import io.epochstore.server.security.TlsIdentity;
import io.epochstore.server.zookeeper.EmbeddedZooKeeper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a ZooKeeper server until the process is terminated. */
@Command(name = "zookeeper", description = "Run a ZooKeeper server, standalone or as a member of an ensemble.")
final class ZooKeeperCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private ListenerOptions listener;

    @Option(names = "--port", paramLabel = "PORT", description = "Client port; 0 selects a free one.")
    private int port = 2181;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Where snapshots and logs are stored.")
    private Path dataDirectory;

    @Option(
            names = "--ensemble",
            showDefaultValue = Visibility.NEVER,
            split = ",",
            paramLabel = "HOST:QUORUM_PORT:ELECTION_PORT",
            description = "All servers of the ensemble, in the same order on each.")
    private List<String> ensembleServers = new ArrayList<>();

    @Option(
            names = "--server-id",
            showDefaultValue = Visibility.NEVER,
            paramLabel = "N",
            description = "This server's index in --ensemble, from 1.")
    private int serverId;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var ensemble = new EmbeddedZooKeeper.Ensemble(serverId, ensembleServers);
        var address = HostAndPort.fromParts(listener.resolveAddress(port).getHostString(), port);
        Optional<TlsIdentity> identity = listener.loadIdentity();
        if (identity.isEmpty()) {
            ensemble.getOwnHost().ifPresent(listener::checkPlaintextPermitted);
        }
        try (EmbeddedZooKeeper server = EmbeddedZooKeeper.start(address, dataDirectory, ensemble, identity)) {
            command.commandLine().getOut().println("ready " + server.getAddress());
            server.awaitTermination();
            throw new IOException("the ZooKeeper server on " + server.getAddress() + " stopped; see its log");
        }
    }
}
