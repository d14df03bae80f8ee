package io.epochstore.cli.store;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.cli.config.StoreOption;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.core.format.layout.BucketRecords;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClockRecords;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.EnsembleRecords;
import io.epochstore.core.format.layout.GenerationRecords;
import io.epochstore.core.format.layout.HistoryRecords;
import io.epochstore.core.format.layout.ImportRecords;
import io.epochstore.core.format.layout.OwnerRecords;
import io.epochstore.core.format.layout.RetentionPauseRecords;
import io.epochstore.core.tools.inspect.ObjectDecoder;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code epochstore inspect}. */
@Command(
        name = "inspect",
        description = "Decode one stored object and verify its checksums. Needs no node and writes nothing.")
public final class InspectCommand implements Runnable {
    @Parameters(paramLabel = "KEY", description = "The key without the store's prefix, such as c7/E3/log/O12.")
    private String keyText;

    @Mixin
    private StoreOption store;

    @Mixin
    private ResultPrinter printer;

    @Override
    public void run() {
        try (ClusterStore source = ClusterStore.open(store, "inspect")) {
            switch (keyText) {
                case ClusterRecord.KEY -> printContent(source.cluster());
                case ClusterRecord.INTENT_KEY ->
                    printContent(source.readIntent().orElseThrow(this::createNotFoundError));
                case String key
                when key.startsWith(RetentionPauseRecords.KEY_PREFIX) ->
                    printContent(new RetentionPauseRecords(
                                    source.objects(), source.cluster().clusterId())
                            .readRecord(key)
                            .orElseThrow(this::createNotFoundError));
                case String key
                when key.startsWith(ClockRecords.KEY_PREFIX) ->
                    printContent(
                            new ClockRecords(source.objects(), source.cluster().clusterId())
                                    .readRecord(key)
                                    .orElseThrow(this::createNotFoundError));
                case String key
                when key.startsWith(OwnerRecords.KEY_PREFIX) ->
                    printContent(new OwnerRecords(
                                    source.stores().getRetryingBuckets().getFirst(),
                                    source.cluster().clusterId())
                            .readRecord(key)
                            .orElseThrow(this::createNotFoundError));
                case String key
                when key.startsWith(GenerationRecords.KEY_PREFIX) ->
                    printContent(GenerationRecords.readRecord(
                                    source.stores().getRetryingBuckets().getFirst(),
                                    source.cluster().clusterId(),
                                    key)
                            .orElseThrow(this::createNotFoundError));
                case String key
                when key.startsWith(EnsembleRecords.KEY_PREFIX) ->
                    printContent(new EnsembleRecords(
                                    source.objects(), source.cluster().clusterId())
                            .readRecord(key)
                            .orElseThrow(this::createNotFoundError));
                case String key
                when key.startsWith(HistoryRecords.KEY_PREFIX) ->
                    printContent(HistoryRecords.readRecord(
                                    source.objects(), source.cluster().clusterId(), key)
                            .orElseThrow(this::createNotFoundError));
                case String key
                when key.startsWith(ImportRecords.KEY_PREFIX) ->
                    printContent(
                            new ImportRecords(source.objects(), source.cluster().clusterId())
                                    .readRecord(key)
                                    .orElseThrow(this::createNotFoundError));
                case String key
                when BucketRecords.isRecordKey(key) ->
                    printContent(new BucketRecords(source.objects(), source.cluster())
                            .readRecordAtKey(key)
                            .orElseThrow(this::createNotFoundError));
                default ->
                    inspectChunk(new ObjectDecoder(
                            source.objects(),
                            source.cluster(),
                            source.environment().scheduler()));
            }
        }
    }

    /** Prints the metadata first, because it shows which ranges a damaged payload affects. */
    private void inspectChunk(ObjectDecoder decoder) {
        ChunkKey key = ChunkKey.parse(keyText)
                .orElseThrow(() -> new IllegalArgumentException(
                        "'%s' is not a key such as c7/E3/log/O12; omit the bucket and the store's prefix"
                                .formatted(keyText)));
        printContent(decoder.decodeMetadata(key).orElseThrow(this::createNotFoundError));
        decoder.verifyPayload(key);
    }

    private CommandFailedException createNotFoundError() {
        return new CommandFailedException(ExitCodes.NOT_FOUND, "object " + keyText + " does not exist");
    }

    private void printContent(Record content) {
        Map<String, @Nullable Object> fields = toFieldMap(content);
        var options = new DumperOptions();
        options.setDefaultFlowStyle(DumperOptions.FlowStyle.BLOCK);
        options.setDereferenceAliases(true);
        printer.printResult(
                fields, printer.isJson() ? "" : new Yaml(options).dump(fields).stripTrailing());
    }

    /** Returns the type of {@code content}, which distinguishes operations and edits, and then its components. */
    private static Map<String, @Nullable Object> toFieldMap(Record content) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("type", content.getClass().getSimpleName());
        for (RecordComponent component : content.getClass().getRecordComponents()) {
            try {
                Object value = component.getAccessor().invoke(content);
                fields.put(component.getName(), value == null ? null : toPlainValue(value));
            } catch (ReflectiveOperationException exception) {
                throw new IllegalStateException("cannot read record component " + component, exception);
            }
        }
        return fields;
    }

    private static Object toPlainValue(Object value) {
        return switch (value) {
            case ChunkKey key -> key.format();
            case Record nested -> toFieldMap(nested);
            case Collection<?> elements ->
                elements.stream().map(InspectCommand::toPlainValue).toList();
            case ImmutableLongArray numbers -> numbers.asList();
            case byte[] bytes -> HexFormat.of().formatHex(bytes);
            case Number _, Boolean _ -> value;
            default -> value.toString();
        };
    }
}
