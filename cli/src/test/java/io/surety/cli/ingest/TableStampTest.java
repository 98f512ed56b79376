package io.surety.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class TableStampTest {
    private final AtomicLong clockMs = new AtomicLong();

    @TempDir
    Path directory;

    /** Or the loads that were left as if killed would wait when the JVM ends. */
    @AfterEach
    void letAllTimesPass() {
        clockMs.set(1_000_000);
    }

    @Test
    void aKilledLoadUndoesNoLaterOne() {
        assertThat(killedLoad("here", 30_000)).isEqualTo(30_000);
        clockMs.set(2000);
        assertThat(killedLoad("here", 0)).isEqualTo(30_001);
        assertThat(killedLoad("here", 5000)).isEqualTo(30_002);
        clockMs.set(40_000);
        assertThat(killedLoad("here", 0)).isEqualTo(40_000);
    }

    @Test
    @ExpectedToFail(
            value = "the table cannot tell a stamp from a change that is planned",
            withExceptions = AssertionError.class)
    void norOneOnAnotherMachine() {
        assertThat(killedLoad("here", 30_000)).isLessThan(killedLoad("there", 0));
    }

    @Test
    void aLoadNeedsNoPlaceForItsNotes() throws IOException {
        Files.createFile(directory.resolve("file"));
        assertThat(killedLoad("file/here", 30_000)).isEqualTo(30_000);
    }

    @Test
    @Timeout(60)
    void aFileWithTimesOfItsOwnNeitherWaitsNorPutsOthersOff() {
        stamp("here", 30_000).close();
        assertThat(killedLoad("here", 0)).isZero();
    }

    private long killedLoad(String machine, long leadMs) {
        return stamp(machine, leadMs).timeMs(false);
    }

    private TableStamp stamp(String machine, long leadMs) {
        return new TableStamp(clockMs::get, leadMs, 5000, new StampNotes(directory.resolve(machine)));
    }

    @Test
    void aGzippedFileGetsAsLongAsItsText() throws IOException {
        Path plain = Files.writeString(directory.resolve("homes.csv"), "17,north\n".repeat(500_000));
        Path gzipped = directory.resolve("homes.csv.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(gzipped))) {
            Files.copy(plain, out);
        }
        assertThat(TableStamp.loadMs(List.of(new Source(gzipped.toString())), new Inputs(Duration.ZERO)))
                .isEqualTo(TableStamp.loadMs(List.of(new Source(plain.toString())), new Inputs(Duration.ZERO)))
                .isEqualTo(4000);
    }

    @Test
    void aLoadDoesNotEndBeforeItsRowsTakeEffect() {
        try (TableStamp stamp = new TableStamp(() -> clockMs.getAndAdd(10), 50, 5000, null)) {
            assertThat(stamp.timeMs(false)).isEqualTo(50);
        }
        assertThat(clockMs).hasValueGreaterThan(50);
    }

    @Test
    @ExpectedToFail(value = "a pipe keeps one time for half the lateness", withExceptions = AssertionError.class)
    void aPipesRowIsDatedAfterAnotherSendersEarlierChange() {
        try (TableStamp pipe = stamp("here", 0)) {
            assertThat(pipe.timeMs(true)).isZero();
            clockMs.set(1000);
            long othersMs = killedLoad("there", 0);
            clockMs.set(2000);
            assertThat(pipe.timeMs(true)).isGreaterThan(othersMs);
        }
    }

    @Test
    void onlyAPipesRowsGetANewTimeAndOnlyBeforeTheyWouldBeLate() {
        try (TableStamp stamp = new TableStamp(clockMs::get, 0, 5000, null)) {
            clockMs.set(2000);
            assertThat(stamp.timeMs(true)).isZero();
            clockMs.set(25_000);
            assertThat(stamp.timeMs(false)).isZero();
            assertThat(stamp.timeMs(true)).isEqualTo(25_000);
        }
    }
}
