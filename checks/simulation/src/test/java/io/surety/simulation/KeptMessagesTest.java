package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
import io.surety.api.KeptBatches;
import io.surety.api.KeptBatches.Batch;
import io.surety.api.KeptBatches.Shelf;
import io.surety.api.KeptBatches.Space;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedMachine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Batches of refused messages, each filled with its own number. */
class KeptMessagesTest {
    private static final Space STRICT = new Space(Shelf.READINGS, 1L << 30);
    private static final Space DISPLACING = new Space(Shelf.PASSING, 1L << 30);
    private static final FileSizes SMALL_LOGS = new FileSizes(256 << 10, 128 << 10, FileSizes.DEFAULT.feeds());

    private final Set<Integer> acknowledged = new TreeSet<>();
    private SimulatedCluster cluster;
    private int sent;
    private boolean sending = true;

    private static byte[] content(int number, int bytes) {
        byte[] content = new byte[bytes];
        Arrays.fill(content, (byte) number);
        return ByteBuffer.wrap(content).putInt(number).array();
    }

    private boolean keep(int node, Space space, int bytes) {
        cluster.simulation().runFor(bytes / 1000);
        return cluster.simulation().await(cluster.gateway(node).kept().keep(space, content(sent++, bytes)));
    }

    private void keepSending(long everyMs, int maxBytes) {
        RandomGenerator random = cluster.simulation().random();
        int number = sent++;
        var _ = cluster.gateway(random.nextInt(cluster.size()))
                .kept()
                .keep(random.nextBoolean() ? STRICT : DISPLACING, content(number, random.nextInt(4, maxBytes)))
                .thenAccept(kept -> {
                    if (kept) {
                        acknowledged.add(number);
                    }
                });
        if (sending) {
            cluster.simulation().schedule(everyMs, () -> keepSending(everyMs, maxBytes));
        }
    }

    private List<Batch> batches(int node) {
        KeptBatches kept = cluster.gateway(node).kept();
        long newestMs = cluster.simulation().await(kept.newestMs());
        List<Batch> all = new ArrayList<>();
        List<Batch> page;
        do {
            page = cluster.simulation()
                    .await(kept.read(all.isEmpty() ? 0 : all.getLast().keptAtMs(), newestMs));
        } while (all.addAll(page));
        assertThat(all).map(Batch::keptAtMs).isSorted().doesNotHaveDuplicates();
        return all;
    }

    private List<Integer> read(int node) {
        List<Integer> numbers = new ArrayList<>();
        for (Batch batch : batches(node)) {
            numbers.add(ByteBuffer.wrap(batch.content()).getInt());
            assertThat(Arrays.equals(batch.content(), content(numbers.getLast(), batch.content().length)))
                    .isTrue();
        }
        return numbers;
    }

