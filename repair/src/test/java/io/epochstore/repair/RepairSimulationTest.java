package io.epochstore.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.table.MergePlan;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.repair.fsck.Problem;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Damages each object of a seeded history in turn, repairs the container and compares it with the model.
 *
 * <p>{@code -Depochstore.repair.seeds=N} runs N histories, from {@code -Depochstore.repair.firstSeed}.
 * {@code -Depochstore.repair.buckets} and {@code -Depochstore.repair.logBuckets} give them several buckets.
 */
class RepairSimulationTest {
    private static final int SAMPLES_OF_SEVERAL_OBJECTS = 20;
    private static final int MAX_SEEDS_TO_FIND_A_DEFECT = 10;
    private static final int SEEDS_TO_FIND_A_MERGE = 120;
    private static final int MIN_STEPS = 30;
    private static final int MAX_STEPS = 200;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("epochstore.repair.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("epochstore.repair.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void losesOnlyWhatTheDamagedObjectHeld(long seed) {
        damageEachObject(seed, RepairCluster.Layout.DEFAULT, "/", UnaryOperator.identity(), UnaryOperator.identity());
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 3, 8700})
    void losesOnlyWhatTheDamagedObjectHeldWithAReplicatedLog(long seed) {
        damageEachObject(
                seed, RepairCluster.Layout.REPLICATED_LOG, "/", UnaryOperator.identity(), UnaryOperator.identity());
    }

    /** In these histories, a pack has bytes of a deleted segment that no row mentions any more. */
    @ParameterizedTest
    @CsvSource({"3016, DELETE", "3016, FLIP_RANDOM_BYTE", "3059, DELETE", "3059, FLIP_RANDOM_BYTE"})
    void lostTableChunkHidesOnlyTheDeletionsWithinItsBounds(long seed, InjectedDamage.Kind kind) {
        List<String> keys = new ArrayList<>();
        RepairCluster.runScenario(seed, cluster -> {
            runHistory(cluster, seed);
            cluster.recoverVersion()
                    .journal()
                    .tables()
                    .forEach(table -> keys.add(table.key().format()));
        });
        assertThat(keys).isNotEmpty();
        keys.parallelStream()
                .forEach(key -> RepairCluster.runScenario(seed, cluster -> {
                    RandomHistory history = runHistory(cluster, seed);
                    checkRepair(cluster, history, InjectedDamage.inject(cluster, key, kind), UnaryOperator.identity());
                }));
    }

