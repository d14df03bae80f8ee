package io.epochstore.harness.verify;

import static io.epochstore.harness.trace.ViolationKind.LEAKED_OBJECT;
import static io.epochstore.harness.trace.ViolationKind.MISSING_OBJECT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ExtentEncoding;
import io.epochstore.core.format.chunk.PackFormat;
import io.epochstore.core.format.chunk.RawEncoding;
import io.epochstore.core.format.chunk.ZstdEncoding;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.harness.trace.TraceFixture;
import io.epochstore.harness.trace.ViolationKind;
import io.epochstore.objectstore.ListPage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The segment under test retains the offsets from 100 to 300. */
class StoreListingTest {
    private final TraceFixture fixture = new TraceFixture();
    private final Map<SegmentChunkKey, ChunkExtent> footers = new HashMap<>();
    private long serial;

    @BeforeEach
    void recordAppends() {
        for (int index = 0; index < 3; index++) {
            fixture.acknowledgeAppend(1, index + 1, index * 100L);
        }
        fixture.trace.recordTruncation(100);
    }

    @Test
    void acceptsAPartlyTruncatedChunk() {
        assertThat(checkListing(createChunk(200, 300), createChunk(0, 200))).isEmpty();
    }

    @Test
    void reportsAFullyTruncatedChunk() {
        assertThat(checkListing(createChunk(0, 100), createChunk(100, 300))).containsExactly(LEAKED_OBJECT);
    }

    @Test
    void reportsASecondCopyOfAChunk() {
        assertThat(checkListing(createChunk(100, 300), createChunk(100, 300))).containsExactly(LEAKED_OBJECT);
    }

    @Test
    void reportsAChunkBeyondTheLength() {
        assertThat(checkListing(createChunk(100, 300), createChunk(300, 400))).containsExactly(LEAKED_OBJECT);
    }

    @Test
    void reportsAChunkOfADeletedSegment() {
        fixture.trace.recordDeletionRequest();

        assertThat(checkListing(createChunk(100, 300))).containsExactly(LEAKED_OBJECT);
    }

    @Test
    void reportsARemainingPack() {
        assertThat(checkListing(createChunk(100, 300), new ListPage.Entry(new PackKey(0, 1, 0).format(), 500)))
                .containsExactly(LEAKED_OBJECT);
    }

    @Test
    void reportsAMissingFirstChunk() {
        assertThat(checkListing(createChunk(101, 300))).containsExactly(MISSING_OBJECT);
    }

    @Test
    void reportsAMissingLastChunk() {
        assertThat(checkListing(createChunk(100, 299))).containsExactly(MISSING_OBJECT);
    }

    @Test
    void acceptsACompressedChunk() {
        assertThat(checkListing(createCompressedChunk(100, 300))).isEmpty();
    }

    @Test
    void reportsACompressedChunkThatEndsEarly() {
        assertThat(checkListing(createCompressedChunk(100, 299))).containsExactly(MISSING_OBJECT);
    }

    @Test
    void reportsACompressedChunkThatOverlapsTheNext() {
        assertThat(checkListing(createCompressedChunk(100, 250), createChunk(200, 300)))
                .containsExactly(LEAKED_OBJECT);
    }

    private ListPage.Entry createChunk(int startOffset, int endOffset) {
        return createChunk(startOffset, endOffset, RawEncoding.INSTANCE);
    }

    private ListPage.Entry createCompressedChunk(int startOffset, int endOffset) {
        return createChunk(startOffset, endOffset, new ZstdEncoding(1000, 20, 0, List.of()));
    }

    private ListPage.Entry createChunk(int startOffset, int endOffset, ExtentEncoding encoding) {
        SegmentChunkKey key = new SegmentChunkKey(0, 1, fixture.segment.id(), startOffset, serial++);
        var extent = new ChunkExtent(key.segmentId(), startOffset, endOffset - startOffset, key, 0, encoding);
        footers.put(key, extent);
        return new ListPage.Entry(key.format(), PackFormat.computeObjectSize(List.of(extent)));
    }

    private Set<ViolationKind> checkListing(ListPage.Entry... entries) {
        StoreListing listing = new StoreListing(List.of(entries), key -> requireNonNull(footers.get(key)));
        listing.checkNoPacksRemain(fixture.violations);
        listing.checkSegment(fixture.trace, fixture.violations);
        return fixture.findViolations();
    }
}