    private List<String> pagesOn(int node) {
        return cluster.machine(node).disk().paths().stream()
                .filter(path -> path.startsWith("kept/"))
                .toList();
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("trials", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyAcknowledgedBatchOutlivesFaults(long seed) {
        cluster = new SimulatedCluster(seed, seed % 2 == 0 ? 3 : 5, SMALL_LOGS);
        IntStream.range(0, cluster.size())
                .forEach(node -> cluster.machine(node).disk().slowForces(1, 80));
        keepSending(100, 40_000);
        for (int round = 0; round < 8; round++) {
            cluster.simulation().runFor(cluster.simulation().random().nextInt(2_000));
            strike(cluster.simulation().random().nextInt(cluster.size()));
            cluster.awaitServing();
            requireThreeCopies();
        }
        sending = false;
        cluster.simulation().runFor(5_000);
        assertThat(acknowledged).hasSizeGreaterThan(sent / 3);
        List<Integer> kept = read(0);
        assertThat(kept).containsAll(acknowledged);
        IntStream.range(1, cluster.size())
                .forEach(node -> assertThat(read(node)).isEqualTo(kept));
        cluster.simulation().requireNoHalt();
    }

    /** Sooner than the scrubbing would mend a copy. */
    private void requireThreeCopies() {
        List<String> pages = allPages();
        cluster.simulation().runFor(1_500);
        List<String> copies = allPages();
        assertThat(pages)
                .allSatisfy(page ->
                        assertThat(Collections.frequency(copies, page)).as(page).isEqualTo(3));
    }

    private List<String> allPages() {
        return IntStream.range(0, cluster.size())
                .mapToObj(this::pagesOn)
                .flatMap(List::stream)
                .toList();
    }

    private void strike(int node) {
        SimulatedMachine machine = cluster.machine(node);
        SimulatedDisk.Copy backup = machine.disk().copy();
        int fault = cluster.simulation().random().nextInt(6);
        cluster.simulation().runFor(1_000);
        switch (fault) {
            case 0 -> machine.pause(3_000);
            case 1 -> cluster.simulation().network().isolate(machine.address());
            case 2 ->
                IntStream.range(0, cluster.size())
                        .forEach(each -> cluster.machine(each).powerLoss());
            default -> machine.powerLoss();
        }
        if (fault == 3) {
            machine.disk().wipe();
        } else if (fault == 4) {
            machine.disk().restore(backup);
        }
        cluster.simulation().runFor(cluster.simulation().random().nextInt(500, 9_000));
        cluster.simulation().network().healAll();
        IntStream.range(0, cluster.size())
                .filter(each -> !cluster.machine(each).isUp())
                .forEach(cluster::restart);
    }

    @Test
    void theFirstBatchIsKeptWhileANodeIsDown() {
        cluster = new SimulatedCluster(1, 3);
        assertThat(read(1)).isEmpty();
        cluster.machine(0).kill();
        cluster.simulation().runFor(2_000);
        assertThat(keep(1, STRICT, 10)).isTrue();
        assertThat(read(2)).containsExactly(0);
    }

    @Test
    void theyMoveOffEveryNodeThatIsDrained() {
        cluster = new SimulatedCluster(1, 3, SMALL_LOGS);
        IntStream.range(0, 20).forEach(_ -> keep(0, STRICT, 100_000));
        for (int old = 0; old < 3; old++) {
            cluster.addNode();
            cluster.awaitServing();
            cluster.simulation().await(cluster.gateway(3).drainNode(cluster.id(old), true));
            while (!cluster.status(3).nodes().getFirst().state().equals("drained")) {
                assertThat(cluster.simulation().elapsedMs()).isLessThan(300_000);
                cluster.simulation().runFor(1_000);
            }
            cluster.simulation().runFor(1_000);
            assertThat(pagesOn(old)).isEmpty();
            cluster.machine(old).kill();
            cluster.simulation().runFor(2_000);
            cluster.simulation().await(cluster.gateway(3).removeNode(cluster.id(old)));
        }
        assertThat(read(5)).isEqualTo(IntStream.range(0, 20).boxed().toList());
    }

    @Test
    void aDamagedPageIsCopiedAgain() {
        cluster = new SimulatedCluster(1, 3);
        IntStream.range(0, 3).forEach(_ -> keep(0, STRICT, 300_000));
        cluster.simulation().runFor(1_000);
        List<String> pages = pagesOn(0);
        List<byte[]> whole =
                pages.stream().map(cluster.machine(0).disk()::content).toList();
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).disk().flipByte(pages.get(node)));
        assertThat(read(0)).containsExactly(0, 1, 2);
        cluster.simulation().runFor(30_000);
        IntStream.range(0, 3)
                .forEach(node -> assertThat(cluster.machine(node).disk().content(pages.get(node)))
                        .isEqualTo(whole.get(node)));
    }

    @Test
    void aFullSpaceRefusesUntilSomeAreDeletedAndTheOtherDisplaces() {
        cluster = new SimulatedCluster(1, 3);
        Space strict = new Space(Shelf.READINGS, 1_000_000);
        Space displacing = new Space(Shelf.PASSING, 1_000_000);
        assertThat(IntStream.range(0, 4).mapToObj(_ -> keep(0, strict, 300_000)).toList())
                .containsExactly(true, true, true, false);
        assertThat(IntStream.range(0, 5)
                        .mapToObj(_ -> keep(1, displacing, 300_000))
                        .toList())
                .containsOnly(true);
        assertThat(read(2)).containsExactly(0, 1, 2, 6, 7, 8);
        cluster.simulation()
                .await(cluster.gateway(1).kept().discard(batches(1).getFirst().keptAtMs()));
        assertThat(keep(0, strict, 300_000)).isTrue();
        assertThat(read(2)).containsExactly(1, 2, 6, 7, 8, 9);
        assertThat(IntStream.range(0, 4)
                        .mapToObj(_ -> keep(0, new Space(Shelf.STRAYS, 1_000_000), 300_000))
                        .toList())
                .containsExactly(true, true, true, false);
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).powerLoss());
        IntStream.range(0, 3).forEach(cluster::restart);
        cluster.awaitServing();
        assertThat(read(2)).containsExactly(1, 2, 6, 7, 8, 9, 10, 11, 12);
    }

    @Test
    void theyStayForADay() {
        cluster = new SimulatedCluster(1, 3);
        keep(0, STRICT, 300_000);
        keep(0, DISPLACING, 10);
        passTime(Duration.ofDays(1).minusMinutes(1));
        keep(0, STRICT, 10);
        assertThat(read(0)).containsExactly(0, 1, 2);
        cluster.simulation().runFor(70_000);
        assertThat(read(0)).containsExactly(2);
        assertThat(pagesOn(1)).isEmpty();
    }

    private void passTime(Duration time) {
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).kill());
        cluster.simulation().runFor(time.toMillis());
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).powerLoss());
        IntStream.range(0, 3).forEach(cluster::restart);
        cluster.awaitServing();
    }

    @Test
    void aFloodIsHeldToItsRateAndDelaysNoResult() {
        LiveCluster live = new LiveCluster(1, 3);
        cluster = live.cluster;
        live.start("outliers priority: 0");
        keepSending(5, 200_000);
        live.run(10);
        sending = false;
        live.run(5);
        assertThat(live.checkedLabels("outliers")).containsOnly("exact");
        assertThat(batches(0).stream()
                        .mapToLong(batch -> batch.content().length)
                        .sum())
                .isBetween(30_000_000L, 45_000_000L);
    }
}
