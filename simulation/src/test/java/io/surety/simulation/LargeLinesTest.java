package io.surety.simulation;

import static io.surety.cluster.api.ResultQuery.Rows.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cluster.api.Gateway;
import io.surety.cluster.api.ResultQuery;
import io.surety.cluster.api.Subscription;
import io.surety.platform.HeapBudget;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Results whose lines are much larger than their rows: 4 MB each. */
class LargeLinesTest {
    private static final String WIDE = IntStream.range(3, 40)
            .mapToObj(divisor -> "SUM(load) / %de0 AS x%d".formatted(divisor, divisor))
            .collect(Collectors.joining(", ", "SELECT home, plug, ", " FROM HOP GROUP BY window_end, home, plug"));

    private final Homes homes = new Homes(3, 3);
    private long first;

    @BeforeEach
    void fillTheWindow() {
        homes.windowSeconds = 600;
        homes.apply("", Homes.task("t", WIDE, ""));
        first = homes.send(homes.simulation.nowMs() + 1_000, 0, 4_000, homes.loads);
        homes.run(20);
    }

    /** Other views take their turns in between, and would each find the budget empty. */
    @Test
    void aLineStaysChargedFromTheMomentThatItsViewIsGone() {
        CompletableFuture<byte[]> line = lineAt(first);
        List<Long> charges = chargesUntil(line::isDone);

        assertThat(charges.stream().dropWhile(bytes -> bytes == 0)).isNotEmpty().doesNotContain(0L);
        assertThat(charges.getLast()).isEqualTo(line.join().length);
    }

    @Test
    void theLinesThatOneViewMakesForManyReadersAreChargedAsItGoes() {
        List<CompletableFuture<byte[]>> lines =
                LongStream.range(first, first + 12).mapToObj(this::lineAt).toList();
        List<Long> charges = chargesUntil(() -> lines.stream().allMatch(CompletableFuture::isDone));

        // The first step also loads the view.
        long lineBytes = lines.getFirst().join().length;
        assertThat(IntStream.range(1, charges.size())
                        .mapToObj(step -> charges.get(step) - charges.get(step - 1))
                        .filter(growth -> growth > lineBytes)
                        .skip(1))
                .isNotEmpty()
                .allMatch(growth -> growth < 6 * lineBytes);
    }

    @Test
    void aClosedSubscriptionKeepsNoLine() {
        Subscription subscription = homes.simulation.await(gateway().subscribe("t", Homes.query(first, first, ALL)));
        WeakReference<byte[]> line = new WeakReference<>(homes.simulation.await(subscription.next()));
        subscription.close();
        homes.run(2);
        System.gc();

        assertThat(line.get()).isNull();
        assertThat(homes.simulation.runUntil(subscription.next()::isCompletedExceptionally, 1_000))
                .isTrue();
    }

    @Test
    void aLineThatDoesNotFitEndsNoSubscriberOfOtherRows() {
        homes.cluster.machine(0).kill();
        homes.cluster.machine(0).setHeapBytes(32 << 20);
        homes.cluster.restart(0);
        homes.cluster.awaitServing();
        long slide = homes.now() + 2;
        CompletableFuture<byte[]> oneHome = lineOf(Homes.query(slide + 2, slide + 2, ALL, "7"));
        homes.run(1);
        CompletableFuture<byte[]> all = lineAt(slide);
        homes.run(10);

        assertThat(all.exceptionNow()).hasMessageContaining("too little heap");
        assertThat(oneHome).isCompleted();
    }

    private List<Long> chargesUntil(BooleanSupplier done) {
        List<Long> charges = new ArrayList<>();
        assertThat(homes.simulation.runUntil(
                        () -> charges.add(gateway().heap().usedBytes(HeapBudget.Use.SUBSCRIBERS))
                                && done.getAsBoolean(),
                        10_000))
                .isTrue();
        return charges;
    }

    private CompletableFuture<byte[]> lineAt(long slide) {
        return lineOf(Homes.query(slide, slide, ALL));
    }

    private CompletableFuture<byte[]> lineOf(ResultQuery query) {
        return gateway().subscribe("t", query).thenCompose(Subscription::next);
    }

    private Gateway gateway() {
        return homes.cluster.gateway(0);
    }
}
