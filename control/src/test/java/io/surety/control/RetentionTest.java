package io.surety.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.Mark;
import io.surety.platform.Platform;
import io.surety.platform.sim.Simulation;
import io.surety.query.manifest.Contract;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.QueryPlan;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A task that retains a minute of results. */
class RetentionTest {
    private final SlideLog headers;
    private long decided;

    RetentionTest() {
        Platform platform = new Simulation(1).machine("n1").boot();
        headers = SlideLog.open(platform.disk(), "results", platform.mainLoop());
    }

    @Test
    void liveResultsGoAMinuteBehindTheNewest() {
        LongStream.rangeClosed(1, 200).forEach(slide -> decide(slide, slide * 1000 + 5));

        assertThat(expiredAt(1, 200_500)).isEqualTo(139);
    }

    @Test
    void aStoppedTaskKeepsItsNewestMinuteForEver() {
        LongStream.rangeClosed(1, 200).forEach(slide -> decide(slide, slide * 1000));

        assertThat(expiredAt(1, 9_000_000)).isEqualTo(139);
    }

    @Test
    void resultsThatAreMadeLateStayAMinuteFromThen() {
        decide(10, 10_000);
        decide(500, 500_000);

        assertThat(expiredAt(1, 559_000)).isEqualTo(10);
        assertThat(expiredAt(1, 561_000)).isEqualTo(439);
    }

    @Test
    void theMinuteIsCountedFromTheLastResultAndNotTheLastSlide() {
        decide(290, 0);

        assertThat(expiredAt(100, 9_000_000)).isEqualTo(139);
    }

    @Test
    void nothingPastAHoleGoesUntilItIsRepaired() {
        decided = 50;
        decide(200, 0);

        assertThat(expiredAt(1, 9_000_000)).isZero();
    }

    private void decide(long through, long atMs) {
        ResultHeader header = new ResultHeader(atMs, 0, 0, "", ResultHeader.Coverage.of(List.of(), List.of()), null, 0);
        headers.append(new Span(decided, through, List.of(new Span.Item(through, header.encode()))));
        decided = through;
    }

    private long expiredAt(long slideSeconds, long nowMs) {
        QueryPlan plan = new QueryPlan(slideSeconds, List.of(), null, null, List.of());
        TaskDefinition definition = new TaskDefinition("t", "", new Contract(0, 1_000, null, 0), 60_000, "s", plan);
        return Retention.expiredThrough(
                new TaskEntry(1, definition, 0, 1L, List.of()), headers, new Mark(0, decided), nowMs);
    }
}
