package io.surety.system;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which module may use which, and what keeps the core deterministic. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.surety");

    /** Each module, by its package, with the only others that it may use. */
    private static final Map<String, String> MAY_USE = Map.ofEntries(
            entry("protocol", ""),
            entry("platform", ""),
            entry("reference", ""),
            entry("platform.host", "platform"),
            entry("platform.sim", "platform"),
            entry("client", "protocol"),
            entry("workload", "protocol"),
            entry("query", "protocol"),
            entry("sql", "protocol query"),
            entry("kernels", "protocol"),
            entry("storage", "protocol platform kernels"),
            entry("consensus", "protocol platform storage"),
            entry("ingest", "protocol platform kernels storage consensus"),
            entry("operators", "protocol platform kernels storage query"),
            entry("api", "protocol platform storage consensus query"),
            entry("mesh", "protocol platform storage consensus query api"),
            entry("dataflow", "protocol platform storage consensus query operators mesh"),
            entry("control", "protocol platform storage consensus ingest query operators api mesh dataflow"),
            entry("backup", "protocol platform storage consensus ingest query api mesh dataflow control"),
            entry(
                    "cluster",
                    "protocol platform storage consensus ingest query operators api mesh dataflow control backup"),
            entry("text", "protocol query api"),
            entry("server", "protocol platform platform.host query sql api control text"),
            entry("postgres", "protocol query api text server"),
            entry("kafka", "protocol client text"),
            entry("bench", "protocol client workload reference"),
            entry(
                    "cli",
                    "protocol platform platform.host kernels query api control backup cluster text server postgres client workload bench"),
            entry(
                    "simulation",
                    "protocol platform platform.sim storage consensus ingest query sql operators"
                            + " api mesh dataflow control cluster workload reference"));

    /** The root's folders, from the bottom up. */
    private static final List<String> LAYERS = List.of("base", "engine", "cluster", "ports", "tools", "checks");

    private static final List<String> CORE = List.of(
            "protocol",
            "platform",
            "storage",
            "consensus",
            "ingest",
            "query",
            "operators",
            "api",
            "mesh",
            "dataflow",
            "control",
            "backup",
            "cluster");

    private static final Pattern FORBIDDEN_TYPES = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.(Thread.*|Process.*|Runtime|ref\\..*)",
            "java\\.(net|nio\\.file|nio\\.channels|util\\.concurrent\\.locks)\\..*",
            "java\\.io\\.(File.*|RandomAccessFile)",
            "java\\.security\\.SecureRandom",
            "java\\.util\\.(Timer|SplittableRandom|WeakHashMap|IdentityHashMap)",
            "java\\.util\\.concurrent\\.(Executors|.*ExecutorService|.*PoolExecutor|ForkJoin.*|ThreadLocalRandom)",
            "java\\.util\\.concurrent\\.(.*BlockingQueue|Semaphore|CountDownLatch|CyclicBarrier|Phaser)",
            "io\\.netty\\..*"));

    /** Matched against Type.member(parameter types). A Random is fine if it is given a seed. */
    private static final Pattern FORBIDDEN_CALLS = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(currentTimeMillis|nanoTime|identityHashCode|getenv|exit)\\(.*",
            "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
            "java\\.time\\.\\w+\\.now\\(.*",
            "java\\.time\\.(Clock|InstantSource)\\.(system|tick)\\w*\\(.*",
            "java\\.util\\.(Random|Date)\\.<init>\\(\\)",
            "java\\.util\\.UUID\\.randomUUID\\(\\)",
            "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
            "java\\.util\\.random\\.RandomGenerator\\.(getDefault|of)\\(.*",
            "java\\.util\\.[\\w.]+\\.parallel\\w*\\(.*",
            "java\\.util\\.concurrent\\.CompletableFuture\\.(orTimeout|completeOnTimeout|delayedExecutor)\\(.*",
            "java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async\\((?!.*Executor).*"));

    private static final DescribedPredicate<JavaClass> IN_CORE =
            describe("are in a core module", type -> CORE.contains(moduleOf(type)));

    private static final DescribedPredicate<JavaClass> IN_NODE = describe(
            "are in a layered module of a node",
            type -> List.of("ingest", "dataflow", "control", "cluster").contains(moduleOf(type)));

    private static String moduleOf(JavaClass type) {
        return MAY_USE.keySet().stream()
                .filter(module -> (type.getPackageName() + ".").startsWith("io.surety." + module + "."))
                .max(Comparator.comparingInt(String::length))
                .orElse("");
    }

    private static Path folderOf(String module) {
        String name = module.equals("cluster") ? "node" : module.replace('.', '-');
        return LAYERS.stream()
                .map(layer -> Path.of("../..", layer, name))
                .filter(Files::isDirectory)
                .findFirst()
                .orElseThrow();
    }

    private static int layerOf(String module) {
        return LAYERS.indexOf(folderOf(module).getName(2).toString());
    }

    private static boolean mayUse(String module, String other) {
        return other.isEmpty()
                || other.equals(module)
                || Arrays.asList(MAY_USE.get(module).split(" ", -1)).contains(other);
    }

    @Test
    void everyClassIsInAKnownModule() {
        assertThat(CLASSES).isNotEmpty().allMatch(type -> !moduleOf(type).isEmpty());
    }

    @Test
    void modulesUseOnlyWhatTheyMay() {
        assertThat(CLASSES.stream()
                        .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                        .filter(use -> !mayUse(moduleOf(use.getOriginClass()), moduleOf(use.getTargetClass()))))
                .isEmpty();
    }

    @Test
    void noModuleMayUseAHigherLayer() {
        for (String module : MAY_USE.keySet()) {
            assertThat(MAY_USE.keySet())
                    .as("what %s may use", module)
                    .noneMatch(other -> mayUse(module, other) && layerOf(other) > layerOf(module));
        }
    }

    @Test
    void aNodesPackagesFormNoCycle() {
        slices().matching("io.surety.(**)").should().beFreeOfCycles().check(CLASSES.that(IN_NODE));
    }

    @Test
    void theCoreReachesTheWorldOnlyThroughThePlatform() {
        noForbiddenTypes(IN_CORE).check(CLASSES);
        noForbiddenCalls(IN_CORE).check(CLASSES);
    }

    /** The heap is the one thing that all loops share, and they must know at once whether they may take more of it. */
    @Test
    void onlyTheHeapsBudgetTakesLocksInTheCore() throws IOException {
        List<String> locking = new ArrayList<>();
        for (String module : CORE) {
            try (Stream<Path> files = Files.walk(folderOf(module).resolve("src/main/java"))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    if (Files.readString(file).contains("synchronized")) {
                        locking.add(file.getFileName().toString());
                    }
                }
            }
        }
        assertThat(locking).containsExactly("HeapBudget.java", "OperatorHeap.java");
    }

    /** All others ask its schedule. Combining copies them into another plan. */
    @Test
    void onlyAPlanReadsItsStepAndOffset() {
        assertThat(CLASSES.get("io.surety.query.plan.QueryPlan").getAccessesToSelf().stream()
                        .filter(access -> access.getName().matches("(slide|offset)Seconds"))
                        .map(access -> access.getOriginOwner().getSimpleName())
                        .distinct())
                .containsExactlyInAnyOrder("QueryPlan", "Combining");
    }

    @Test
    void theBansCatchAnOffender() {
        JavaClasses offender = new ClassFileImporter().importClasses(Offender.class);
        DescribedPredicate<JavaClass> all = DescribedPredicate.alwaysTrue();
        assertThat(noForbiddenTypes(all).evaluate(offender).getFailureReport().getDetails())
                .hasSize(2);
        assertThat(noForbiddenCalls(all).evaluate(offender).getFailureReport().getDetails())
                .hasSize(4);
    }

    private static ArchRule noForbiddenTypes(DescribedPredicate<JavaClass> scope) {
        return noClasses()
                .that(scope)
                .should()
                .dependOnClassesThat(describe(
                        "are threads, locks, clocks, files or sockets",
                        type -> FORBIDDEN_TYPES.matcher(type.getName()).matches()));
    }

    private static ArchRule noForbiddenCalls(DescribedPredicate<JavaClass> scope) {
        DescribedPredicate<JavaAccess<?>> forbidden = describe(
                "the target reads the system's time or randomness, or uses other threads",
                access -> FORBIDDEN_CALLS
                        .matcher(access.getTarget().getFullName())
                        .matches());
        return noClasses().that(scope).should().accessTargetWhere(forbidden);
    }

    static final class Offender {
        List<Object> forbidden() {
            return List.of(
                    Thread.currentThread(),
                    Path.of("file"),
                    System.nanoTime(),
                    Instant.now(),
                    new Random(),
                    CompletableFuture.completedFuture(1).thenApplyAsync(one -> one));
        }

        List<Object> allowed() {
            return List.of(
                    new Random(1), CompletableFuture.completedFuture(1).thenApplyAsync(one -> one, Runnable::run));
        }
    }
}
