package io.surety.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LineReaderTest {
    @Test
    void linesOfAnyLengthComeWhole() throws IOException {
        List<String> sent = IntStream.of(0, 5, 3_000_000, 0, 1, 65_535, 65_536, 7, 7, 7, 7, 7, 7, 400_000, 2)
                .mapToObj(length -> "éx".repeat(length).substring(length))
                .toList();
        LineReader lines = reader(String.join("\n", sent) + "\n");

        for (String line : sent) {
            assertThat(lines.next()).isTrue();
            assertThat(lines.isEmpty()).isEqualTo(line.isEmpty());
            assertThat(lines.text(Integer.MAX_VALUE)).isEqualTo(line);
        }
        assertThat(lines.next()).isFalse();
    }

    @Test
    void aLineThatIsCutShortIsNoResult() throws IOException {
        LineReader lines = reader("whole\n{\"window_end\":1,");

        assertThat(lines.next()).isTrue();
        assertThatThrownBy(lines::next).isInstanceOf(EOFException.class);
    }

    private static LineReader reader(String text) {
        return new LineReader(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
    }
}
