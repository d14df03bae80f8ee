package io.epochstore.backup;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.WriterKey;
import io.epochstore.runtime.Scheduler;
import java.io.Writer;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Restores segments into one container of {@code cluster}, for a process with {@code scheduler}. */
record TestSegmentTarget(TestCluster cluster, Scheduler scheduler, int containerId) implements SegmentTarget {
    @Override
    public Copy beginImport(String name, long startOffset, UUID importId) {
        SegmentInfo segment = callOwner(owner -> owner.getImports()
                .beginImport(
                        name,
                        startOffset,
                        importId.getLeastSignificantBits(),
                        /* exclusive= */ true,
                        OptionalLong.empty()));
        return new Copy(
                segment.segmentId(),
                segment.importOpen(),
                segment.startOffset(),
                segment.length(),
                segment.sealed(),
                segment.retention());
    }

    @Override
    public OptionalLong findLength(String name) {
        return callOwner(owner -> owner.listSegments(name, "", 1)).stream()
                .filter(info -> info.name().equals(name))
                .mapToLong(SegmentInfo::length)
                .findFirst();
    }

    @Override
    public void importMetadata(long segmentId, UUID importId, SegmentImports.Metadata metadata) {
        callOwner(owner -> owner.getImports().importMetadata(segmentId, importId.getLeastSignificantBits(), metadata));
    }

    @Override
    public Writer openWriter(long segmentId, UUID writerId) {
        var key = new WriterKey(segmentId, writerId);
        long openToken = cluster.drawToken();
        OpenedWriter opened = callOwner(owner -> owner.openWriters(List.of(key), openToken))
                .getFirst()
                .getOrThrow();
        return new Writer() {
            private long lastSequence = opened.lastSequence();

            @Override
            public long getAppliedCount() {
                return opened.lastSequence();
            }

            @Override
            public void appendAt(long offset, byte[] bytes) {
                cluster.append(scheduler, containerId, key, opened.generation(), ++lastSequence, offset, bytes);
            }

            @Override
            public void flush() {}

            @Override
            public void remove() {
                callOwner(owner -> owner.removeWriter(key, opened.generation()));
            }
        };
    }

    @Override
    public void finishImport(long segmentId, UUID importId, boolean sealed, RetentionPolicy retention) {
        callOwner(owner ->
                owner.getImports().finishImport(segmentId, importId.getLeastSignificantBits(), sealed, retention));
    }

    private <T> T callOwner(Function<Container, CompletableFuture<T>> request) {
        return cluster.callOwner(scheduler, containerId, request);
    }
}