    /** Half of the samples lose the last record, and half a table chunk too. The operator reports the records. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void losesNoByteWithConsecutiveJournalRecords(long seed) {
        for (int sample = 0; sample < SAMPLES_OF_SEVERAL_OBJECTS; sample++) {
            var random = new SplittableRandom(sample);
            assertThatCode(() -> RepairCluster.runScenario(seed, cluster -> {
                        RandomHistory history = runHistory(cluster, seed);
                        JournalState journal = cluster.recoverVersion().journal();
                        long lastOffset = journal.offset() - (random.nextBoolean() ? 0 : random.nextInt(8));
                        List<ChunkKey> recordKeys = LongStream.rangeClosed(
                                        Math.max(JournalState.FIRST_SLOT, lastOffset - random.nextInt(1, 12)),
                                        lastOffset)
                                .<ChunkKey>mapToObj(journal::getJournalKey)
                                .filter(key -> cluster.getObjects().containsKey(key.format()))
                                .toList();
                        List<InjectedDamage> damage = Stream.concat(
                                        journal.tables().stream()
                                                .skip(random.nextInt(
                                                        2 * journal.tables().size() + 1))
                                                .limit(1)
                                                .map(TableChunkDescriptor::key),
                                        recordKeys.stream())
                                .map(key -> InjectedDamage.inject(cluster, key.format(), InjectedDamage.Kind.DELETE))
                                .toList();
                        checkRepairOfSeveralObjects(cluster, history, damage, recordKeys);
                    }))
                    .as("seed %s, sample %s", seed, sample)
                    .doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void losesOnlyWhatSeveralCorruptObjectsHeld(long seed) {
        for (int sample = 0; sample < SAMPLES_OF_SEVERAL_OBJECTS; sample++) {
            var random = new SplittableRandom(sample);
            assertThatCode(() -> RepairCluster.runScenario(seed, cluster -> {
                        RandomHistory history = runHistory(cluster, seed);
                        List<String> keys = new ArrayList<>(cluster.getObjects().keySet());
                        Collections.shuffle(keys, random);
                        // Tables come first, because their description reads other objects.
                        List<InjectedDamage> damage = keys.stream()
                                .limit(keys.size() / 8)
                                .sorted(Comparator.comparing(key -> !key.contains("/table/")))
                                .map(key -> InjectedDamage.inject(cluster, key, InjectedDamage.Kind.FLIP_RANDOM_BYTE))
                                .toList();
                        checkRepairOfSeveralObjects(cluster, history, damage);
                    }))
                    .as("seed %s, sample %s", seed, sample)
                    .doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void reportsTheRowsOfATableChunkThatIsLostWithARecord(long seed) {
        IntStream.range(0, SAMPLES_OF_SEVERAL_OBJECTS)
                .parallel()
                .forEach(sample -> assertThatCode(() -> RepairCluster.runScenario(seed, cluster -> {
                            RandomHistory history = runHistory(cluster, seed);
                            JournalState journal = cluster.recoverVersion().journal();
                            var random = new SplittableRandom(sample);
                            long offset = random.nextLong(
                                    journal.offset() - journal.offset() % Format.SNAPSHOT_INTERVAL,
                                    journal.offset() + 1);
                            ChunkKey recordKey = offset == 0
                                    ? new EpochKey(journal.containerId(), journal.epoch())
                                    : journal.getJournalKey(offset);
                            List<InjectedDamage> damage = Stream.concat(
                                            journal.tables().stream()
                                                    .skip(random.nextInt(Math.max(
                                                            1, journal.tables().size())))
                                                    .limit(1)
                                                    .map(TableChunkDescriptor::key),
                                            Stream.of(recordKey))
                                    .map(key ->
                                            InjectedDamage.inject(cluster, key.format(), InjectedDamage.Kind.DELETE))
                                    .toList();
                            checkRepairOfSeveralObjects(cluster, history, damage);
                        }))
                        .as("seed %s, sample %s", seed, sample)
                        .doesNotThrowAnyException());
    }

    /** The stored output of an unpublished merge must not account for the absence of a chunk that is not its input. */
    @Test
    void reportsATableChunkThatIsLostWithTheLastRecordDuringAMerge() {
        var caseCount = new AtomicInteger();
        LongStream.range(0, SEEDS_TO_FIND_A_MERGE).parallel().forEach(seed -> {
            List<ChunkKey> tableKeys = new ArrayList<>();
            RepairCluster.runScenario(seed, cluster -> {
                runHistory(cluster, seed);
                JournalState journal = cluster.recoverVersion().journal();
                if (journal.intents().stream()
                        .anyMatch(key ->
                                key instanceof TableKey && cluster.getObjects().containsKey(key.format()))) {
                    MergePlan.streamCandidates(RepairCluster.SMALL_TABLES, journal.tables())
                            .map(MergePlan::getInputKeys)
                            .filter(keys -> keys.size() == 1)
                            .forEach(tableKeys::addAll);
                }
            });
            caseCount.addAndGet(tableKeys.size());
            tableKeys.forEach(tableKey -> RepairCluster.runScenario(seed, cluster -> {
                RandomHistory history = runHistory(cluster, seed);
                JournalState journal = cluster.recoverVersion().journal();
                checkRepairOfSeveralObjects(
                        cluster,
                        history,
                        List.of(
                                InjectedDamage.inject(cluster, tableKey.format(), InjectedDamage.Kind.DELETE),
                                InjectedDamage.inject(
                                        cluster,
                                        journal.getJournalKey(journal.offset()).format(),
                                        InjectedDamage.Kind.FLIP_LAST_BYTE)));
            }));
        });
        assertThat(caseCount).hasPositiveValue();
    }

    /** A repair leaves each row in exactly one chunk, so that no older or newer version can replace a lost one. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void losesOnlyWhatARebuiltTableChunkHeld(long seed) {
        deleteEachRebuiltTableChunk(seed, RepairCluster.Layout.DEFAULT);
    }

    /** Lost+found has log chunks, of which the second repair may read other copies. */
    @ParameterizedTest
    @ValueSource(longs = {105, 111, 115})
    void losesOnlyWhatARebuiltTableChunkHeldWithAReplicatedLog(long seed) {
        deleteEachRebuiltTableChunk(seed, RepairCluster.Layout.REPLICATED_LOG);
    }

