package io.surety.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableStampTest {
    private final AtomicLong clockMs = new AtomicLong();

    @Test
    void aGzippedFileGetsAsLongAsItsText(@TempDir Path directory) throws IOException {
        Path plain = Files.writeString(directory.resolve("homes.csv"), "17,north\n".repeat(500_000));
        Path gzipped = directory.resolve("homes.csv.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(gzipped))) {
            Files.copy(plain, out);
        }
        assertThat(TableStamp.loadMs(List.of(new Source(gzipped.toString()))))
                .isEqualTo(TableStamp.loadMs(List.of(new Source(plain.toString()))))
                .isEqualTo(4000);
    }

    @Test
    void aLoadDoesNotEndBeforeItsRowsTakeEffect() {
        try (TableStamp stamp = new TableStamp(() -> clockMs.getAndAdd(10), 50, 5000)) {
            assertThat(stamp.timeMs(false)).isEqualTo(50);
        }
        assertThat(clockMs).hasValueGreaterThan(50);
    }

    @Test
    void onlyAPipesRowsGetANewTimeAndOnlyBeforeTheyWouldBeLate() {
        try (TableStamp stamp = new TableStamp(clockMs::get, 0, 5000)) {
            clockMs.set(2000);
            assertThat(stamp.timeMs(true)).isZero();
            clockMs.set(25_000);
            assertThat(stamp.timeMs(false)).isZero();
            assertThat(stamp.timeMs(true)).isEqualTo(25_000);
        }
    }
}
