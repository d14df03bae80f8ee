package io.epochstore.core.format.layout;

import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStore;
import java.util.Optional;
import java.util.stream.Stream;

/** A paged listing as a stream. */
public final class KeyListing {
    private KeyListing() {}

    /** Returns the keys with {@code prefix}. The stream blocks for each page when it reaches that page. */
    public static Stream<String> streamKeys(ObjectStore store, String prefix) {
        return Stream.iterate(
                        Optional.of(store.list(prefix, null)),
                        Optional::isPresent,
                        page -> page.map(ListPage::nextCursor).map(cursor -> store.list(prefix, cursor)))
                .flatMap(page -> page.orElseThrow().objects().stream())
                .map(ListPage.Entry::key);
    }
}
