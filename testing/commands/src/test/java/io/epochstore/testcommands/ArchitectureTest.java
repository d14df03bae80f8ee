package io.epochstore.testcommands;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The boundaries between modules and packages. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.epochstore");

    /** The packages of core, lowest layer first. */
    private static final List<List<String>> CORE_LAYERS = List.of(
            List.of("format.layout", "api"),
            List.of("format.table", "format.chunk", "format.journal", "witness"),
            List.of("format.log", "state.epoch"),
            List.of("format.metadata", "recovery"),
            List.of("state.segment"),
            List.of("write.commit", "write.checkpoint", "read.range"),
            List.of("write.command", "read.query", "read.tail", "maintenance.job"),
            List.of("maintenance.compaction", "maintenance.gc"),
            List.of("maintenance.retention", "maintenance.audit", "tools.inspect"),
            List.of("history"),
            List.of("container"));

    /** Calls that the simulator cannot control. */
    private static final Pattern NONDETERMINISTIC_CALL = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)",
            "java\\.lang\\.Thread\\.",
            "java\\.lang\\.Math\\.random",
            "java\\.time\\.\\w+\\.now",
            "java\\.util\\.(Random|SplittableRandom)\\.<init>\\(\\)",
            "java\\.util\\.UUID\\.randomUUID",
            "java\\.util\\..*\\.parallel(Stream)?\\(",
            "java\\.util\\.concurrent\\.(Executors|ForkJoinPool|ThreadLocalRandom|CountDownLatch|Semaphore)\\.",
            "java\\.util\\.concurrent\\.(Completable)?Future\\.(get|join|orTimeout)\\(",
            "java\\.nio\\.(channels|file)\\.",
            "java\\.net\\.(Server)?Socket"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    runtime     | objectstore simulator core protocol client server emulator harness cli
                    objectstore | simulator core protocol client server emulator harness cli
                    core        | simulator repair backup protocol client server emulator harness cli objectstore.s3
                    repair      | simulator backup protocol client server emulator harness cli objectstore.s3
                    backup      | simulator repair protocol client server emulator harness cli objectstore.s3
                    protocol    | runtime objectstore simulator core client server emulator harness cli
                    client      | runtime objectstore simulator core server emulator harness cli
                    emulator    | objectstore simulator core protocol client server harness cli
                    server      | simulator backup client emulator harness cli kafka repair
                    kafka       | simulator backup client emulator harness cli repair
                    cli         | simulator harness verifier testcommands
                    harness     | simulator server verifier cli
                    verifier    | simulator repair core server cli harness.load harness.trace harness.verify harness.fault
                    """)
    void moduleAvoidsForbiddenDependencies(String module, String forbiddenPackages) {
        noClasses()
                .that()
                .resideInAPackage(toPattern(module))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(Arrays.stream(forbiddenPackages.split(" "))
                        .map(ArchitectureTest::toPattern)
                        .toArray(String[]::new))
                .check(CLASSES);
    }

    @Test
    void corePackagesDoNotDependOnHigherLayers() {
        for (int index = 1; index < CORE_LAYERS.size(); index++) {
            noClasses()
                    .that()
                    .resideInAnyPackage(toCorePatterns(CORE_LAYERS.subList(0, index)))
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(toCorePatterns(CORE_LAYERS.subList(index, CORE_LAYERS.size())))
                    .check(CLASSES);
        }
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.epochstore.(**)").should().beFreeOfCycles().check(CLASSES);
        slices().matching("io.epochstore.core.(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void onlyServerUsesZooKeeper() {
        noClasses()
                .that()
                .resideOutsideOfPackage(toPattern("server"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("org.apache.zookeeper..", "org.apache.curator..")
                .check(CLASSES);
    }

    @Test
    void coreIsDeterministic() {
        createDeterminismRule("core").check(CLASSES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup", "repair"})
    void toolIsDeterministic(String module) {
        createDeterminismRule(module).check(CLASSES);
    }

    @Test
    void determinismRuleRejectsSystemEnvironment() {
        assertThat(createDeterminismRule("runtime")
                        .evaluate(CLASSES)
                        .getFailureReport()
                        .toString())
                .contains("System.nanoTime", "Thread.ofVirtual");
    }

    private static ArchRule createDeterminismRule(String module) {
        return noClasses()
                .that()
                .resideInAPackage(toPattern(module))
                .should()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "the target bypasses Environment",
                        access -> NONDETERMINISTIC_CALL
                                .matcher(access.getTarget().getFullName())
                                .lookingAt()));
    }

    private static String[] toCorePatterns(List<List<String>> layers) {
        return layers.stream()
                .flatMap(List::stream)
                .map(name -> toPattern("core." + name))
                .toArray(String[]::new);
    }

    private static String toPattern(String packageName) {
        return "io.epochstore." + packageName + "..";
    }
}
