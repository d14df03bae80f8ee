package io.epochstore.repair.fsck;

import com.google.common.collect.Lists;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.tools.inspect.ContainerInspector;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Verifies each pack once, for all of its live extents. */
final class PackCheck {
    /** Smaller than other pages, because one pack can hold an extent of every segment. */
    private static final int PAGE_SIZE = 16;

    private record LivePack(PackKey key, int listedCount, List<ChunkExtent> extents) {}

    private final CheckContext context;
    private final ContainerInspector inspector;

    PackCheck(CheckContext context) {
        this.context = context;
        this.inspector = context.inspector();
    }

    void verifyPacks() {
        List<PackKey> keys = inspector.runQuery(
                version -> version.metadata().scanPacks().map(PackRow::key).toList());
        for (List<PackKey> page : Lists.partition(keys, PAGE_SIZE)) {
            List<LivePack> packs = inspector.runQuery(version -> version.metadata().getPacks(page).stream()
                    .flatMap(Optional::stream)
                    .map(row -> resolveExtents(version.metadata(), row))
                    .toList());
            context.verifyAll(
                    packs,
                    this::verifyPack,
                    (version, pack) -> version.metadata().isReferenced(pack.key()));
        }
    }

    private static LivePack resolveExtents(MetadataView metadata, PackRow row) {
        Stream<ExtentRow> stored = row.storedExtents().stream()
                .flatMap(live -> metadata.findExtent(live.segmentId(), live.startOffset()).stream())
                .filter(extent -> extent.isPacked() && extent.chunk().equals(row.key()));
        // No lookup finds the inline extents of a pack that is not listed.
        Stream<ExtentRow> inline = metadata.getInlineExtents().listPacks().contains(row.key())
                ? row.inlineExtents().stream()
                : Stream.empty();
        List<ChunkExtent> extents =
                Stream.concat(stored, inline).map(ExtentRow::getLocation).toList();
        return new LivePack(row.key(), row.liveExtents().size(), extents);
    }

    private long verifyPack(LivePack pack) {
        if (pack.extents().size() != pack.listedCount()) {
            throw new CorruptObjectException(
                    pack.key(),
                    "its row lists %d live extents, but %d reference it"
                            .formatted(pack.listedCount(), pack.extents().size()));
        }
        return context.chunks()
                .verifyChunk(
                        pack.key(),
                        pack.extents(),
                        context.drawSample(pack.key(), context.options().payloadFraction()));
    }
}
