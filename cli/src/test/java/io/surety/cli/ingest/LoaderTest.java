package io.surety.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.server.text.TextOptions;
import io.surety.server.text.TextReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoaderTest {
    private static final StreamSchema SCHEMA = new StreamSchema(
            List.of(new Column("ts", ColumnType.TIMESTAMP), new Column("id", ColumnType.BIGINT)),
            0,
            List.of(1),
            -1,
            1_000_000_000,
            null,
            5000,
            10_000,
            600_000);
    private static final TextOptions OPTIONS =
            new TextOptions(UTF_8, List.of(), ',', 0, false, null, null, Map.of(), false, true);

    /** Judges readings by their time alone. */
    private static final class ManualStream implements Destination {
        final List<Long> clocksMs = new ArrayList<>();

        @Override
        public CompletableFuture<Verdicts> send(ReadingBatch batch) {
            Verdicts.Builder verdicts = new Verdicts.Builder();
            for (int row = 0; row < batch.size(); row++) {
                long timeMs = batch.longs(0)[row];
                if (StreamSchema.slideOf(timeMs) <= SCHEMA.closedThrough(clocksMs.getLast())) {
                    verdicts.add(row, Verdict.LATE, "closed");
                } else if (timeMs > clocksMs.getLast() + SCHEMA.aheadMs()) {
                    verdicts.add(row, Verdict.FUTURE, "ahead");
                }
            }
            return CompletableFuture.completedFuture(verdicts.build(batch.size()));
        }

        @Override
        public void advanceClock(long nowMs) {
            clocksMs.add(nowMs);
        }
    }

    @Test
    void aDamagedLaterGzipMemberIsAnErrorAndNotTheEnd(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("in.csv.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write("100,1\n".getBytes(UTF_8));
        }
        byte[] member = Files.readAllBytes(file);
        Files.write(file, member, StandardOpenOption.APPEND);
        try (InputStream in = new Source(file.toString()).open()) {
            assertThat(in).hasContent("100,1\n100,1\n");
        }
        member[0] ^= 1;
        Files.write(file, member, StandardOpenOption.APPEND);
        try (InputStream in = new Source(file.toString()).open()) {
            assertThatIOException().isThrownBy(in::readAllBytes);
        }
    }

    @Test
    void aMistypedFirstRowDoesNotStartTheClock() throws IOException, InterruptedException {
        ManualStream stream = new ManualStream();
        InputStream in = new ByteArrayInputStream("ts,id\n9999999,1\n100,1\n101,1\n".getBytes(UTF_8));
        try (Report report = new Report(SCHEMA, null)) {
            new Loader(stream, new Replay(SCHEMA, null, Duration.ofDays(7)), report)
                    .load("in", TextReader.open(TextReader.Format.CSV, in, SCHEMA, OPTIONS), 4);
            assertThat(report.summary()).startsWith("2 saved").contains("1 future, first at in line 2");
        }
        assertThat(stream.clocksMs).containsExactly(100_000L);
    }

    @Test
    void replaysAGzippedFileAndReportsItsRefusedRows(@TempDir Path directory) throws IOException, InterruptedException {
        Path file = directory.resolve("in.csv.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write("ts,id\n100,1\n110,1\n\n111,1\n106,1\n105,1\n9999999,1\n112,x\n500,1\n503.5,1\n".getBytes(UTF_8));
        }
        ManualStream stream = new ManualStream();
        Replay replay = new Replay(SCHEMA, null, Duration.ofDays(7));
        StringWriter refused = new StringWriter();
        try (Report report = new Report(SCHEMA, refused);
                InputStream in = new Source(file.toString()).open()) {
            new Loader(stream, replay, report)
                    .load("in", TextReader.open(TextReader.Format.CSV, in, SCHEMA, OPTIONS), 4);
            replay.closeLastSecond(stream);
            assertThat(report.summary())
                    .startsWith("6 saved, 0 duplicate, 3 refused")
                    .contains("1 late, first at in line 7: closed");
        }
        assertThat(stream.clocksMs).containsExactly(100_000L, 111_000L, 500_000L, 509_000L);
        assertThat(replay.pastGap()).isOne();
        assertThat(refused.toString().lines())
                .containsExactly(
                        "ts,id,refused_file,refused_line,refused_reason,refused_detail",
                        "105,1,in,7,late,closed",
                        "9999999,1,in,8,future,ahead",
                        "112,x,in,9,invalid,column id: 'x' is not a number");
    }
}
