package io.epochstore.backup;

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
import org.jspecify.annotations.Nullable;

/** The keys of {@code delegate} below {@code name}, as a bucket of their own. Its URI is its name. */
record PrefixedBucket(ObjectStore delegate, String name) implements ObjectStore {
    @Override
    public CreateResult create(String key, ByteBuf content) {
        return delegate.create(addPrefix(key), content);
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        return delegate.read(addPrefix(key), range);
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        DeleteResult result = delegate.delete(keys.stream().map(this::addPrefix).toList());
        return new DeleteResult(
                result.deletedKeys().stream().map(this::removePrefix).toList(),
                result.failures().stream()
                        .map(failure -> new DeleteResult.Failure(
                                removePrefix(failure.key()), failure.kind(), failure.message()))
                        .toList());
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        ListPage page = delegate.list(addPrefix(prefix), cursor);
        return new ListPage(
                page.objects().stream()
                        .map(entry -> new ListPage.Entry(removePrefix(entry.key()), entry.sizeBytes()))
                        .toList(),
                page.nextCursor());
    }

    @Override
    public OptionalLong estimateTimeMillis() {
        return delegate.estimateTimeMillis();
    }

    @Override
    public String getName() {
        return name;
    }

    private String addPrefix(String key) {
        return name + "/" + key;
    }

    private String removePrefix(String key) {
        return key.substring(name.length() + 1);
    }
}
