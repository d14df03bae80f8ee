package io.epochstore.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.backup.repository.SourceRecords.Source;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.PinnedVersion;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.simulator.Simulation;
import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The bodies and keys that {@code docs/formats/backup.md} specifies. */
class RepositoryFormatTest {
    private static final int CONTAINER_ID = 7;

    @Test
    void catalogHasItsGoldenBytes() {
        var backup = new Backup(2, 5, 4, 16, 17, List.of(3), 18, 19, 1);
        var catalog = new Catalog(9, List.of(backup), List.of(), List.of(1, 8), 2);

        verifyBody(
                catalog,
                catalog::writeTo,
                reader -> Catalog.readFrom(reader, 9),
                "01 18 02 05 04 0000000000000010 0000000000000011 0103 12 13 01" + "00" + "02 01 08" + "01 01 02");
    }

    @Test
    void manifestHasItsGoldenBytes() {
        var table =
                new TableChunkDescriptor(new TableKey(CONTAINER_ID, 3, 4), 1, 100, 20, new byte[] {1}, new byte[] {10});
        var manifest = new Manifest(
                CONTAINER_ID,
                2,
                1,
                new PinnedVersion(3, 9, List.of(table)),
                List.of(new PackKey(CONTAINER_ID, 3, 6)),
                List.of());

        verifyBody(
                manifest,
                manifest::writeTo,
                reader -> Manifest.readFrom(reader, CONTAINER_ID),
                "02 01 03 09 01 060304 01 64 14 0101 010a 01 050306");
        Manifest repaired = manifest.withKeys(List.of(), manifest.damagedKeys());
        verifyBody(
                repaired,
                repaired::writeTo,
                reader -> Manifest.readFrom(reader, CONTAINER_ID),
                "02 01 03 09 01 060304 01 64 14 0101 010a 00 01 04 01 050306");
    }

    @Test
    void objectsHaveTheirGoldenKeys() {
        new Simulation(0).run(environment -> {
            var bucket = new InMemoryObjectStore(() -> 0);
            Repository repository = Repository.openOrCreate(
                    bucket, new ClusterRecord(new UUID(1, 2), 8, List.of("bucket")), environment, () -> {});
            var _ = repository.updateCatalog(catalog -> Optional.of(catalog.addAttempt()));
            repository.createManifest(1, new Manifest(CONTAINER_ID, 2, 1, new PinnedVersion(3, 9, List.of())));
            repository.openChunks(2).create("c7/E3/pack/O6", Unpooled.wrappedBuffer(new byte[1]));
            repository.openDamagedChunks(2).create("c7/E3/pack/O7.b4", Unpooled.wrappedBuffer(new byte[1]));

            assertThat(bucket.getObjects().keySet())
                    .containsExactly(
                            "catalog-copy/V1",
                            "catalog/V1",
                            "chunks/G2/b0/c7/E3/pack/O6",
                            "chunks/G2/damaged/b4/c7/E3/pack/O7.b4",
                            "manifests/A1/c7",
                            "repository",
                            "repository-copy");
        });
    }

    /** Format 10 has added this record, and format 11 the tag of a candidate. */
    @Test
    void sourceRecordHasItsGoldenBytes() {
        new Simulation(0).run(environment -> {
            byte[] golden = HexFormat.of()
                    .parseHex("45505354000000370110" + "00000000000000010000000000000002" + "0a736f75726365732f5631"
                            + "0d73333a2f2f612c73333a2f2f62" + "03cad24e");
            var bucket = new InMemoryObjectStore(() -> 0);
            Repository repository = Repository.openOrCreate(
                    bucket, new ClusterRecord(new UUID(1, 2), 8, List.of("bucket")), environment, () -> {});
            SourceRecords sources = repository.getSources();
            var _ = bucket.getObjects().put("sources/V1", golden);
            assertThat(sources.listSources()).containsExactly(new Source("s3://a,s3://b", false));

            sources.confirmCandidate(sources.addCandidate("s3://c"));

            String clusterId = "00000000000000010000000000000002";
            assertThat(HexFormat.of().formatHex(bucket.getObjects().get("sources/V2")))
                    .isEqualTo("45505354000000320110" + clusterId + "0a736f75726365732f5632" + "0673333a2f2f630100"
                            + "af7ee683");
            assertThat(HexFormat.of().formatHex(bucket.getObjects().get("sources/V3")))
                    .isEqualTo("45505354000000300110" + clusterId + "0a736f75726365732f5633" + "0673333a2f2f63"
                            + "27bd8bdf");
        });
    }

    @Test
    void sourceIsSupersededOnlyByThePublicationOfTheLastCandidate() {
        new Simulation(0).run(environment -> {
            SourceRecords sources = Repository.openOrCreate(
                            new InMemoryObjectStore(() -> 0),
                            new ClusterRecord(new UUID(1, 2), 8, List.of("bucket")),
                            environment,
                            () -> {})
                    .getSources();
            sources.confirmCandidate(sources.addCandidate("a"));
            int failedTakeover = sources.addCandidate("b");
            assertThat(sources.listSources()).containsExactly(new Source("a", false), new Source("b", true));

            int restored = sources.addCandidate("c");
            sources.confirmCandidate(failedTakeover);
            assertThat(sources.listSources()).extracting(Source::uris).containsExactly("a", "b", "c");

            sources.confirmCandidate(restored);
            assertThat(sources.listSources()).containsExactly(new Source("c", false));
        });
    }

    private static <T> void verifyBody(
            T expected, Consumer<BinaryWriter> write, Function<BinaryReader, T> read, String goldenHex) {
        byte[] golden = HexFormat.of().parseHex(goldenHex.replace(" ", ""));
        var writer = new BinaryWriter();
        write.accept(writer);
        assertThat(writer.toByteArray()).inHexadecimal().isEqualTo(golden);
        assertThat(read.apply(new BinaryReader("golden", golden))).isEqualTo(expected);
    }
}
