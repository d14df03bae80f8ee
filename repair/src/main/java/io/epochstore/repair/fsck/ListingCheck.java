package io.epochstore.repair.fsck;

import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.GarbageRow;
import io.epochstore.core.maintenance.audit.KeyClassifier;
import io.epochstore.core.maintenance.audit.KeyStatus;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.objectstore.ListPage;
import io.epochstore.repair.fsck.FsckCheckpoint.Position;
import io.epochstore.repair.fsck.FsckCheckpoint.Total;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Finds leaked and unknown objects, and marks on chunks that are still referenced.
 *
 * <p>A listed key is leaked only if a version recovered after the listing neither needs nor marks it, and the key still
 * exists after that. Without the last step, a chunk collected during the check would be reported.
 */
final class ListingCheck {
    /** Each batch of suspects costs one recovery and one scan of the garbage table. */
    private static final int MAX_UNCONFIRMED_PAGES = 50;

    private final CheckContext context;
    private final ContainerInspector inspector;
    private final ContainerStore store;
    private final List<String> suspects = new ArrayList<>();
    private int unconfirmedPageCount;

    ListingCheck(CheckContext context) {
        this.context = context;
        this.inspector = context.inspector();
        this.store = inspector.getStore();
    }

    void verifyMarks() {
        List<GarbageRange> ranges = inspector.getVersion().journal().garbage();
        ranges.forEach(range -> countMarks(range.count(), range.sizeBytes()));
        ranges.stream()
                .flatMap(GarbageRange::streamKeys)
                .gather(Gatherers.windowFixed(CheckContext.PAGE_SIZE))
                .forEach(this::verifyUnreferenced);
        forEachGarbagePage(rows -> {
            countMarks(
                    rows.size(), rows.stream().mapToLong(GarbageRow::sizeBytes).sum());
            verifyUnreferenced(rows.stream().map(GarbageRow::key).toList());
        });
    }

    void findLeaks(Position start) {
        long firstEpoch = context.options().firstEpoch();
        long lastEpoch = firstEpoch == Format.FIRST_EPOCH
                ? firstEpoch
                : inspector.getVersion().journal().epoch();
        if (firstEpoch < lastEpoch && !Format.isSameHistory(firstEpoch, lastEpoch)) {
            firstEpoch = context.findFirstEpochOfHistory();
        }
        for (long epoch = Math.max(firstEpoch, start.epoch()); epoch <= lastEpoch; epoch++) {
            checkPrefix(
                    formatPrefix(context.options(), store.containerId(), epoch),
                    epoch,
                    epoch == start.epoch() ? start.listCursor() : null);
        }
        confirmSuspects();
    }

    /** A check of all epochs is a single listing, which also finds the keys outside every epoch. */
    static String formatPrefix(FsckOptions options, int containerId, long epoch) {
        return options.firstEpoch() == Format.FIRST_EPOCH
                ? ChunkKey.formatContainerPrefix(containerId)
                : ChunkKey.formatEpochPrefix(containerId, epoch);
    }

    private void verifyUnreferenced(List<ChunkKey> markedKeys) {
        classifyKeys(markedKeys, KeyClassifier::classifyIgnoringMarks).forEach((key, status) -> {
            if (status == KeyStatus.LIVE || status == KeyStatus.PERMANENT) {
                context.findings()
                        .addProblem(
                                Problem.Type.CORRUPT,
                                key.format(),
                                "it is marked for deletion, but its status is " + status);
            }
        });
    }

    private void checkPrefix(String prefix, long epoch, @Nullable String firstCursor) {
        CompletableFuture<ListPage> nextPage = startListing(prefix, firstCursor);
        while (nextPage != null) {
            ListPage page = context.environment().scheduler().await(nextPage);
            String cursor = page.nextCursor();
            nextPage = cursor == null ? null : startListing(prefix, cursor);
            checkPage(page);
            if (suspects.isEmpty() || ++unconfirmedPageCount == MAX_UNCONFIRMED_PAGES) {
                confirmSuspects();
                unconfirmedPageCount = 0;
                context.findings().saveCheckpoint(Position.atPage(cursor == null ? epoch + 1 : epoch, cursor));
            }
        }
    }

