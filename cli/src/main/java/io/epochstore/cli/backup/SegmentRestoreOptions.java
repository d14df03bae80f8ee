package io.epochstore.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.backup.SegmentRestore;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Repository;
import io.epochstore.cli.client.ConnectionOptions;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.cli.recovery.KafkaTopicRecovery;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.metadata.ImportState;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.Suspension;
import io.epochstore.kafka.topic.OutdatedCatalog;
import io.epochstore.protocol.Routing;
import io.epochstore.runtime.Clock;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The segments that {@code restore} copies into a running cluster. */
final class SegmentRestoreOptions {
    @Option(
            names = "--segment",
            required = true,
            paramLabel = "NAME",
            description = "A segment of the backup. Repeatable.")
    private List<String> names;

    @Option(
            names = "--as",
            paramLabel = "NAME",
            description = "The name of the one restored segment; by default, its own. It must not exist.")
    private @Nullable String newName;

    @Option(
            names = "--keep-all",
            description =
                    "Omit the retention policy. By default, it is omitted only if it would at once remove restored bytes.")
    private boolean keepAll;

    @Option(
            names = "--reopen",
            description =
                    "Accept a segment that a repair had suspended, or an unfinished copy, although it may lack appends. Its retention policy is omitted.")
    private boolean reopen;

    @Option(
            names = "--recoverable",
            paramLabel = "ID",
            description =
                    "Restore the deleted or truncated segment with this id from 'backup list --segments --recoverable', with the bytes that were in their grace period.")
    private @Nullable Long recoverableId;

    private record Source(StoredVersion version, SegmentRow segment) {}

    void restoreSegments(
            Repository repository,
            Backup backup,
            ConnectionOptions connection,
            CopyOptions copy,
            ResultPrinter printer) {
        checkArgument(
                newName == null || names.size() == 1,
                "--as requires exactly one --segment, but there are %s",
                names.size());
        checkArgument(
                recoverableId == null || names.size() == 1,
                "--recoverable requires exactly one --segment, but there are %s",
                names.size());
        checkArgument(copy.toSettings().maxBytesPerSecond() == 0, "--max-rate does not apply to --segment");
        List<Source> sources = names.stream()
                .distinct()
                .map(name -> requireSegment(repository, backup, name))
                .toList();
        try (EpochstoreClient client = connection.connectClient();
                var _ = copy.startReporter()) {
            SequencedMap<String, SegmentRestore> restores = new LinkedHashMap<>();
            for (Source source : sources) {
                SegmentRow segment = applyOptions(source.segment());
                restores.put(
                        Objects.requireNonNullElse(newName, segment.name()),
                        new SegmentRestore(
                                backup,
                                source.version(),
                                segment,
                                new ConnectedSegmentTarget(client, segment.name()),
                                repository.getEnvironment(),
                                copy.getProgress()));
            }
            restores.forEach((name, restore) -> restore.verifyName(name));
            // The list of topics is compared with their partitions, so it follows those.
            Optional.ofNullable(restores.get(KafkaSegments.CATALOG_NAME))
                    .ifPresent(catalog -> restores.putLast(KafkaSegments.CATALOG_NAME, catalog));
            restores.forEach((name, restore) -> {
                SegmentRestore.Result result = name.equals(KafkaSegments.CATALOG_NAME)
                        ? restoreCatalog(
                                restore, client, repository.getEnvironment().clock(), printer)
                        : restore.restoreSegment(name);
                printer.printResult(
                        result,
                        "%s segment %s from backup %s, with id %s and the offsets %s to %s%s"
                                .formatted(
                                        result.alreadyRestored() ? "An earlier run has restored" : "Restored",
                                        name,
                                        backup.backupId(),
                                        result.segmentId(),
                                        result.startOffset(),
                                        result.length(),
                                        result.retentionOmitted()
                                                ? ". It has no retention limits, since those of the backup would remove restored bytes; set them with 'segment retention'"
                                                : ""));
            });
            KafkaTopicRecovery.recoverTopics(
                    client,
                    restores.keySet(),
                    keepAll,
                    (name, policy) -> Objects.requireNonNull(restores.get(name)).wouldRemoveBytes(policy),
                    createAbsenceCheck(repository, backup),
                    printer);
        }
    }

