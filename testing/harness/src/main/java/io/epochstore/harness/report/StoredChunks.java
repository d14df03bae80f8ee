package io.epochstore.harness.report;

import io.epochstore.objectstore.ListPage;
import java.util.List;
import java.util.Map;

/**
 * The size and the assumed price of segment chunks.
 *
 * @param coldBytes the part of {@code sizeBytes} in a class that is cheaper than Standard
 * @param monthlyDollars the price of storing the chunks for a month, once Intelligent-Tiering has moved them to its last tier
 * @param putSurchargeDollars what their PUTs cost above those of Standard
 */
public record StoredChunks(long sizeBytes, long coldBytes, double monthlyDollars, double putSurchargeDollars) {
    public static final StoredChunks NONE = new StoredChunks(0, 0, 0, 0);

    private record Prices(double perGbMonth, double perThousandObjectMonths, double perThousandPuts) {}

    private static final Prices STANDARD = new Prices(0.023, 0, 0.005);
    private static final Map<String, Prices> COLD_PRICES = Map.of(
            "STANDARD_IA", new Prices(0.0125, 0, 0.01),
            "INTELLIGENT_TIERING", new Prices(0.004, 0.0025, 0.005),
            "GLACIER_IR", new Prices(0.004, 0, 0.02));

    /** Prices {@code chunks} by the storage classes that the store has listed. */
    public static StoredChunks priceChunks(List<ListPage.Entry> chunks) {
        return chunks.stream().map(StoredChunks::priceChunk).reduce(NONE, StoredChunks::add);
    }

    StoredChunks add(StoredChunks other) {
        return new StoredChunks(
                sizeBytes + other.sizeBytes,
                coldBytes + other.coldBytes,
                monthlyDollars + other.monthlyDollars,
                putSurchargeDollars + other.putSurchargeDollars);
    }

    private static StoredChunks priceChunk(ListPage.Entry chunk) {
        Prices prices = COLD_PRICES.getOrDefault(chunk.storageClass(), STANDARD);
        return new StoredChunks(
                chunk.sizeBytes(),
                COLD_PRICES.containsKey(chunk.storageClass()) ? chunk.sizeBytes() : 0,
                prices.perGbMonth * (double) chunk.sizeBytes() / 1e9 + prices.perThousandObjectMonths / 1e3,
                (prices.perThousandPuts - STANDARD.perThousandPuts) / 1e3);
    }
}
