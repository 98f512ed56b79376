package io.surety.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MainTest {
    private final StringWriter output = new StringWriter();

    private int run(String... arguments) {
        PrintWriter writer = new PrintWriter(output, true);
        return Main.commandLine().setOut(writer).setErr(writer).execute(arguments);
    }

    private void assertRefused(String message, String... arguments) {
        output.getBuffer().setLength(0);
        assertThat(run(arguments)).isEqualTo(1);
        assertThat(output.toString()).startsWith("surety: ").contains(message).hasLineCount(1);
    }

    @Test
    void everyCommandHasHelp() {
        for (String command : Main.commandLine().getSubcommands().keySet()) {
            assertThat(run(command, "--help")).isZero();
            assertThat(output.toString()).contains("Usage: surety " + command);
        }
        assertThat(run()).isEqualTo(2);
    }

    @Test
    void badInputGetsOneLine(@TempDir Path directory) {
        assertRefused(
                "there is no file", "apply", directory.resolve("none.yaml").toString());
        assertRefused("a node's URL looks like", "status", "--url", "localhost:1");
        assertRefused("underscore", "status", "--url", "http://meters_node1:1");
        assertRefused("underscore", "init", "--secrets", "target/unmade", "--secrets-only", "https://meters_node1:1");
        assertRefused("port number", "status", "--url", "http://localhost:74o0");
        assertRefused("CSV holds whole rows", "results", "task", "--format", "csv", "--rows", "changes");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "backup s3://lake/monday",
                "backup file:/backups",
                "restore gs://lake/monday http://localhost:1",
                "apply https://localhost:1/m.yaml",
                "ingest readings --refused s3a://lake/refused.csv",
                "node --id a --dir hdfs://name/data",
                "cluster up --dir s3://lake",
                "init --secrets s3://lake/keys https://localhost:1"
            })
    void aUrlIsNotTakenForAPath(String command) {
        assertThat(run(command.split(" ", -1))).isEqualTo(2);
        assertThat(output.toString()).contains("is a URL");
    }

    @Test
    void aPathMayHoldAColon() {
        assertThat(LocalPaths.parse("./s3://lake")).isEqualTo(Path.of("./s3:/lake"));
        assertThat(LocalPaths.parse("backups/2027-01-09T10:00/")).isEqualTo(Path.of("backups/2027-01-09T10:00"));
    }

    @Test
    void aNodeIsNotStartedWithUnusableSettings(@TempDir Path directory) throws IOException {
        String dir = directory.toString();
        assertRefused("--id takes", "node", "--id", "a/b", "--dir", dir);
        assertRefused("needs --advertise", "node", "--id", "a", "--dir", dir, "--listen", "0.0.0.0");
        assertRefused("a seed is a peer address", "node", "--id", "a", "--dir", dir, "--seeds", "http://localhost:1");
        // The bad seed is checked later, and would stop the node before it listened even if the guard did not.
        assertRefused(
                "or else --insecure",
                "node",
                "--id=a",
                "--dir",
                dir,
                "--listen=0.0.0.0",
                "--advertise=localhost",
                "--seeds=bad");
        assertRefused("at least 3 nodes", "cluster", "up", "--dir", dir, "--nodes", "2");
        Files.writeString(directory.resolve("layout.json"), "{\"nodes\": 3, \"port\": 8100}");
        assertRefused("made with --nodes 3 --port 8100", "cluster", "up", "--dir", dir, "--nodes", "5");
    }
}
