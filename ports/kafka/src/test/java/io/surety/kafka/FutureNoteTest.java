package io.surety.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;

class FutureNoteTest {
    @Test
    void anyRecordsOfASpanFitBesideThoseOfEarlierCrashes() {
        Random random = new Random(1);
        for (int mostApart = 1; mostApart < 200; mostApart++) {
            long committed = random.nextLong(1L << 50);
            NavigableSet<Long> refused = new TreeSet<>();
            for (int distance = 0; distance < FutureNote.SPAN; distance += 1 + random.nextInt(mostApart)) {
                refused.add(committed + distance);
            }
            random.longs(3L * FutureNote.FEW, committed, committed + 1_000_000).forEach(refused::add);
            OffsetAndMetadata note = FutureNote.write(committed, refused);
            assertThat(note.metadata()).hasSizeLessThan(4096);
            assertThat(FutureNote.read(note)).isEqualTo(refused);
        }
    }
}
