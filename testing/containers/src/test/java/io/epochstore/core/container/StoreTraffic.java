package io.epochstore.core.container;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** Counts what the nodes of a {@link TestCluster} read and write, by a part of the key such as {@code /pack/}. */
final class StoreTraffic {
    private record Transfer(String key, long sizeBytes) {}

    private final List<Transfer> reads = new ArrayList<>();
    private final List<Transfer> creates = new ArrayList<>();

    /** Observes the nodes that start later. */
    StoreTraffic(TestCluster cluster) {
        cluster.decorateBucket(bucket -> new ForwardingObjectStore(bucket) {
            @Override
            public Optional<ObjectContent> read(String key, ByteRange range) {
                Optional<ObjectContent> content = delegate.read(key, range);
                reads.add(new Transfer(
                        key, content.map(found -> found.bytes().readableBytes()).orElse(0)));
                return content;
            }

            @Override
            public CreateResult create(String key, ByteBuf content) {
                creates.add(new Transfer(key, content.readableBytes()));
                return delegate.create(key, content);
            }
        });
    }

    void resetCounts() {
        reads.clear();
        creates.clear();
    }

    long countReads(String keyPart) {
        return selectSizes(reads, keyPart).count();
    }

    long sumReadBytes(String keyPart) {
        return selectSizes(reads, keyPart).sum();
    }

    long sumCreatedBytes(String keyPart) {
        return selectSizes(creates, keyPart).sum();
    }

    private static LongStream selectSizes(List<Transfer> transfers, String keyPart) {
        return transfers.stream()
                .filter(transfer -> transfer.key.contains(keyPart))
                .mapToLong(Transfer::sizeBytes);
    }
}
