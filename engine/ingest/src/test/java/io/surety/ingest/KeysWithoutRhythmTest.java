package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.replica.Partition;
import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No key reports twice, so only the count can show that a second is short. The lateness is 5 s, and a hold lasts 20 s. */
class KeysWithoutRhythmTest {
    private static final int USUAL = 400;

    private final TestStream stream = new TestStream(1, PLUGS, 1);
    private final Partition partition = stream.partitions.getFirst();
    private int keys;

    @BeforeEach
    void goLive() {
        stream.wall = true;
        stream.limits.add(new Terms(Long.MIN_VALUE, 0, Timing.of(PLUGS, new Outage(0.95, 20_000))));
        stream.host.simulation().runFor(300);
    }

    @ParameterizedTest
    @CsvSource({"1, 5", "1, 20", "1, 45", "14, 45"})
    void aFewLostSecondsDoNotPassForNoise(int lost, int wholeSince) {
        run(100, _ -> USUAL);
        run(lost, _ -> 0);
        run(wholeSince, _ -> USUAL);

        assertSavesBacklog(USUAL / 2, USUAL / 2);
    }

    @Test
    void norDoesOneThatWasMostlyLost() {
        run(100, _ -> USUAL);
        run(1, _ -> USUAL / 4);
        run(45, _ -> USUAL);

        assertSavesBacklog(USUAL / 2, USUAL / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 30, 100})
    void chanceAloneMakesNoSecondShortButSilenceDoes(int mean) {
        Random random = new Random(3);
        for (int second = 0; second < 2_000; second++) {
            run(1, _ -> (int) Math.max(0, Math.round(random.nextGaussian(mean, Math.sqrt(mean)))));
            assertThat(partition.closedThrough()).isEqualTo(PLUGS.closedThrough(stream.clockMs()));
        }

        assertSavesBacklog(0, mean);
    }

    private void assertSavesBacklog(int live, int delayed) {
        long first = slide();
        run(12, _ -> live);
        LongStream.range(first, slide()).forEach(slide -> send(slide, delayed));
    }

    /** Ends 300 ms into a second. */
    private void run(int seconds, IntUnaryOperator count) {
        for (int second = 0; second < seconds; second++) {
            send(slide(), count.applyAsInt(second));
            stream.host.simulation().runFor(1_300 - stream.clockMs() % 1000);
        }
    }

    /** All must be saved. */
    private void send(long slide, int readings) {
        long[][] rows = IntStream.range(keys, keys + readings)
                .mapToObj(key -> new long[] {slide * 1000 - 1, key, key, 1})
                .toArray(long[][]::new);
        keys += readings;
        assertThat(stream.send(TestStream.plugs(rows))).isEqualTo(Verdicts.allSaved(readings));
    }

    private long slide() {
        return StreamSchema.slideOf(stream.clockMs());
    }
}
