package io.surety.bench.times;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeTableTest {
    private static final long SLIDE = 1_800_000_000;
    private static final long CLOSE_MS = (SLIDE + 5) * 1000;

    @TempDir
    private Path dir;

    @Test
    void theLastMachineIsNamedWithItsCauseThoughItsClockIsWrong() throws IOException {
        List<String> table = print(
                node("a", 0, SLIDE, 10, "workers=1000000 idle=1000000"),
                node("b", 0, SLIDE, 20, "idle=2000000"),
                node("c", 7000, SLIDE, 300, "workers=1000000 stolen=1000000"));
        assertThat(table)
                .contains(
                        "| second closed | 1 | 20 | 300 | 300 | 10 | 10 | 10 | c 100% | a slower machine 100% |",
                        "| until second closed | 33 | 0 | 0 | 0 | 0 | 0 | 0 | 17 | 0 | 50 | 0 | 0 | 0 |");
    }

    @Test
    void aMilestoneCoversTheSlidesSinceTheLast() throws IOException {
        assertThat(print(node("a", 0, SLIDE + 2, 400, "workers=2000000")))
                .contains("| second closed | 1 | 400 | 400 | 400 | 400 | 400 | 400 | a 100% | more work 100% |");
    }

    @Test
    void aLogWithNoMilestonesIsRefused() throws IOException {
        Path log = Files.writeString(dir.resolve("a.log"), "INFO Node a is at http://127.0.0.1:7400\n");
        assertThatIOException().isThrownBy(() -> Machine.ofLog(log)).withMessageContaining("surety.log.milestones");
    }

    private static List<String> print(Machine... machines) {
        List<String> lines = new ArrayList<>();
        new TimeTable(List.of(machines), SLIDE + 5, SLIDE + 5, 5).print(lines::add);
        return lines;
    }

    /** It spends each tenth of a second as {@code eachSecond} says of a whole one. */
    private Machine node(String name, long clockAheadMs, long closedThrough, long afterMs, String eachSecond)
            throws IOException {
        List<String> lines = new ArrayList<>();
        String closed = "%s DEBUG [worker] Milestone: CLOSED blocks-1-0 slide %d at %d";
        lines.add(closed.formatted(Instant.ofEpochMilli(CLOSE_MS - 900 + clockAheadMs), SLIDE - 1, CLOSE_MS - 900));
        for (long atMs = CLOSE_MS; atMs <= CLOSE_MS + 1000; atMs += 100) {
            lines.add("%s DEBUG [time-spent] Milestone: SPENT span=100000 cores=2 %s paused=0"
                    .formatted(Instant.ofEpochMilli(atMs + clockAheadMs), eachSecond.replace("000000", "00000")));
        }
        lines.add(closed.formatted(
                Instant.ofEpochMilli(CLOSE_MS + afterMs + clockAheadMs), closedThrough, CLOSE_MS + afterMs));
        lines.add("2027-01-01T00:00:00.000Z DEBUG [time-spent] Milestone: SPENT span=100000 cor");
        return Machine.ofLog(Files.write(dir.resolve(name + ".log"), lines));
    }
}
