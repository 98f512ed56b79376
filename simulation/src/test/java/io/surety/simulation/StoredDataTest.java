package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Verdict;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Data that a release wrote must open in every later one. Never replace an archive: add one. */
class StoredDataTest {
    static List<Path> keptArchives() throws IOException {
        try (Stream<Path> archives = Files.list(Path.of("src/test/stored"))) {
            return archives.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("keptArchives")
    void whatAnEarlierVersionWroteOpensWhole(Path archive) throws IOException {
        assertOpensWhole(archive);
    }

    /** To keep this version's formats, copy the archive that this leaves to src/test/stored. */
    @Test
    void thisVersionReadsWhatItWrote() throws IOException {
        Path archive = Path.of("target/stored.zip");
        Files.deleteIfExists(archive);
        StoredCluster.write(archive);
        assertOpensWhole(archive);
    }

    private static void assertOpensWhole(Path archive) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            StoredCluster cluster = StoredCluster.open(zip);
            for (long second : List.of(StoredCluster.FIRST_SECOND, StoredCluster.STOPPED_AT - 1)) {
                assertThat(cluster.send(second)).hasSize(StoredCluster.PLUGS).containsOnly(Verdict.DUPLICATE);
            }
            assertThat(cluster.finish())
                    .hasSize(3 * 72)
                    .isEqualTo(Files.readAllLines(zip.getPath(StoredCluster.RESULTS)));
        }
    }
}
