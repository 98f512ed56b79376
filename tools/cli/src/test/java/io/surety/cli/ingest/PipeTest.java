package io.surety.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.text.Chunk;
import io.surety.text.Text;
import io.surety.text.TextOptions;
import io.surety.text.TextReader.Format;
import io.surety.text.TextSeries;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PipeTest {
    static final LiveGzip.Overdue NEVER = new LiveGzip.Overdue(Duration.ofDays(1), () -> {});

    @TempDir
    Path directory;

    private final List<List<String>> chunks = new ArrayList<>();
    private final CompletableFuture<Boolean> sent = new CompletableFuture<Boolean>().orTimeout(1, TimeUnit.MINUTES);
    private int unreported;

    @Test
    void rowsThatComeTogetherGoTogetherAndWaitForNoOthers() throws Exception {
        read(Format.CSV, "ts,id,load\n1,a,1\n2,b,2\n\n3,c,", "3", "4\n4,d,5\n", "5,e,6");
        assertThat(chunks).containsExactly(List.of("2:a", "3:b"), List.of("5:c", "6:d"), List.of("7:e"));
    }

    @Test
    void anObjectMayStraddleAPause() throws Exception {
        read(Format.NDJSON, "{\"ts\":1,\"id\":\"a\",\"load\":1}\n{\n \"ts\":2,\"id\":\"b\",\n", " \"load\":2\n}\n");
        assertThat(chunks).containsExactly(List.of("1:a"), List.of("2:b"));
    }

    @Test
    void rowsBeforeABreakAreStillSent() {
        assertThatThrownBy(() -> read(Format.NDJSON, "[\n{\"ts\":1,\"id\":\"a\",\"load\":1},\n{oops},\n"))
                .hasMessageContaining("cannot read the array on from line 3");
        assertThat(chunks).containsExactly(List.of("2:a"));
    }

    @Test
    void verdictsAreCollectedWhileTheWriterPauses() throws Exception {
        unreported = 3;
        read(Format.CSV, "ts,id,load\n1,a,1\n");
        assertThat(unreported).isZero();
    }

    @Test
    void aGzippedPipeThatGoesOnSendsEachMemberOnceItIsChecked() throws Exception {
        String first = "ts,id,load\n1,a,1\n";
        read(Format.CSV, pausingAt(members(first).length, members(first, "", "2,b", ",2\n"), sent), NEVER);
        assertThat(chunks).containsExactly(List.of("2:a"), List.of("3:b"));
    }

    @Test
    void aMemberThatDoesNotEndIsOverdueAndSendsNothing() throws Exception {
        byte[] bytes = members("ts,id,load\n1,a,1\n", "2,b,2\n");
        CompletableFuture<Void> end = new CompletableFuture<>();
        LiveGzip.Overdue stop = new LiveGzip.Overdue(Duration.ofMillis(200), () -> {
            throw new IOException("overdue");
        });
        assertThatIOException()
                .isThrownBy(() -> read(Format.CSV, pausingAt(bytes.length - 1, bytes, end), stop))
                .withMessage("standard input: overdue");
        end.complete(null);
        assertThat(chunks).containsExactly(List.of("2:a"));
    }

    @Test
    void aHeaderThatWaitsForItsFirstRowIsNotOverdue() throws Exception {
        CompletableFuture<Boolean> row = new CompletableFuture<Boolean>().completeOnTimeout(true, 1, TimeUnit.SECONDS);
        List<Boolean> rowHadCome = new ArrayList<>();
        read(
                Format.CSV,
                pausingAt(10, members("ts,id,load\n1,a,1\n"), row),
                new LiveGzip.Overdue(Duration.ZERO, () -> rowHadCome.add(row.isDone())));
        assertThat(rowHadCome).doesNotContain(false);
        assertThat(chunks).containsExactly(List.of("2:a"));
    }

    @Test
    void membersThatOutgrowMemoryLoseNoByteAndLeaveNoFile() throws IOException {
        String[] texts = IntStream.of((1 << 20) - 1, 1 << 20, (1 << 20) + 1, 3 << 20)
                .mapToObj(bytes -> ("" + bytes).repeat(bytes).substring(0, bytes))
                .toArray(String[]::new);
        assertThat(textOf(members(texts)).equals(String.join("", texts))).isTrue();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void aLaterMemberThatIsCutOrDamagedIsNotTakenForTheEnd() throws IOException {
        int second = members("a\n").length;
        byte[] whole = members("a\n", "b\n");
        assertThat(textOf(whole)).isEqualTo("a\nb\n");
        for (int length = second + 1; length < whole.length; length++) {
            byte[] cut = Arrays.copyOf(whole, length);
            assertThatIOException().isThrownBy(() -> textOf(cut));
        }
        for (int index : new int[] {second, second + 1, whole.length - 8}) {
            byte[] damaged = whole.clone();
            damaged[index]++;
            assertThatIOException().isThrownBy(() -> textOf(damaged));
        }
    }

    private String textOf(byte[] bytes) throws IOException {
        try (InputStream text = LiveGzip.textOf(new ByteArrayInputStream(bytes), directory, NEVER)) {
            return new String(text.readAllBytes(), UTF_8);
        }
    }

    static byte[] members(String... texts) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (String text : texts) {
            try (OutputStream out = new GZIPOutputStream(bytes)) {
                out.write(text.getBytes(UTF_8));
            }
        }
        return bytes.toByteArray();
    }

    static InputStream pausingAt(int index, byte[] bytes, CompletableFuture<?> until) {
        return new SequenceInputStream(
                new ByteArrayInputStream(bytes, 0, index),
                new ProxyInputStream(new ByteArrayInputStream(bytes, index, bytes.length)) {
                    @Override
                    protected void beforeRead(int count) {
                        until.join();
                    }
                });
    }

    /** The writer pauses after each piece. */
    private void read(Format format, String... pieces) throws IOException, InterruptedException {
        read(
                format,
                new SequenceInputStream(Collections.enumeration(Stream.of(pieces)
                        .map(piece -> new ByteArrayInputStream(piece.getBytes(UTF_8)))
                        .toList())),
                NEVER);
    }

    private void read(Format format, InputStream pipe, LiveGzip.Overdue overdue)
            throws IOException, InterruptedException {
        Load load = new Load() {
            @Override
            public void add(int file, Chunk chunk) {
                assertThat(chunk.invalid()).isEmpty();
                sent.complete(true);
                chunks.add(IntStream.range(0, chunk.rows())
                        .mapToObj(row ->
                                chunk.lineOfRow()[row] + ":" + chunk.readings().strings(1)[row])
                        .toList());
            }

            @Override
            public boolean idle() {
                unreported = Math.max(0, unreported - 1);
                return unreported > 0;
            }

            @Override
            public void close() {}
        };
        try (Inputs inputs = new Inputs(directory, overdue)) {
            read(format, pipe, inputs, load);
        }
    }

    static void read(Format format, InputStream pipe, Inputs inputs, Load load)
            throws IOException, InterruptedException {
        InputStream before = System.in;
        System.setIn(pipe);
        Text text = new Text(format, InputStream::nullInputStream, 0, TextOptions.DEFAULTS, true);
        try {
            inputs.read(
                    0,
                    new Source("-"),
                    new TextSeries(LoadTest.SCHEMA, List.of(text), OptionalLong::empty),
                    null,
                    load);
        } finally {
            System.setIn(before);
        }
    }
}