    /** Returns whether {@code backup} lacks a partition, even as a recoverable one. It scans each container at most once. */
    private static Predicate<String> createAbsenceCheck(Repository repository, Backup backup) {
        Map<Integer, Set<String>> recoverableNamesByContainerId = new HashMap<>();
        return name -> {
            StoredVersion version = readVersion(repository, backup, name);
            return findSegment(version, name).isEmpty()
                    && !recoverableNamesByContainerId
                            .computeIfAbsent(
                                    version.getManifest().containerId(),
                                    _ -> version.scanRecoverable(KafkaSegments.PARTITION_PREFIX)
                                            .map(SegmentRow::name)
                                            .collect(Collectors.toSet()))
                            .contains(name);
        };
    }

    private SegmentRestore.Result restoreCatalog(
            SegmentRestore restore, EpochstoreClient client, Clock clock, ResultPrinter printer) {
        var catalog = new OutdatedCatalog(clock, /* keepsLimits= */ false);
        if (!keepAll) {
            client.listSegments(KafkaSegments.PARTITION_PREFIX)
                    .forEach(segment -> catalog.addSegment(
                            segment.name(),
                            new RetentionPolicy(
                                    segment.retention().maxAgeMillis(),
                                    segment.retention().maxSizeBytes())));
        }
        SegmentRestore.Result result = restore.restoreSegment(KafkaSegments.CATALOG_NAME, catalog::reviseAttribute);
        catalog.describeRemovedLimits().forEach(message -> printer.printResult(Map.of("kafkaTopic", message), message));
        return result;
    }

    private SegmentRow applyOptions(SegmentRow segment) {
        SegmentRow.Builder row = segment.toBuilder();
        if (keepAll || segment.isSuspended()) {
            row.replaceRetention(RetentionPolicy.KEEP_ALL);
        }
        // A new policy would otherwise end the import.
        row.setImportState(reopen ? ImportState.NONE : segment.importState());
        if (reopen) {
            row.setSuspension(Suspension.NONE);
        }
        return row.build();
    }

    String describeTarget() {
        return names + " as " + newName;
    }

    private Source requireSegment(Repository repository, Backup backup, String name) {
        StoredVersion version = readVersion(repository, backup, name);
        Supplier<List<SegmentRow>> listRecoverable = () -> version.scanRecoverable(name)
                .filter(row -> row.name().equals(name))
                .toList();
        Optional<Source> source = recoverableId == null
                ? findSegment(version, name)
                : listRecoverable.get().stream()
                        .filter(row -> recoverableId.equals(row.segmentId()))
                        .findFirst()
                        .map(row -> new Source(version, SegmentRestore.includeRecoverableBytes(row)));
        return source.orElseThrow(() -> new CommandFailedException(
                ExitCodes.NOT_FOUND,
                "backup %s has no segment '%s'%s%s"
                        .formatted(
                                backup.backupId(),
                                name,
                                recoverableId == null ? "" : " with recoverable id " + recoverableId,
                                listRecoverable.get().stream()
                                        .map(row ->
                                                "; --recoverable %s restores a removed one with the offsets %s to %s"
                                                        .formatted(
                                                                row.segmentId(),
                                                                row.getStoredStartOffset(),
                                                                row.length()))
                                        .collect(Collectors.joining()))));
    }

    private static StoredVersion readVersion(Repository repository, Backup backup, String name) {
        return StoredVersion.read(
                repository,
                backup,
                Routing.getContainerOfName(name, repository.getIdentity().containerCount()));
    }

    private static Optional<Source> findSegment(StoredVersion version, String name) {
        MetadataView rows = version.getRows();
        return rows.getSegmentId(name).flatMap(rows::getSegment).map(row -> new Source(version, row));
    }
}