    private static void deleteEachRebuiltTableChunk(long seed, RepairCluster.Layout layout) {
        var tableCount = new AtomicInteger(1);
        for (int index = 0; index < tableCount.get(); index++) {
            int tableIndex = index;
            RepairCluster.runScenario(seed, layout, cluster -> {
                RandomHistory history = runHistory(cluster, seed);
                InjectedDamage.inject(cluster, "c3/epoch/E1", InjectedDamage.Kind.FLIP_LAST_BYTE);
                cluster.runRepair();
                List<TableChunkDescriptor> tables =
                        cluster.recoverVersion().journal().tables();
                tableCount.set(tables.size());
                cluster.getObjects()
                        .keySet()
                        .removeIf(key -> key.contains("/table/")
                                && tables.stream()
                                        .noneMatch(table -> table.key().format().equals(key)));
                String key = tables.get(tableIndex).key().format();
                checkRepair(
                        cluster,
                        history,
                        InjectedDamage.inject(cluster, key, InjectedDamage.Kind.DELETE),
                        UnaryOperator.identity());
            });
        }
    }

    @Test
    void checkFailsIfTheRepairReportsNothing() {
        assertThat(findFirstFailure("/pack/", UnaryOperator.identity(), _ -> List.of()))
                .contains("unreported loss");
    }

    @Test
    void checkFailsIfTheRepairOverlooksChunks() {
        assertThat(findFirstFailure("/table/", DefectiveView::hideListedChunks, UnaryOperator.identity()))
                .contains("neither served, nor discarded, nor in lost+found");
    }

    /** The symptom depends on the damaged object, so the suppressed failures count too. The seed must pass with the fences. */
    @Test
    void checkFailsIfTheRepairDoesNotFence() {
        BiConsumer<Long, UnaryOperator<ObjectStore>> runSeed = (seed, storeDecorator) -> damageEachObject(
                seed, RepairCluster.Layout.DEFAULT, "/table/", storeDecorator, UnaryOperator.identity());
        OptionalLong failingSeed = LongStream.range(0, MAX_SEEDS_TO_FIND_A_DEFECT)
                .filter(seed -> {
                    Throwable failure = catchThrowable(() -> runSeed.accept(seed, DefectiveView::dropSealsAndFences));
                    return failure != null
                            && Throwables.getStackTraceAsString(failure).contains("[request to a fenced owner]");
                })
                .findFirst();

        assertThat(failingSeed)
                .as("seed in which an unfenced owner accepts a request")
                .isPresent();
        runSeed.accept(failingSeed.orElseThrow(), UnaryOperator.identity());
    }

    private static String findFirstFailure(
            String keyPart, UnaryOperator<ObjectStore> storeDecorator, UnaryOperator<List<RepairReport>> reportFilter) {
        try {
            LongStream.range(0, MAX_SEEDS_TO_FIND_A_DEFECT)
                    .forEach(seed -> damageEachObject(
                            seed, RepairCluster.Layout.DEFAULT, keyPart, storeDecorator, reportFilter));
            return "no failure";
        } catch (AssertionError failure) {
            return failure.toString();
        }
    }

    private static void damageEachObject(
            long seed,
            RepairCluster.Layout layout,
            String keyPart,
            UnaryOperator<ObjectStore> storeDecorator,
            UnaryOperator<List<RepairReport>> reportFilter) {
        List<String> keys = new ArrayList<>();
        RepairCluster.runScenario(seed, layout, cluster -> {
            runHistory(cluster, seed);
            cluster.getObjects().keySet().stream()
                    .filter(key -> key.contains(keyPart))
                    .forEach(keys::add);
        });
        Map<String, AssertionError> failures = new ConcurrentSkipListMap<>();
        keys.parallelStream().forEach(key -> {
            for (InjectedDamage.Kind kind : selectDamageKinds(key)) {
                try {
                    RepairCluster.runScenario(seed, layout, cluster -> {
                        cluster.repairStoreDecorator = storeDecorator;
                        RandomHistory history = runHistory(cluster, seed);
                        checkRepair(cluster, history, InjectedDamage.inject(cluster, key, kind), reportFilter);
                    });
                } catch (RuntimeException | AssertionError failure) {
                    failures.putIfAbsent(
                            key,
                            new AssertionError(
                                    "seed %d, %s of %s: %s"
                                            .formatted(seed, kind, key, Throwables.getRootCause(failure)),
                                    failure));
                }
            }
        });
        failures.values().stream().findFirst().ifPresent(failure -> {
            failures.values().stream().skip(1).forEach(failure::addSuppressed);
            throw failure;
        });
    }

    /** One checksum covers the whole of a journal or epoch record, so the position of a flipped bit does not matter. */
    private static List<InjectedDamage.Kind> selectDamageKinds(String key) {
        return key.contains("/journal/") || key.contains("/epoch/")
                ? List.of(InjectedDamage.Kind.DELETE, InjectedDamage.Kind.FLIP_RANDOM_BYTE)
                : List.of(InjectedDamage.Kind.values());
    }

