package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Outage;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** No rhythm is proven yet, so whether keys can owe a second depends on how many of the whole fleet keep one. */
class YoungFleetTest {
    private static final int STOP = 10;

    private final TestStream stream = new TestStream(1, PLUGS, 2);

    /**
     * Ten of the first partition's 50 plugs stop. The second partition lacks nothing, and closes that second, in which 15 of its
     * keys report for the second time. With those, under nine keys in ten keep a rhythm.
     */
    @Test
    void aSecondStaysShortAfterOtherPartitionsCloseIt() {
        stream.wall = true;
        stream.limits.add(new Terms(Long.MIN_VALUE, 0, Timing.of(PLUGS, new Outage(0.95, 120_000))));
        stream.host.simulation().runFor(300);
        long first = StreamSchema.slideOf(stream.clockMs());
        for (int second = 0; second < STOP + 20; second++) {
            save(first + second, 0, 0, second < STOP ? 50 : 40);
            save(first + second, 1, 0, second == 2 || second == STOP ? 65 : 50);
            stream.host.simulation().runFor(1_300 - stream.clockMs() % 1000);
        }

        assertThat(stream.partitions.getLast().closedThrough()).isGreaterThan(first + STOP);
        for (int second = STOP; second < STOP + 20; second++) {
            save(first + second, 0, 40, 50);
        }
        Replay.check(stream, 1);
    }

    /** One plug of 500 has left, and then a batch with a fifth of a second is late. */
    @Test
    void aHoldForAFallInTheCountDoesNotBlameTheKeyThatOwes() {
        stream.wall = true;
        stream.limits.add(new Terms(Long.MIN_VALUE, 0, Timing.of(PLUGS, new Outage(0.95, 120_000))));
        stream.host.simulation().runFor(300);
        long first = StreamSchema.slideOf(stream.clockMs());
        for (int second = 0; second < 88; second++) {
            save(first + second, 0, second < 70 ? 0 : 1, second == 80 ? 400 : 500);
            save(first + second, 1, 0, 500);
            stream.host.simulation().runFor(1_300 - stream.clockMs() % 1000);
        }

        assertThat(stream.partitions.getFirst().hold())
                .extracting(Hold::first, Hold::readings, Hold::owing)
                .containsExactly(first + 80, 399L, 0L);
    }

    /** A reading of each of a partition's plugs in [from, to), which are in homes of their own. */
    private void save(long slide, int partition, int from, int to) {
        ReadingBatch batch = TestStream.plugs(LongStream.iterate(0, home -> home + 1)
                .mapToObj(home -> new long[] {slide * 1000 - 1000, home, 0, 1})
                .filter(row -> TestStream.plugs(row).split(2).getFirst().partition() == partition)
                .limit(to)
                .skip(from)
                .toArray(long[][]::new));
        assertThat(stream.send(batch)).isEqualTo(Verdicts.allSaved(batch.size()));
    }
}
