package io.surety.simulation;

import static io.surety.api.ResultQuery.Rows.ALL;
import static io.surety.api.ResultQuery.Rows.CHANGES;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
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
    private long beforeAnyRows;
    /** The first result that has every row. */
    private long first;

    @BeforeEach
    void fillTheWindow() {
        homes.windowSeconds = 600;
        homes.apply("", Homes.task("t", WIDE, ""));
        beforeAnyRows = homes.now() + 1;
        for (int second = 1; second <= 8; second++) {
            first = homes.send(homes.simulation.nowMs() + second * 1_000L, second * 500L, 500, homes.loads);
        }
        homes.run(28);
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

    /** It is no longer charged, though its read of the next result has yet to be answered. */
    @Test
    void aViewThatHasLostItsReadersIsGarbageAtOnce() {
        long next = homes.now() + 2;
        Subscription subscription = homes.simulation.await(gateway().subscribe("t", Homes.query(next, next + 9, ALL)));
        WeakReference<byte[]> keptByTheView = new WeakReference<>(homes.simulation.await(subscription.next()));
        var _ = subscription.next();
        homes.simulation.runFor(50);
        subscription.close();
        homes.simulation.runFor(50);
        System.gc();

        assertThat(gateway().heap().usedBytes(HeapBudget.Use.SUBSCRIBERS)).isZero();
        assertThat(keptByTheView.get()).isNull();
    }

    @Test
    void aLineThatDoesNotFitEndsNoSubscriberOfOtherRows() {
        homes.cluster.machine(0).kill();
        homes.cluster.machine(0).setHeapBytes(32 << 20);
        homes.cluster.restart(0);
        homes.cluster.awaitServing();
        long slide = homes.now() + 2;
        CompletableFuture<byte[]> oneHome = lineOf(Homes.query(slide + 2, slide + 2, ALL, "700"));
        homes.run(1);
        CompletableFuture<byte[]> all = lineAt(slide);
        homes.run(10);

        assertThat(all.exceptionNow()).hasMessageContaining("too little heap");
        assertThat(oneHome).isCompleted();
    }

    @Test
    void aFirstLineThatDoesNotFitEndsNoSubscriberWhoNeedsOnlyChanges() {
        homes.cluster.machine(0).kill();
        homes.cluster.machine(0).setHeapBytes(24 << 20);
        homes.cluster.restart(0);
        homes.cluster.awaitServing();
        // It began while there were no rows, and then got them a few at a time.
        Subscription established = homes.simulation.await(
                gateway().subscribe("t", Homes.query(beforeAnyRows, Long.MAX_VALUE >> 30, CHANGES)));
        List<CompletableFuture<byte[]>> replies = new ArrayList<>();
        follow(established, replies);
        homes.run(3);
        int before = replies.size();
        CompletableFuture<byte[]> newcomer = lineOf(Homes.query(homes.now(), homes.now(), CHANGES));
        long viewBytes = gateway().heap().usedBytes(HeapBudget.Use.SUBSCRIBERS);
        long end = homes.now() + 10;
        assertThat(chargesUntil(() -> homes.now() >= end))
                .as("its view is kept, and not loaded again")
                .allMatch(bytes -> bytes > viewBytes / 2);

        assertThat(newcomer.exceptionNow()).hasMessageContaining("too little heap");
        assertThat(replies).hasSizeGreaterThan(before + 5).noneMatch(CompletableFuture::isCompletedExceptionally);
    }

    private void follow(Subscription subscription, List<CompletableFuture<byte[]>> replies) {
        replies.add(subscription.next());
        var _ = replies.getLast().thenRun(() -> homes.simulation.schedule(0, () -> follow(subscription, replies)));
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
