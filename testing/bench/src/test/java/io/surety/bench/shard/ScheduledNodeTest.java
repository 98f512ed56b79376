package io.surety.bench.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScheduledNodeTest {
    @Test
    void onlyItsOwnStepsAreTakenAndAWipedNodeStartsEmpty(@TempDir Path parent)
            throws IOException, InterruptedException {
        Path dir = parent.resolve("node");
        List<String> taken = new ArrayList<>();
        List<String> lines =
                List.of("# growth", "0 b start", "0.4 a wipe", "0.1 a pause", "0.2 a resume", "", "0.5 a start");
        try (ScheduledNode node = new ScheduledNode(List.of("sleep", "60"), dir, taken::add)) {
            Files.createFile(dir.resolve("identity"));
            node.follow(NodeSchedule.parse(lines, "a"), 0);
        }
        assertThat(taken).containsExactly("start", "pause", "resume", "wipe", "start");
        assertThat(dir.resolve("identity")).doesNotExist();
        assertThat(NodeSchedule.parse(lines, "b").startsAtOnce()).isFalse();
    }

    @Test
    void aNodeThatEndsByItselfFailsTheRun(@TempDir Path dir) throws IOException {
        try (ScheduledNode node = new ScheduledNode(List.of("false"), dir, _ -> {})) {
            assertThatThrownBy(() -> node.follow(
                            NodeSchedule.parse(List.of("60 a kill"), "a"), System.currentTimeMillis() / 1000))
                    .hasMessageContaining("ended by itself");
        }
    }

    @Test
    void mistakesAreRefusedBeforeAnythingRuns(@TempDir Path dir) throws IOException {
        assertThatThrownBy(() -> NodeSchedule.parse(List.of("5 b stop"), "a")).hasMessageContaining("5 b stop");
        assertThatThrownBy(() -> NodeSchedule.parse(List.of("5 a kill", "6 a pause"), "a"))
                .hasMessageContaining("not running");
        Files.createFile(dir.resolve("precious"));
        assertThatThrownBy(() -> new ScheduledNode(List.of("true"), dir, _ -> {}))
                .hasMessageContaining("not empty");
    }
}
