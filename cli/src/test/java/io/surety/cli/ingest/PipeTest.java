package io.surety.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.server.text.Chunk;
import io.surety.server.text.Text;
import io.surety.server.text.TextOptions;
import io.surety.server.text.TextReader.Format;
import io.surety.server.text.TextSeries;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PipeTest {
    private final List<List<String>> chunks = new ArrayList<>();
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

    /** The writer pauses after each piece. */
    private void read(Format format, String... pieces) throws IOException, InterruptedException {
        InputStream before = System.in;
        System.setIn(new SequenceInputStream(Collections.enumeration(Stream.of(pieces)
                .map(piece -> new ByteArrayInputStream(piece.getBytes(UTF_8)))
                .toList())));
        Text text = new Text(format, InputStream::nullInputStream, 0, TextOptions.DEFAULTS, true);
        Load load = new Load() {
            @Override
            public void add(int file, Chunk chunk) {
                assertThat(chunk.invalid()).isEmpty();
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
        try (Inputs inputs = new Inputs()) {
            inputs.read(0, new Source("-"), new TextSeries(LoadTest.SCHEMA, List.of(text), OptionalLong::empty), load);
        } finally {
            System.setIn(before);
        }
    }
}
