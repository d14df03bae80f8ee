package io.epochstore.core.write.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.AttributeTables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AttributeCacheTest {
    private static final int ITEM_COUNT = 200_000;

    /** With a scan of all rows for each deletion, or of all deletions for each condition, this takes 4 x 10^10 steps. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void deletionsAndConditionsVisitOnlyTheirOwnKeys() {
        var cache = new AttributeCache(ITEM_COUNT, /* hashSeed= */ 1);
        for (long index = 0; index < ITEM_COUNT; index++) {
            var attribute = new Attribute(
                    new AttributeKey(0, 4 * index), AttributeValue.ofLongs(index), Attribute.NEVER_EXPIRES);
            cache.applyOperation(new LogOperation.PutAttribute(1, attribute), /* commandSerial= */ 1);
        }

        for (long index = 0; index < ITEM_COUNT; index++) {
            var range = new AttributeRange(0, 4 * index + index % 2, 4 * index + 2);
            cache.applyOperation(new LogOperation.DeleteAttributes(1, range), /* commandSerial= */ 2);
        }

        for (long index = 0; index < ITEM_COUNT; index++) {
            cache.pinAttribute(1, new AttributeKey(0, 4 * index + 2), /* commandSerial= */ 3);
            int row = cache.findOrInsertRow(new AttributeTables.Key(1, new AttributeKey(0, 4 * index)));
            assertThat(cache.exists(row)).isEqualTo(index % 2 == 1);
        }
        assertThat(cache.hasUnloaded()).isFalse();
    }
}
