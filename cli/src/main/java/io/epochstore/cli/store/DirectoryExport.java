package io.epochstore.cli.store;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import io.epochstore.cli.output.FailureTally;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.tools.inspect.StoredContainer;
import io.epochstore.core.tools.inspect.StoredSegment;
import io.epochstore.runtime.Parallel;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Exports many segments into one directory. A container is recovered once, and its segments are copied concurrently. */
final class DirectoryExport {
    static final int MAX_CONCURRENT_SEGMENTS = 512;

    private static final int MAX_CONCURRENT_CONTAINERS = 16;
    private static final int MAX_BUFFERED_BYTES = 4 * StoredSegment.MAX_BUFFERED_BYTES;

    /** File names have at most 255 bytes, and a shortened one also needs room for an id. */
    private static final int MAX_ESCAPED_LENGTH = 230;

    private static final Escaper FILE_NAME_ESCAPER = new PercentEscaper("-_.", /* plusForSpace= */ false);

    private final ClusterStore store;
    private final Path directory;
    private final boolean dryRun;
    private final FailureTally failures;
    private final Consumer<ExportedFile> onExported;
    private final BlockCache cache = new BlockCache(ContainerInspector.BLOCK_CACHE_BYTES);
    private final Semaphore freeBytes = new Semaphore(MAX_BUFFERED_BYTES, /* fair= */ true);
    private final AtomicLong exportedCount = new AtomicLong();
    private final AtomicLong exportedBytes = new AtomicLong();

    record ExportedFile(String name, long segmentId, long offset, long exportedBytes, String file) {}

    /** {@code onExported} is called concurrently. */
    DirectoryExport(
            ClusterStore store,
            Path directory,
            boolean dryRun,
            FailureTally failures,
            Consumer<ExportedFile> onExported) {
        this.store = store;
        this.directory = directory;
        this.dryRun = dryRun;
        this.failures = failures;
        this.onExported = onExported;
    }

    void exportPrefix(String prefix) {
        exportContainers(store.selectContainers(Optional.empty()), (_, container) -> container.listNames(prefix));
    }

    void exportNames(List<String> names) {
        Map<Integer, List<String>> groups = names.stream().collect(groupingBy(store::getContainerOfName));
        exportContainers(List.copyOf(groups.keySet()), (containerId, _) -> groups.getOrDefault(containerId, List.of()));
    }

    /** Thread-safe. */
    String formatProgress() {
        return "%s %s segments with %s bytes"
                .formatted(dryRun ? "This would export" : "Exported", exportedCount, exportedBytes);
    }

    /** Returns a name that differs for each segment, and cannot leave the directory or be hidden. */
    static String formatFileName(String segmentName, long segmentId) {
        String escaped = FILE_NAME_ESCAPER.escape(segmentName).replaceFirst("^\\.", "%2E");
        return escaped.length() <= MAX_ESCAPED_LENGTH
                ? escaped
                : escaped.substring(0, MAX_ESCAPED_LENGTH) + "~" + segmentId;
    }

    private void exportContainers(
            List<Integer> containerIds, BiFunction<Integer, StoredContainer, List<String>> selectNames) {
        int taskCount = MAX_CONCURRENT_SEGMENTS / Math.clamp(containerIds.size(), 1, MAX_CONCURRENT_CONTAINERS);
        runInParallel(MAX_CONCURRENT_CONTAINERS, containerIds.stream(), containerId -> {
            var container = new StoredContainer(store.openWithLiveLog(containerId), store.environment(), cache);
            Queue<String> names = new ConcurrentLinkedQueue<>(selectNames.apply(containerId, container));
            runInParallel(
                    taskCount, Stream.generate(container::copy).limit(Math.min(taskCount, names.size())), copy -> {
                        for (String name = names.poll(); name != null; name = names.poll()) {
                            exportSegment(copy, name);
                        }
                    });
        });
    }

    private <T> void runInParallel(int taskCount, Stream<T> inputs, Consumer<T> action) {
        Parallel.forEach(store.environment().scheduler(), "export", taskCount, inputs.toList(), action);
    }

    private void exportSegment(StoredContainer container, String name) {
        try {
            StoredSegment source = container.openSegment(name);
            SegmentInfo segment = source.getSegment();
            long segmentId = source.findPublicId();
            long length = segment.length() - segment.startOffset();
            Path file = directory.resolve(formatFileName(name, segmentId));
            if (!dryRun) {
                writeFile(source, length, file, directory.resolve("." + segmentId + ".partial"));
            }
            exportedCount.incrementAndGet();
            exportedBytes.addAndGet(length);
            onExported.accept(new ExportedFile(name, segmentId, segment.startOffset(), length, file.toString()));
        } catch (ContainerException | CorruptObjectException failure) {
            failures.recordFailure(name, failure);
        } catch (FileAlreadyExistsException failure) {
            failures.recordFailure(
                    name, new IOException("file exists with other content: " + failure.getFile(), failure));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure.getMessage(), failure);
        }
    }

    /** {@code file} appears only when it is complete. If it exists, as in a repeated export, it must have the same bytes. */
    private void writeFile(StoredSegment source, long length, Path file, Path partialFile) throws IOException {
        boolean exists = Files.exists(file, LinkOption.NOFOLLOW_LINKS);
        if (exists && (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS) || Files.size(file) != length)) {
            throw new FileAlreadyExistsException(file.toString());
        }
        Files.deleteIfExists(partialFile);
        int bufferedBytes = (int) Math.min(length, StoredSegment.MAX_BUFFERED_BYTES);
        freeBytes.acquireUninterruptibly(bufferedBytes);
        try (OutputStream output = Files.newOutputStream(partialFile, StandardOpenOption.CREATE_NEW)) {
            source.exportBytes(source.getSegment().startOffset(), length, output);
        } finally {
            freeBytes.release(bufferedBytes);
        }
        if (!exists) {
            Files.move(partialFile, file);
            return;
        }
        boolean isEqual = Files.mismatch(partialFile, file) < 0;
        Files.delete(partialFile);
        if (!isEqual) {
            throw new FileAlreadyExistsException(file.toString());
        }
    }
}