    private static RandomHistory runHistory(RepairCluster cluster, long seed) {
        if (seed % 4 == 0 || seed % 4 == 3) {
            cluster.useInlineExtents();
        }
        var history = new RandomHistory(cluster);
        history.runSteps(cluster.simulation.newRandom().nextInt(MIN_STEPS, MAX_STEPS));
        if (seed % 2 == 0) {
            // Uncollected garbage duplicates most rows and bytes, and would make each loss easy to repair.
            cluster.await(history.getContainer().collectNow());
            history.runSteps(cluster.simulation.newRandom().nextInt(MIN_STEPS));
        }
        history.stopOwner();
        return history;
    }

    private static void checkRepairOfSeveralObjects(
            RepairCluster cluster, RandomHistory history, List<InjectedDamage> damage) {
        checkRepairOfSeveralObjects(cluster, history, damage, List.of());
    }

    private static void checkRepairOfSeveralObjects(
            RepairCluster cluster, RandomHistory history, List<InjectedDamage> damage, List<ChunkKey> reportedKeys) {
        var conservation = new ByteConservation(cluster);
        List<RepairReport> reports = cluster.runRepair(reportedKeys);
        checkConservation(conservation, history, reports);
        RepairCluster.Node owner = cluster.startServingNode();
        history.resumeFencedOwners();
        new RepairChecker(cluster, owner, history.getSegments(), damage, reports).checkContainer();
    }

    private static void checkRepair(
            RepairCluster cluster,
            RandomHistory history,
            InjectedDamage damage,
            UnaryOperator<List<RepairReport>> reportFilter) {
        boolean detected =
                cluster.runFsck().problems().stream().anyMatch(problem -> problem.type() != Problem.Type.LEAKED);
        // Only a node's report of its position can prove the loss of the last log chunk or epoch record.
        List<ChunkKey> reportedKeys = !detected && (damage.key() instanceof EpochKey || damage.metadata())
                ? List.of(damage.key())
                : List.of();
        Map<String, byte[]> damagedStore = new TreeMap<>(cluster.getObjects());

        var conservation = new ByteConservation(cluster);
        List<RepairReport> planned = runRepair(cluster, reportedKeys, /* dryRun= */ true);
        assertThat(cluster.getObjects().keySet()).as("objects after a dry run").isEqualTo(damagedStore.keySet());
        List<RepairReport> reports = runRepair(cluster, reportedKeys, /* dryRun= */ false);
        assertThat(cluster.getObjects()).as("objects after a repair").containsAllEntriesOf(damagedStore);
        checkConservation(conservation, history, reports);
        assertThat(listLosses(planned)).as("losses in the dry run").isEqualTo(listLosses(reports));
        if (reportedKeys.isEmpty()) {
            assertThat(!reports.isEmpty()).as("whether a repair was needed").isEqualTo(detected);
        }

        Set<String> repairedKeys = Set.copyOf(cluster.getObjects().keySet());
        assertThat(runRepair(cluster, reportedKeys, /* dryRun= */ false))
                .as("reports of a second repair")
                .isEmpty();
        assertThat(cluster.getObjects().keySet())
                .as("objects after a second repair")
                .isEqualTo(repairedKeys);
        if (reports.stream().anyMatch(report -> report.epoch() > 0)) {
            history.resumeFencedOwners();
        }
        RepairCluster.Node owner = cluster.startServingNode();
        history.resumeFencedOwners();
        new RepairChecker(cluster, owner, history.getSegments(), List.of(damage), reportFilter.apply(reports))
                .checkContainer();
    }

    /** Without a rebuild, the bytes stay in the live log and the garbage. */
    private static void checkConservation(
            ByteConservation conservation, RandomHistory history, List<RepairReport> reports) {
        if (reports.stream().anyMatch(report -> report.epoch() > 0)) {
            conservation.checkStore(piece -> RepairChecker.isDiscarded(history.getSegments(), piece));
        }
    }

    private static List<RepairReport> runRepair(RepairCluster cluster, List<ChunkKey> reportedKeys, boolean dryRun) {
        return cluster.await(
                cluster.startRepair(cluster.createOptions(reportedKeys, dryRun)).reports());
    }

    private static List<Record> listLosses(List<RepairReport> reports) {
        return reports.stream()
                .flatMap(report ->
                        Stream.<Record>concat(report.lostRanges().stream(), report.suspendedSegments().stream()))
                .toList();
    }
}
