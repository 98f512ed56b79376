package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Applied;
import io.surety.protocol.Verdict;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.QueryPlan;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Data that a release wrote must open in every later one. Never replace an archive: add one. */
class StoredDataTest {
    private static final Path OWN_ARCHIVE = Path.of("target/stored.zip");

    /** The newest result that was decided before the stop. */
    private static final long LAST_DECIDED = StoredCluster.STOPPED_AT - 3;

    /** Each task's, by the end of a run. */
    private static final long RESULTS = 74;

    /** To keep this version's formats, copy the archive that this leaves to src/test/stored. */
    @BeforeAll
    static void writeOwnArchive() throws IOException {
        Files.deleteIfExists(OWN_ARCHIVE);
        StoredCluster.write(OWN_ARCHIVE);
    }

    static List<Path> keptArchives() throws IOException {
        try (Stream<Path> archives = Files.list(Path.of("src/test/stored"))) {
            return archives.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("keptArchives")
    void whatAnEarlierVersionWroteOpensWhole(Path archive) throws IOException {
        assertOpensWhole(archive, 0);
    }

    @ParameterizedTest
    @MethodSource("keptArchives")
    void alsoIfPowerKeepsFailingInItsFirstStarts(Path archive) throws IOException {
        assertOpensWhole(archive, 1_500);
    }

    @Test
    void thisVersionReadsWhatItWrote() throws IOException {
        assertOpensWhole(OWN_ARCHIVE, 0);
    }

    /** So opening that archive shows both that decided means stay, and that later ones are exact. */
    @Test
    void theFirstReleaseRoundedMeansTwiceOnBothSidesOfItsStop() throws IOException {
        List<String> inexact = new ArrayList<>(resultsIn(Path.of("src/test/stored/first.zip")));
        inexact.removeAll(resultsIn(OWN_ARCHIVE));

        assertThat(inexact).allMatch(line -> line.startsWith("\"top_homes\""));
        assertThat(inexact).anyMatch(StoredDataTest::wasDecided).anyMatch(line -> !wasDecided(line));
    }

    /** A node reads the running plans, compiles, and then applies. Their upgrade may commit in between. */
    @Test
    void aManifestCompiledBeforeThePlansWereUpgradedChangesNothing() throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/stored/first.zip"))) {
            StoredCluster cluster = StoredCluster.open(zip);
            Manifest upgraded = cluster.manifest();
            Manifest before = new Manifest(
                    upgraded.streams(),
                    upgraded.tasks().stream().map(StoredDataTest::inVersionZero).toList());

            assertThat(cluster.apply(StoredCluster.compile(before)).tasks())
                    .extracting(Applied.Change::action)
                    .containsExactly("unchanged", "unchanged", "unchanged");
            assertThat(cluster.manifest()).isEqualTo(upgraded);
        }
    }

    private static TaskDefinition inVersionZero(TaskDefinition task) {
        QueryPlan plan = task.plan();
        return task.withPlan(
                new QueryPlan(0, plan.slideSeconds(), 0, plan.globals(), plan.keyed(), plan.gather(), plan.columns()));
    }

    /** Decided results must stay as they were, and later ones must be those of a task that this version planned. */
    private static void assertOpensWhole(Path archive, int crashLoopMs) throws IOException {
        List<String> stored = resultsIn(archive);
        List<String> own = resultsIn(OWN_ARCHIVE);
        List<String> expected = IntStream.range(0, stored.size())
                .mapToObj(line -> (wasDecided(stored.get(line)) ? stored : own).get(line))
                .toList();
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            StoredCluster cluster = StoredCluster.open(zip, crashLoopMs);
            for (long second : List.of(StoredCluster.FIRST_SECOND, StoredCluster.STOPPED_AT - 1)) {
                assertThat(cluster.send(second)).hasSize(StoredCluster.PLUGS).containsOnly(Verdict.DUPLICATE);
            }
            assertThat(cluster.finish()).hasSize(3 * 72).isEqualTo(expected);
            assertThat(cluster.countedResults()).containsExactly(RESULTS, RESULTS, RESULTS);
        }
    }

    private static List<String> resultsIn(Path archive) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            return Files.readAllLines(zip.getPath(StoredCluster.RESULTS));
        }
    }

    private static boolean wasDecided(String result) {
        return Long.parseLong(result.split(" ", -1)[1]) <= LAST_DECIDED;
    }
}
