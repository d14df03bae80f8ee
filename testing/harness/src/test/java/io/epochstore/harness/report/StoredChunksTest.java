package io.epochstore.harness.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.epochstore.objectstore.ListPage;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredChunksTest {
    @Test
    void pricesEachChunkByItsListedClass() {
        StoredChunks chunks = StoredChunks.priceChunks(List.of(
                new ListPage.Entry("standard", 1_000_000_000, "STANDARD"),
                new ListPage.Entry("glacier", 2_000_000_000, "GLACIER_IR"),
                new ListPage.Entry("tiered", 4_000_000_000L, "INTELLIGENT_TIERING")));

        assertThat(chunks.sizeBytes()).isEqualTo(7_000_000_000L);
        assertThat(chunks.coldBytes()).isEqualTo(6_000_000_000L);
        assertThat(chunks.monthlyDollars()).isCloseTo(0.023 + 0.008 + 0.016 + 0.0000025, within(1e-9));
        assertThat(chunks.putSurchargeDollars()).isCloseTo(0.000015, within(1e-9));
    }
}
