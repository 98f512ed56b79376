package io.surety.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PeakTest {
    @Test
    void itClosesInFromEitherSide() throws IOException, InterruptedException {
        for (int first : new int[] {100_000, 9_000_000}) {
            Report found = Peak.find(
                    first,
                    400,
                    plugs -> {
                        if (plugs > 4_000_000) {
                            throw new IOException("it fell behind");
                        }
                        return report(plugs / 5_000.0, 0);
                    },
                    _ -> {});
            assertThat(Long.parseLong(found.figures().get("peak_plugs"))).isBetween(1_818_000L, 2_000_000L);
        }
    }

    @Test
    void aWrongAnswerIsNeverTakenForALimit() throws IOException, InterruptedException {
        assertThat(Peak.find(100_000, 400, plugs -> report(1, plugs > 300_000 ? 1 : 0), _ -> {})
                        .right())
                .isFalse();
    }

    private static Report report(double worstMs, int wrong) {
        Report report = new Report();
        Stream.of("refused_on_time", "delayed", "not_exact").forEach(figure -> report.put(figure, 0));
        report.put("result_max_ms", worstMs, 1);
        report.put("wrong", wrong);
        return report;
    }
}
