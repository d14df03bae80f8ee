package io.epochstore.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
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
    public long beginImport(String name, long startOffset, long creationToken) {
        return callOwner(
                        owner -> owner.getImports().beginImport(name, startOffset, creationToken, OptionalLong.empty()))
                .segmentId();
    }

    @Override
    public OptionalLong findLength(String name) {
        return callOwner(owner -> owner.listSegments(name, "", 1)).stream()
                .filter(info -> info.name().equals(name))
                .mapToLong(SegmentInfo::length)
                .findFirst();
    }

    @Override
    public boolean isImportOpen(long segmentId) {
        try {
            importMetadata(segmentId, SegmentImports.Metadata.NONE);
            return true;
        } catch (ContainerException refusal) {
            assertThat(refusal.getCode()).isEqualTo(ErrorCode.SEGMENT_EXISTS);
            return false;
        }
    }

    @Override
    public void importMetadata(long segmentId, SegmentImports.Metadata metadata) {
        callOwner(owner -> owner.getImports().importMetadata(segmentId, metadata));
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
    public void finishImport(long segmentId, boolean sealed, RetentionPolicy retention) {
        if (sealed) {
            callOwner(owner -> owner.sealSegment(segmentId));
        }
        callOwner(owner -> owner.setRetention(segmentId, retention));
    }

    private <T> T callOwner(Function<Container, CompletableFuture<T>> request) {
        return cluster.callOwner(scheduler, containerId, request);
    }
}