    private CompletableFuture<ListPage> startListing(String prefix, @Nullable String cursor) {
        return context.environment()
                .scheduler()
                .fork("fsck-list", () -> store.objects().list(prefix, cursor));
    }

    private void checkPage(ListPage page) {
        page.objects().forEach(this::countObject);
        classifyKeys(page.objects().stream().map(ListPage.Entry::key).toList()).forEach((key, status) -> {
            if (status == KeyStatus.UNKNOWN) {
                context.findings().addProblem(Problem.Type.UNKNOWN, key, "the key is not in the layout");
            } else if (isUnaccounted(status)) {
                suspects.add(key);
            }
        });
    }

    private void confirmSuspects() {
        if (suspects.isEmpty()) {
            return;
        }
        inspector.refreshVersion();
        Map<String, KeyStatus> unaccounted = classifyKeys(suspects);
        suspects.clear();
        unaccounted.values().removeIf(status -> !isUnaccounted(status));
        forEachGarbagePage(
                rows -> rows.forEach(row -> unaccounted.remove(row.key().format())));
        List<String> keys = List.copyOf(unaccounted.keySet());
        List<Boolean> present = context.mapInParallel(keys, store.objects()::exists);
        for (int index = 0; index < keys.size(); index++) {
            if (present.get(index)) {
                context.findings()
                        .addProblem(Problem.Type.LEAKED, keys.get(index), "it is not referenced, intended or marked");
            }
        }
    }

    private static boolean isUnaccounted(KeyStatus status) {
        return status == KeyStatus.UNREFERENCED || status == KeyStatus.NEWER_EPOCH;
    }

    private Map<String, KeyStatus> classifyKeys(List<String> keys) {
        return classifyKeys(keys, KeyClassifier::classifyKey);
    }

    private <K> Map<K, KeyStatus> classifyKeys(List<K> keys, BiFunction<KeyClassifier, K, KeyStatus> classify) {
        return inspector.runQuery(version -> {
            var classifier = new KeyClassifier(
                    store,
                    version.journal(),
                    version.metadata(),
                    context.environment().scheduler());
            Map<K, KeyStatus> statuses = new LinkedHashMap<>();
            context.mapInParallel(keys, key -> Map.entry(key, classify.apply(classifier, key)))
                    .forEach(entry -> statuses.put(entry.getKey(), entry.getValue()));
            return statuses;
        });
    }

    private void forEachGarbagePage(Consumer<List<GarbageRow>> action) {
        List<GarbageRow> rows = readGarbagePage(0);
        action.accept(rows);
        while (rows.size() == CheckContext.PAGE_SIZE) {
            rows = readGarbagePage(rows.getLast().sequence() + 1);
            action.accept(rows);
        }
    }

    private List<GarbageRow> readGarbagePage(long firstSequence) {
        return inspector.runQuery(version -> version.metadata()
                .scanGarbage(firstSequence)
                .limit(CheckContext.PAGE_SIZE)
                .toList());
    }

    private void countMarks(long count, long sizeBytes) {
        context.findings().addToTotal(Total.MARKED_OBJECTS, count);
        context.findings().addToTotal(Total.MARKED_BYTES, sizeBytes);
    }

    private void countObject(ListPage.Entry entry) {
        context.findings().addToTotal(Total.STORED_OBJECTS, 1);
        context.findings().addToTotal(Total.STORED_BYTES, entry.sizeBytes());
        switch (ChunkKey.parse(entry.key()).orElse(null)) {
            case SegmentChunkKey _ -> context.findings().addToTotal(Total.SEGMENT_CHUNK_BYTES, entry.sizeBytes());
            case PackKey _ -> context.findings().addToTotal(Total.PACK_BYTES, entry.sizeBytes());
            case LogKey _ -> context.findings().addToTotal(Total.LOG_BYTES, entry.sizeBytes());
            case null, default -> {}
        }
    }
}
