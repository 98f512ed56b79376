package io.surety.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import io.surety.text.Chunk;
import io.surety.text.TextReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** However a gzipped pipe is damaged, paused or cut off, it sends only rows of the sound text, and all or an error. */
class DamagedPipeTest {
    @TempDir
    Path directory;

    @Test
    void everyRowThatIsSentIsARowOfTheSoundText() throws Exception {
        for (int seed = 1; seed <= 300; seed++) {
            Random random = new Random(seed);
            // Some have members that outgrow memory.
            List<String> sound = IntStream.range(0, seed % 100 == 0 ? 150_000 : random.nextInt(1, 2000))
                    .mapToObj(row -> (1_800_000_000 + row) + ",m" + random.nextInt(50) + "," + random.nextInt(100_000))
                    .toList();
            String text = "ts,id,load\n" + String.join("\n", sound) + "\n";
            int[] ends = endsOfPieces(random, text.length(), 4);
            String[] members = IntStream.range(1, ends.length)
                    .mapToObj(index -> text.substring(ends[index - 1], ends[index]))
                    .toArray(String[]::new);
            byte[] bytes = PipeTest.members(members);
            int harm = seed % 3;
            if (harm == 1) {
                bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
            } else if (harm == 2) {
                // Between two members, a cut is a sound end.
                int member = random.nextInt(members.length);
                int start = PipeTest.members(Arrays.copyOf(members, member)).length;
                bytes = Arrays.copyOf(bytes, start + random.nextInt(1, PipeTest.members(members[member]).length));
            }

            List<String> sent = new ArrayList<>();
            boolean ended = read(withPauses(bytes, random), sent);

            int expected = ended || harm == 0 ? sound.size() : Math.min(sent.size(), sound.size());
            assertThat(sent.equals(sound.subList(0, expected)))
                    .as("seed %d", seed)
                    .isTrue();
            assertThat(harm == 1 || ended == (harm == 0)).as("seed %d", seed).isTrue();
        }
    }

    private static int[] endsOfPieces(Random random, int length, int mostCuts) {
        return IntStream.concat(IntStream.of(0, length), random.ints(random.nextInt(mostCuts), 0, length))
                .sorted()
                .toArray();
    }

    /** Nothing is available between its pieces. */
    private static InputStream withPauses(byte[] bytes, Random random) {
        int[] ends = endsOfPieces(random, bytes.length, 20);
        return new SequenceInputStream(Collections.enumeration(IntStream.range(1, ends.length)
                .mapToObj(index -> new ByteArrayInputStream(bytes, ends[index - 1], ends[index] - ends[index - 1]))
                .toList()));
    }

    private boolean read(InputStream pipe, List<String> sent) throws InterruptedException {
        Load load = new Load() {
            @Override
            public void add(int file, Chunk chunk) {
                ReadingBatch rows = chunk.readings();
                for (int row = 0; row < rows.size(); row++) {
                    sent.add(rows.longs(0)[row] / 1000 + "," + rows.strings(1)[row] + "," + rows.longs(2)[row] / 1000);
                }
            }

            @Override
            public void close() {}
        };
        try (Inputs inputs = new Inputs(directory, PipeTest.NEVER)) {
            PipeTest.read(TextReader.Format.CSV, pipe, inputs, load);
            return true;
        } catch (IOException | SuretyException _) {
            return false;
        }
    }
}
