package io.surety.consensus;

import static io.surety.consensus.TestCluster.FOUNDERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How long commits stall, in simulated time, which a seed fixes. Run more trials with -Dtrials. */
class FailoverTest {
    enum Fault {
        KILL(300, (cluster, id) -> cluster.machine(id).kill()),
        PAUSE(300, (cluster, id) -> cluster.machine(id).pause(2000)),
        CUT(300, (cluster, id) -> cluster.sim.network().isolate(id)),
        DEAF(
                300,
                (cluster, id) -> FOUNDERS.forEach(other -> cluster.sim.network().cut(other, id))),
        MUTE(
                300,
                (cluster, id) -> FOUNDERS.forEach(other -> cluster.sim.network().cut(id, other))),
        BRIDGED(50, (cluster, id) -> {
            cluster.sim.network().cut(id, cluster.followers().getFirst());
            cluster.sim.network().cut(cluster.followers().getFirst(), id);
        }),
        KILL_WITH_HINT(150, (cluster, id) -> {
            List<String> followers = cluster.followers();
            cluster.machine(id).kill();
            cluster.run(10);
            followers.forEach(follower -> cluster.node(follower).consensus().suspect(id));
        }),
        WRONG_HINT(
                50,
                (cluster, id) ->
                        cluster.node(cluster.followers().getFirst()).consensus().suspect(id)),
        HUNG_DISK(300, (cluster, id) -> cluster.machine(id).disk().hangForces(2000)),
        HUNG_MACHINE(600, (cluster, id) -> cluster.machine(id).stallWorker(0, 2000)),
        MAY_NOT_LEAD(150, (cluster, id) -> cluster.node(id).consensus().setMayLead(false)),
        FOLLOWER_PAUSE(
                50,
                (cluster, _) -> cluster.machine(cluster.followers().getFirst()).pause(2000));

        private final int limitMs;

        @SuppressWarnings("ImmutableEnumChecker") // The lambdas hold no state.
        private final BiConsumer<TestCluster, String> strike;

        Fault(int limitMs, BiConsumer<TestCluster, String> strike) {
            this.limitMs = limitMs;
            this.strike = strike;
        }
    }

    @ParameterizedTest
    @EnumSource
    void commitsResumeQuicklyAndLeadershipReturns(Fault fault) {
        long[] stallsMs = new long[Integer.getInteger("trials", 10)];
        long[] rejoinStallsMs = new long[stallsMs.length];
        for (int seed = 0; seed < stallsMs.length; seed++) {
            TestCluster cluster = new TestCluster(seed);
            cluster.snapshotAfterBytes = 1 << 20;
            for (String id : FOUNDERS) {
                cluster.machine(id).disk().slowForces(1, 8);
                cluster.start(id, true);
                cluster.run(cluster.sim.random().nextInt(20));
            }
            cluster.startClient(5);
            String leader = cluster.leader();
            cluster.steer(FOUNDERS, leader);
            cluster.run(cluster.sim.random().nextInt(600, 700));
            cluster.longestGapMs = 0;
            fault.strike.accept(cluster, leader);
            cluster.run(1900);
            cluster.awaitProgress();
            stallsMs[seed] = cluster.longestGapMs;

            cluster.longestGapMs = 0;
            cluster.sim.network().healAll();
            if (!cluster.machine(leader).isUp()) {
                cluster.start(leader, false);
            }
            cluster.node(leader).consensus().setMayLead(true);
            cluster.steer(FOUNDERS, leader);
            cluster.run(500);
            cluster.await("leadership to return", () -> cluster.leader().equals(leader));
            cluster.awaitProgress();
            rejoinStallsMs[seed] = cluster.longestGapMs;
            cluster.assertConverges(FOUNDERS);
        }
        System.out.printf("%s: stall %s; rejoin and handover %s%n", fault, summary(stallsMs), summary(rejoinStallsMs));
        assertThat(Arrays.stream(stallsMs).max().orElseThrow()).isLessThanOrEqualTo(fault.limitMs);
        assertThat(Arrays.stream(rejoinStallsMs).max().orElseThrow()).isLessThanOrEqualTo(100);
    }

    @Test
    void aLeaderWithALongQueueKeepsTheLeadUntilItIsStuck() {
        TestCluster cluster = new TestCluster(1).found();
        String leader = cluster.leader();
        long term = cluster.node(leader).group().status().term();
        for (int lagMs : List.of(300, 600, 1200, 1200)) {
            cluster.machine(leader).stallWorker(0, lagMs);
            cluster.run(lagMs + 20);
        }
        assertThat(cluster.node(leader).group().status().term()).isEqualTo(term);

        cluster.machine(leader).stallWorker(0, 10_000);
        cluster.run(2_600);
        assertThat(cluster.leader()).isNotEqualTo(leader);
    }

    @Test
    void theLeadDoesNotGoRoundWhenLeadingMakesAnyNodeSlow() {
        assertThat(electionsInTwoMinutes(FOUNDERS)).isEqualTo(2);
    }

    @Test
    void aNodeThatIsSlowOnlyWhileItLeadsIsTriedLessAndLessOften() {
        assertThat(electionsInTwoMinutes(List.of("a"))).isBetween(3L, 8L);
    }

