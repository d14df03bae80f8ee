package io.epochstore.cli;

import static io.epochstore.cli.RepairEndToEndTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RemovalClient;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentImport;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentSelector;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.RuleStore;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.objectstore.s3.StoreUri;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands of {@code docs/data-protection.md} affect what their arguments state, and report an argument without an effect. */
@Timeout(180)
class SelectionEndToEndTest {
    private static RunningCluster cluster;
    private static EpochstoreClient client;
    private static String server;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        cluster = RunningCluster.start(directory, 1);
        client = cluster.client();
        server = "--server=" + cluster.processes().getNodeAddresses().getFirst();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** The client and the core share no module. */
    @Test
    void clientSelectsAsAContainerDoes() {
        String internalName = NameScope.INTERNAL_PREFIX + "topics";
        for (int length = 0; length <= internalName.length(); length++) {
            String text = internalName.substring(0, length);
            for (String name : List.of(internalName, text, text + "x", "kafka/orders/0")) {
                for (boolean isPrefix : List.of(false, true)) {
                    assertThat(new SegmentSelector(text, isPrefix).selects(name))
                            .isEqualTo(new SegmentRule.Key("", text, isPrefix).selects(name));
                }
            }
        }
    }

    @Test
    void shorterPrefixOmitsInternalSegments() {
        for (String name : List.of("kafka-dump", "kafka-internal/kept", "kafka-internal/deleted")) {
            client.createSegment(name).join();
        }
        runCommand(0, "segment", "delete", "kafka-internal/deleted", server);
        assertThat(runCommand(0, "hold", "set", "case", "--prefix=kafka-", server))
                .contains("Existing segments: 1");
        runCommand(0, "hold", "release", "case", server);

        assertThat(runCommand(0, "segment", "erase", "--prefix=kafka-", "--yes", server))
                .contains("Erased 1 segments");

        assertThat(client.listSegments("kafka-").map(SegmentInfo::name)).containsExactly("kafka-internal/kept");
        assertThat(runCommand(0, "segment", "recoverable", "--prefix=kafka-internal/", server))
                .contains("kafka-internal/deleted");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\uFEFFvans/A",
                "vans/A ",
                "vans/A\r",
                "vans/a",
                "\"vans/A\"",
                "vans/*",
                "--prefix=vans/*",
                "--prefix=Vans/"
            })
    void erasureFailsForAnArgumentThatMissesASegment(String argument) {
        if (client.listSegments("vans/").findAny().isEmpty()) {
            client.createSegment("vans/A").join();
        }
        int exitCode = argument.endsWith("\r") ? ExitCodes.INVALID_INPUT : ExitCodes.NOT_FOUND;

        runCommand(exitCode, "segment", "erase", argument, "--dry-run", server);
        runCommand(exitCode, "segment", "erase", argument, "--yes", server);

        assertThat(client.listSegments("vans/")).hasSize(1);
    }

    @Test
    void repeatedErasureSucceedsAndNamesItsArgument() {
        client.createSegment("buses/1").join();

        assertThat(runCommand(0, "segment", "erase", "buses/1", "--yes", "--json", server))
                .contains("\"unmatched\":[]");
        assertThat(runCommand(0, "segment", "erase", "buses/1", "--yes", "--json", server))
                .contains("\"unmatched\":[{\"name\":\"buses/1\"");
    }

    @Test
    void erasureFailsWhileARecoveredCopyRemains() {
        client.createSegment("taxis/1").join();
        runCommand(0, "segment", "delete", "taxis/1", server);
        runCommand(0, "segment", "recover", "taxis/1", "--as=copies/1", server);

        runCommand(0, "segment", "delete", "copies/1", server);
        runCommand(0, "segment", "recover", "copies/1", "--as=copies/2", server);
        RemovalClient removals = client.getRemovals();

        runCommand(ExitCodes.CONFLICT, "segment", "erase", "--prefix=taxis/", "--dry-run", server);
        runCommand(ExitCodes.CONFLICT, "segment", "erase", "taxis/1", "--yes", server);

        assertThat(removals.listRecoverable(SegmentSelector.ofName("taxis/1"))).isEmpty();
        assertThatThrownBy(
                        () -> removals.verifyNoCopies(removals.planErasure(List.of(SegmentSelector.ofName("taxis/1")))))
                .hasMessageContaining("'copies/1', 'copies/2'");
        runCommand(0, "segment", "erase", "taxis/1", "--prefix=copies/", "--yes", server);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureFailsWhileASegmentWithALostNameOrOriginRemains(boolean isNameLost) {
        String name = isNameLost ? "lost+found/65536-0" : "unknown/1";
        if (isNameLost) {
            client.createSegment(name).join();
        } else {
            var requests = new SegmentImport(client, UUID.randomUUID());
            requests.recordOrigin(requests.begin(name, 0).join().segmentId(), "", 0)
                    .join();
        }

        runCommand(ExitCodes.CONFLICT, "segment", "erase", "--prefix=ferries/", "--yes", server);
        runCommand(0, "segment", "delete", name, server);
        runCommand(ExitCodes.CONFLICT, "segment", "erase", "ferries/1", "--dry-run", server);

        runCommand(0, "segment", "erase", "ferries/1", "--keep-unidentified", "--yes", server);
        runCommand(0, "segment", "erase", "ferries/1", name, "--yes", server);
    }

    @Test
    void erasureFailsWhileASegmentWithALostNameRemains() {
        String substituteName = "lost+found/65536-0";
        client.createSegment(substituteName).join();

        runCommand(ExitCodes.CONFLICT, "segment", "erase", "--prefix=vans/", "--yes", server);
        runCommand(0, "segment", "delete", substituteName, server);
        runCommand(ExitCodes.CONFLICT, "segment", "erase", "--prefix=vans/", "--dry-run", server);

        runCommand(0, "segment", "erase", substituteName, "--prefix=vans/", "--yes", server);
    }

    @Test
    void dryRunReportsAHold() {
        client.createSegment("cars/1").join();
        client.createSegment("cars/2").join();
        runCommand(0, "hold", "set", "dry-run", "--segment=cars/1", server);

        assertThat(runCommand(ExitCodes.CONFLICT, "segment", "delete", "--prefix=cars/", "--dry-run", server))
                .contains("cars/2")
                .doesNotContain("cars/1");
        runCommand(0, "hold", "release", "dry-run", server);
    }

    /** The container of the overlong name refuses its part of the hold. */
    @Test
    void holdThatFailedInOneContainerIsNotListedAsComplete() {
        String refusedName = "x".repeat(300);
        String[] names = IntStream.range(0, 20)
                .mapToObj(index -> "--segment=bikes/" + index)
                .toArray(String[]::new);
        String[] arguments = ObjectArrays.concat(new String[] {"hold", "set", "partial", server}, names, String.class);
        runCommand(0, arguments);
        assertThat(runCommand(0, "hold", "list", server)).doesNotContain("unfinished");

        runCommand(ExitCodes.OUTCOME_UNKNOWN, ObjectArrays.concat(arguments, "--segment=" + refusedName));

        assertThat(runCommand(ExitCodes.CONFLICT, "hold", "list", server)).contains("PARTIAL", "unfinished");
        runCommand(0, "hold", "release", "partial", server);
        runCommand(0, "hold", "list", server);
    }

    @Test
    void holdCanReachTheLimitOfRules() {
        List<SegmentSelector> selectors = IntStream.range(
                        0,
                        RuleStore.MAX_RULE_COUNT
                                - client.getRules().listDefaults().join().size())
                .mapToObj(index -> SegmentSelector.ofPrefix("limit/" + index))
                .toList();

        client.getRules().setHold("limit", selectors, "").join();

        assertThat(client.getRules().listHolds().join())
                .allMatch(hold -> hold.missingContainerIds().isEmpty());
        client.getRules().releaseHold("limit", selectors).join();
    }

    @Test
    void formatRefusesABackupRepository() {
        StoreUri root = StoreUri.parse(cluster.processes().getStoreUri());
        StoreUri repository = root.appendPrefix("backups/");
        runCommand(0, "backup", "create", "--repository=" + repository, "--store=" + root, server);

        runCommand(ExitCodes.INVALID_INPUT, "format", "--store=" + repository, "--containers=2");
    }

    @Test
    void defaultsKeepWhatIsNotGiven() {
        runCommand(0, "defaults", "set", "trucks/", "--max-age=730d", server);
        runCommand(0, "defaults", "set", "trucks/", "--delete-empty", server);
        assertThat(runCommand(0, "defaults", "set", "trucks/", "--max-size=1000", server))
                .contains("delete");
        assertThat(client.createSegment("trucks/1").join().retention())
                .isEqualTo(new RetentionPolicy(Duration.ofDays(730).toMillis(), 1000));

        assertThat(runCommand(0, "defaults", "set", "trucks/", "--keep-all", "--no-delete-empty", server))
                .contains("keep");
        assertThat(client.createSegment("trucks/2").join().retention()).isEqualTo(RetentionPolicy.KEEP_ALL);
    }
}
