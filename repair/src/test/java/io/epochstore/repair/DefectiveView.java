package io.epochstore.repair;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A view of the store that makes a correct repair act like a broken one. */
record DefectiveView(ObjectStore delegate, Predicate<String> isUnlisted, Predicate<String> isNeverCreated)
        implements ObjectStore {
    static ObjectStore hideListedChunks(ObjectStore delegate) {
        return new DefectiveView(delegate, key -> key.contains("/pack/") || key.contains("/segment/"), _ -> false);
    }

    static ObjectStore dropSealsAndFences(ObjectStore delegate) {
        return new DefectiveView(delegate, _ -> false, key -> key.contains("/log/") || key.contains("/fence/"));
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return isNeverCreated.test(key) && !exists(key) ? CreateResult.CREATED : delegate.create(key, content);
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        return delegate.read(key, range);
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        return delegate.delete(keys);
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        ListPage page = delegate.list(prefix, cursor);
        return new ListPage(
                page.objects().stream()
                        .filter(entry -> !isUnlisted.test(entry.key()))
                        .toList(),
                page.nextCursor());
    }

    @Override
    public OptionalLong estimateTimeMillis() {
        return delegate.estimateTimeMillis();
    }
}
