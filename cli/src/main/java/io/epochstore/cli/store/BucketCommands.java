package io.epochstore.cli.store;

import com.google.common.collect.ImmutableMap;
import io.epochstore.cli.config.BucketSafetyOption;
import io.epochstore.cli.config.StoreOption;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.cli.output.TextTable;
import io.epochstore.core.bucket.BucketEditor;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists and changes a cluster's buckets. The commands use only the store, where nodes find each change. */
@Command(name = "bucket", description = "List, add, replace and retire buckets. The cluster may be running.")
public final class BucketCommands {
    static final String CLIENT_NAME = "bucket";

    private record Row(int index, String role, String state, String uri) {}

    @Command(name = "list", description = "List the buckets, and check that each added one answers.")
    void listBuckets(@Mixin StoreOption store, @Mixin ResultPrinter printer) {
        try (ClusterStore source = ClusterStore.open(store, CLIENT_NAME)) {
            printBuckets(source.buckets().getRecord(), source.unusableBuckets(), store, printer);
        }
    }

    @Command(name = "add", description = "Add empty buckets. Nodes start to use them within a few seconds.")
    void addBuckets(
            @Mixin StoreOption store,
            @Mixin BucketSafetyOption safety,
            @Mixin ResultPrinter printer,
            @Option(
                            names = "--log",
                            description =
                                    "Use them for the log, instead of chunks. A cluster has 0, 1 or 3 log buckets.")
                    boolean log,
            @Parameters(
                            paramLabel = "URI",
                            arity = "1..*",
                            description = "s3://bucket[/prefix][?endpoint=URL&region=NAME], as every node reaches it.")
                    List<String> uris) {
        printBuckets(
                editBuckets(
                        store,
                        (editor, environment) -> changeBuckets(
                                editor,
                                environment,
                                safety,
                                log ? Role.LOG : Role.CHUNK,
                                StoreUri.parseList(String.join(",", uris)),
                                List.of())),
                List.of(),
                store,
                printer);
    }

    @Command(
            name = "replace",
            description = "Add a log bucket in place of another, which may be lost, and retire that one.")
    void replaceBucket(
            @Mixin StoreOption store,
            @Mixin BucketSafetyOption safety,
            @Mixin RetirementOptions retirement,
            @Mixin ResultPrinter printer,
            @Parameters(paramLabel = "INDEX", description = "The log bucket to retire.") int index,
            @Parameters(paramLabel = "URI", description = "An empty bucket.") String uri) {
        var _ = editBuckets(store, (editor, environment) -> {
            retirement.verifyRetirement(editor, List.of(index));
            return changeBuckets(editor, environment, safety, Role.LOG, List.of(StoreUri.parse(uri)), List.of(index));
        });
        printBuckets(retirement.completeRetirement(store, List.of(index)), List.of(), store, printer);
    }

    @Command(name = "retire", description = "Retire all log buckets or a lost bucket, or continue a retirement.")
    void retireBuckets(
            @Mixin StoreOption store,
            @Mixin RetirementOptions retirement,
            @Mixin ResultPrinter printer,
            @Parameters(paramLabel = "INDEX", arity = "1..*", split = ",", description = "The buckets.")
                    List<Integer> indexes) {
        var _ = editBuckets(store, (editor, _) -> {
            retirement.verifyRetirement(editor, indexes);
            if (retirement.isLost()) {
                editor.retireLostChunkBuckets(indexes);
            }
            return editor.changeBuckets(Role.LOG, List.of(), indexes);
        });
        printBuckets(retirement.completeRetirement(store, indexes), List.of(), store, printer);
    }

    @Command(
            name = "relocate",
            description = "Record where an added bucket is in a copy of the store, or after a change of its endpoint.")
    void relocateBucket(
            @Mixin StoreOption store,
            @Mixin BucketSafetyOption safety,
            @Mixin ResultPrinter printer,
            @Option(
                            names = "--take-over",
                            description =
                                    "Use the bucket although it may belong to another store. Stop all nodes of that store first, permanently.")
                    boolean takeOver,
            @Parameters(paramLabel = "INDEX", description = "The bucket.") int index,
            @Parameters(paramLabel = "URI", description = "Its new location.") String uri) {
        printBuckets(
                editBuckets(store, (editor, environment) -> {
                    StoreUri target = StoreUri.parse(uri);
                    return editor.relocateBucket(
                            index,
                            target.toString(),
                            takeOver,
                            () -> safety.verifyNewBuckets(editor, List.of(target), environment));
                }),
                List.of(),
                store,
                printer);
    }

    private static BucketRecord changeBuckets(
            BucketEditor editor,
            Environment environment,
            BucketSafetyOption safety,
            Role role,
            List<StoreUri> uris,
            List<Integer> retiringIndexes) {
        editor.verifyNoRecordLost();
        safety.verifyNewBuckets(editor, uris, environment);
        return editor.changeBuckets(role, uris.stream().map(StoreUri::toString).toList(), retiringIndexes);
    }

    /** Opens only the format buckets, since an added one may be down or not yet relocated. */
    private static BucketRecord editBuckets(
            StoreOption store, BiFunction<BucketEditor, Environment, BucketRecord> edit) {
        Environment environment = SystemEnvironment.create();
        try (S3Stores stores = S3Stores.open(store.parseUris(), environment, ByteBufAllocator.DEFAULT, CLIENT_NAME)) {
            List<ObjectStore> buckets = stores.getRetryingBuckets();
            ClusterRecord cluster = ClusterRecord.load(buckets, Rereader.withBackoff(environment));
            return edit.apply(new BucketEditor(cluster, buckets, stores::openBucket, environment), environment);
        }
    }

    private static void printBuckets(
            BucketRecord buckets, List<Integer> unusable, StoreOption store, ResultPrinter printer) {
        List<Row> rows = IntStream.range(0, buckets.getBucketCount())
                .mapToObj(index -> new Row(
                        index,
                        buckets.getRole(index).name().toLowerCase(Locale.ROOT),
                        buckets.getState(index).name().toLowerCase(Locale.ROOT)
                                + (unusable.contains(index) ? ",unreachable" : ""),
                        buckets.findAddedBucket(index)
                                .map(AddedBucket::uri)
                                .orElseGet(() -> store.parseUris().get(index).toString())))
                .toList();
        printer.printResult(
                ImmutableMap.of("record", buckets.number(), "buckets", rows),
                TextTable.formatTable(
                        "INDEX ROLE STATE URI",
                        rows.stream().map(row -> List.of(row.index(), row.role(), row.state(), row.uri()))));
    }
}
