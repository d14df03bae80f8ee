package io.epochstore.objectstore;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a listing.
 *
 * @param objects may be empty even if more pages follow
 * @param nextCursor opaque, and null on the last page; the store may reject an old cursor
 */
public record ListPage(List<Entry> objects, @Nullable String nextCursor) {
    public ListPage {
        objects = List.copyOf(objects);
    }

    /**
     * One listed object.
     *
     * @param storageClass as the store names it, which need not be a {@link StorageClass}
     */
    public record Entry(String key, long sizeBytes, String storageClass) {
        public Entry(String key, long sizeBytes) {
            this(key, sizeBytes, StorageClass.STANDARD.name());
        }
    }
}
