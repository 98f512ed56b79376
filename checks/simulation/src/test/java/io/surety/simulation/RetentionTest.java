package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ResultQuery;
import io.surety.api.ResultsGoneException;
import io.surety.api.Subscription;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Results that are made late still stay for their task's retain. */
class RetentionTest {
    private static final String TASK = """
            t: {sql: "SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home", retain: 60s, contract: {ceiling: 4s}}""";

    private final Homes homes = new Homes(1, 3);

    @Test
    void afterAnOutageThatWasLongerThanRetain() {
        homes.apply("", TASK);
        homes.keepSending();
        homes.run(15);
        long next = homes.status("t").newest() + 1;
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).powerLoss());
        homes.run(180);
        IntStream.range(0, 3).forEach(homes.cluster::restart);
        homes.cluster.awaitServing();

        staysForAMinuteAndThenGoes(next);
    }

    @Test
    void afterABackfilledStreamGoesLive() {
        homes.apply(", clock: manual", TASK);
        long startMs = homes.simulation.nowMs() - 86_400_000;
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", startMs));
        long slide = homes.send(startMs, 0, homes.count, homes.loads);
        homes.run(1);
        homes.apply(", clock: wall", TASK);

        staysForAMinuteAndThenGoes(slide);
    }

    /** Changes are made from the last result that was sent, which expires one slide sooner than the next. */
    @Test
    void aSlowSubscriberToChangesIsNotToldThatARetainedResultIsGone() {
        homes.count = 1_400;
        homes.apply("", TASK.replace("60s", "10s"));
        homes.keepSending();
        homes.run(10);
        // One that keeps reading fills the others' queues, which end at consecutive slides.
        follow(subscribe());
        List<Subscription> idle = new ArrayList<>();
        for (int second = 0; second < 12; second++) {
            idle.add(subscribe());
            homes.simulation.await(idle.getLast().next());
            homes.run(1);
        }
        homes.run(38);

        List<String> endings = idle.stream().map(this::ending).toList();
        assertThat(endings).contains("gone", "unavailable", "caught up").doesNotContain("wrongly gone");
    }

    private Subscription subscribe() {
        long newest = homes.status("t").newest();
        return homes.simulation.await(
                homes.cluster.gateway(0).subscribe("t", Homes.query(newest, newest + 999, ResultQuery.Rows.CHANGES)));
    }

    private void follow(Subscription subscription) {
        var _ = subscription.next().thenRun(() -> homes.simulation.schedule(0, () -> follow(subscription)));
    }

    private String ending(Subscription subscription) {
        long newest = homes.status("t").newest();
        for (long last = 0; last < newest; ) {
            CompletableFuture<byte[]> reply = subscription.next();
            homes.simulation.await(reply.handle((_, _) -> true));
            if (reply.isCompletedExceptionally()) {
                return reply.exceptionNow() instanceof ResultsGoneException gone
                        ? (gone.oldest() > last + 1 ? "gone" : "wrongly gone")
                        : ((SuretyException) reply.exceptionNow()).code().name().toLowerCase(Locale.ROOT);
            }
            String line = new String(reply.resultNow(), StandardCharsets.UTF_8)
                    .lines()
                    .toList()
                    .getLast();
            last = Json.MAPPER.readTree(line).get("window_end").asLong();
        }
        return "caught up";
    }

    private void staysForAMinuteAndThenGoes(long slide) {
        homes.run(50);
        assertThat(homes.results("t", slide, slide + 150).getFirst().get("rows"))
                .hasSize(homes.count);
        homes.run(20);
        assertThatThrownBy(() -> homes.results("t", slide, slide)).hasStackTraceContaining("ResultsGoneException");
    }
}