    @Test
    void aNodeThatLagsForPartOfEverySecondGetsTheLeadOnlyOnceItHasStopped() {
        TestCluster cluster = new TestCluster(1).found();
        String leader = cluster.leader();
        String slow = FOUNDERS.get((FOUNDERS.indexOf(leader) + 1) % 3);
        cluster.steer(FOUNDERS, leader);
        cluster.startClient(100);
        for (int spell = 0; spell < 90; spell++) {
            cluster.machine(slow).stallWorker(0, 220);
            cluster.run(333);
            cluster.steer(FOUNDERS, spell < 15 ? leader : slow);
            assertThat(cluster.leader()).isEqualTo(leader);
        }

        cluster.run(20_000);
        assertThat(cluster.leader()).isEqualTo(slow);
    }

    @Test
    void nodesThatAllStallOftenLearnToWaitForEachOther() {
        TestCluster cluster = new TestCluster(1).found();
        cluster.startClient(100);
        long term = cluster.term();
        for (int round = 0; round < 200; round++) {
            cluster.running().forEach(node -> node.consensus().watchLeadersFor(150));
            cluster.machine(FOUNDERS.get(round % 3)).pause(cluster.sim.random().nextInt(50, 300));
            cluster.run(400);
        }
        assertThat(cluster.term() - term).isLessThan(15);

        cluster.run(120_000);
        String leader = cluster.leader();
        cluster.running().forEach(node -> node.consensus().watchLeadersFor(300));
        cluster.run(20);
        cluster.machine(leader).pause(2000);
        cluster.run(100);
        assertThat(cluster.leader()).isNotEqualTo(leader);
    }

    @Test
    void aLeaderThatStallsOftenWaitsForFollowersThatStallTogetherButNotForEver() {
        TestCluster cluster = new TestCluster(1).found();
        cluster.startClient(100);
        String leader = cluster.leader();
        long term = cluster.term();
        for (int round = 0; round < 20; round++) {
            for (int stall = 0; stall < 2; stall++) {
                cluster.machine(leader).pause(80);
                cluster.run(300);
            }
            cluster.followers().forEach(id -> cluster.machine(id).pause(400));
            cluster.run(600);
        }
        assertThat(cluster.term()).isEqualTo(term);

        cluster.followers().forEach(id -> cluster.sim.network().cut(id, leader));
        cluster.run(800);
        assertThat(cluster.leader()).isNotEqualTo(leader);
    }

    private static long electionsInTwoMinutes(List<String> slowAsLeaders) {
        TestCluster cluster = new TestCluster(1).found();
        cluster.startClient(100);
        cluster.steer(FOUNDERS, "a");
        cluster.run(10_000);
        long term = cluster.term();
        for (String id : slowAsLeaders) {
            TestCluster.Node node = cluster.node(id);
            node.consensus().setRoundTrip(() -> node.group().leads() ? 100 : 0);
        }
        cluster.run(120_000);
        return cluster.term() - term;
    }

    @Test
    void aHandoverToANodeThatJustDiedIsAbandoned() {
        TestCluster cluster = new TestCluster(1).found();
        cluster.run(4000);
        String leader = cluster.leader();
        String successor = cluster.followers().getFirst();
        cluster.longestGapMs = 0;
        cluster.steer(FOUNDERS, successor);
        cluster.machine(successor).kill();
        cluster.run(5000);
        assertThat(cluster.leader()).isEqualTo(leader);
        assertThat(cluster.longestGapMs).isBetween(40L, 150L);
        assertThat(cluster.refusals).isEmpty();
    }

    @Test
    void slowDisksEverywhereCauseNoElectionAndDoNotPreventOne() {
        for (int seed = 0; seed < 10; seed++) {
            TestCluster cluster = new TestCluster(seed).found();
            long term = cluster.term();
            FOUNDERS.forEach(id -> cluster.machine(id).disk().slowForces(400, 600));
            cluster.run(10_000);
            assertThat(cluster.term()).as("seed %d", seed).isEqualTo(term);
            List<String> survivors = cluster.followers();
            cluster.machine(cluster.leader()).kill();
            cluster.assertConverges(survivors);
            assertThat(cluster.term()).as("seed %d", seed).isLessThanOrEqualTo(term + 2);
        }
    }

    @Test
    void theOnlyReplicaThatCanWinLearnsOfALaterTerm() {
        TestCluster cluster = new TestCluster(1).found();
        String best = cluster.leader();
        String stale = cluster.followers().getFirst();
        String third = cluster.followers().getLast();
        // The other two go through several terms, in which no leader lives to add to their logs.
        cluster.sim.network().isolate(best);
        cluster.node(third).consensus().setMayLead(false);
        long term = cluster.term();
        while (cluster.node(stale).group().status().term() < term + 3) {
            long before = cluster.node(stale).group().status().term();
            assertThat(cluster.sim.runUntil(
                            () -> cluster.node(stale).group().status().term() > before, 10_000))
                    .isTrue();
            cluster.sim.network().cut(stale, third);
            cluster.run(30);
            cluster.sim.network().heal(stale, third);
        }
        cluster.machine(third).kill();
        cluster.sim.network().healAll();
        cluster.assertConverges(List.of(best, stale));
        assertThat(cluster.leader()).isEqualTo(best);
    }

    private static String summary(long[] valuesMs) {
        long[] sorted = Arrays.stream(valuesMs).sorted().toArray();
        return "median %d, p99 %d, worst %d ms"
                .formatted(sorted[sorted.length / 2], sorted[sorted.length * 99 / 100], sorted[sorted.length - 1]);
    }
}
