package io.surety.simulation;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Gateway;
import io.surety.api.IssuedToken;
import io.surety.api.Redundancy;
import io.surety.api.Ticket;
import io.surety.api.TokenScope;
import io.surety.api.Tokens;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.Simulation;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class IssuedTokensTest {
    private static final TokenScope SCOPE = new TokenScope(List.of("bill_*"), List.of(), List.of(), null, null);

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation();

    static void issue(SimulatedCluster cluster, int node, String name) {
        Gateway gateway = cluster.gateway(node);
        cluster.simulation()
                .await(gateway.ticket().thenCompose(ticket -> gateway.tokens().issue(order(name), ticket)));
    }

    private static Tokens.Order order(String name) {
        return new Tokens.Order(name, "hash of " + name, SCOPE, null);
    }

    private Ticket ticket(int node) {
        return simulation.await(cluster.gateway(node).ticket());
    }

    private void revoke(int node, String name, Ticket ticket) {
        simulation.await(cluster.gateway(node).tokens().revoke(name, ticket));
    }

    private Tokens.Known known(int node) {
        return Objects.requireNonNull(cluster.gateway(node).tokens().known());
    }

    private List<String> namesAt(int node) {
        return known(node).issued().stream().map(IssuedToken::name).toList();
    }

    @Test
    void aNodeThatMissesAChangeKnowsThatItMayHaveByTheTimeItIsAnswered() {
        issue(cluster, 0, "old");
        int away = (cluster.indexOf(cluster.status(0).controller()) + 1) % 3;
        int other = (away + 1) % 3;
        Ticket ticket = ticket(other);
        assertThat(known(away).isCurrent()).isTrue();
        simulation.network().isolate(cluster.machine(away).address());

        revoke(other, "old", ticket);
        assertThat(namesAt(away)).containsExactly("old");
        assertThat(known(away).isCurrent()).isFalse();

        issue(cluster, other, "new");
        simulation.network().healAll();
        while (!known(away).isCurrent()) {
            simulation.runFor(1);
        }
        assertThat(namesAt(away)).containsExactly("new");
    }

    @Test
    void lateCopiesNeitherReviveATokenNorRevokeItsSuccessor() {
        Ticket issuing = ticket(0);
        Ticket tooEarly = ticket(0);
        simulation.await(cluster.gateway(0).tokens().issue(order("a"), issuing));
        assertThatThrownBy(() -> revoke(0, "a", tooEarly)).hasMessageContaining("created after");
        Ticket revoking = ticket(0);
        revoke(0, "a", revoking);

        assertThatThrownBy(() -> simulation.await(cluster.gateway(1).tokens().issue(order("a"), issuing)))
                .hasMessageContaining("already ended");
        assertThat(namesAt(1)).isEmpty();

        issue(cluster, 0, "a");
        revoke(1, "a", revoking);
        assertThat(namesAt(1)).containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tokensOutlastAStopOfAllButNotADeclaredReturn(boolean wentBack) {
        issue(cluster, 0, "a");
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).kill());
        if (wentBack) {
            IntStream.range(0, 3).forEach(node -> cluster.machine(node).disk().breakSeal());
        }
        IntStream.range(0, 3).forEach(cluster::restart);
        cluster.awaitServing();

        assertThat(namesAt(2)).hasSize(wentBack ? 0 : 1);
    }

    /** Of five, the first four need not compare their directories with the last. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
    void oneBrokenSealIsEnoughInAnyOrderOfStart(int seed) {
        SimulatedCluster five = new SimulatedCluster(seed, 5, Redundancy.TWO);
        issue(five, 0, "a");
        List<Integer> order = new ArrayList<>(List.of(0, 1, 2, 3, 4));
        Collections.shuffle(order, new Random(seed));
        order.forEach(node -> five.machine(node).kill());
        five.machine(order.get(Math.min(seed, 4))).disk().breakSeal();
        for (int node : order) {
            five.restart(node);
            five.simulation().runFor(five.simulation().random().nextInt(3_000));
        }
        five.awaitServing();
        five.simulation().runFor(2_000);

        assertThat(Objects.requireNonNull(five.gateway(0).tokens().known()).issued())
                .isEmpty();
    }

    @Test
    void aRevocationThatOnlyTwoLostDisksHeldStillHolds() {
        issue(cluster, 0, "revoked");
        simulation.runFor(2_000);
        simulation.network().isolate(cluster.machine(2).address());
        simulation.runFor(2_000);
        revoke(0, "revoked", ticket(0));
        cluster.machine(0).kill();
        cluster.machine(1).kill();
        cluster.machine(1).disk().wipe();
        simulation.network().healAll();
        assertThat(namesAt(2)).containsExactly("revoked");

        startOneAndRemoveZero();

        assertThat(namesAt(1)).isEmpty();
        assertThat(namesAt(2)).isEmpty();
        issue(cluster, 2, "new");
        assertThat(namesAt(1)).containsExactly("new");
    }

    @Test
    @ExpectedToFail(value = "an old directory looks like one that crashed", withExceptions = AssertionError.class)
    void soDoesOneThatASurvivorLostWithAnOldDirectory() {
        issue(cluster, 0, "revoked");
        simulation.runFor(2_000);
        simulation.network().isolate(cluster.machine(2).address());
        simulation.runFor(2_000);
        SimulatedDisk.Copy old = cluster.machine(1).disk().copy();
        revoke(0, "revoked", ticket(0));
        cluster.machine(0).kill();
        cluster.machine(1).kill();
        cluster.machine(1).disk().restore(old);
        simulation.network().healAll();

        startOneAndRemoveZero();

        assertThat(namesAt(2)).isEmpty();
    }

    @Test
    void tokensOutlastTheRemovalOfOneNodeBesideACrash() {
        issue(cluster, 0, "a");
        cluster.machine(0).kill();
        cluster.machine(1).kill();

        startOneAndRemoveZero();

        assertThat(namesAt(2)).containsExactly("a");
    }

    private void startOneAndRemoveZero() {
        cluster.restart(1);
        simulation.runFor(TwoLostNodes.REMOVAL_AFTER_SECONDS * 1_000L);
        simulation.await(cluster.gateway(2).removeNode(cluster.id(0)));
        cluster.awaitServing();
    }

    @Test
    void onlyATaskWhoseKeyIsItsStreamsOwnIsByOwnKey() {
        String second = "TUMBLE(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND)";
        String joined = second + " AS r JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home";
        String overTask = "TUMBLE(TABLE %s, DESCRIPTOR(window_time), INTERVAL '5' SECOND) GROUP BY window_end, home";
        Map<String, String> tasks = new TreeMap<>(Map.ofEntries(
                entry("own_plain", "SELECT home, SUM(load) AS s FROM " + second + " GROUP BY window_end, home"),
                entry(
                        "own_plugs",
                        "SELECT home, plug, SUM(load) AS s FROM " + second + " GROUP BY window_end, home, plug"),
                entry(
                        "own_joined",
                        "SELECT r.home, SUM(load * feeder) AS s FROM " + joined + " GROUP BY window_end, r.home"),
                entry("own_summed", "SELECT home, SUM(s) AS s FROM " + overTask.formatted("own_plugs")),
                entry(
                        "own_rows",
                        "SELECT x.home, s * feeder AS s FROM own_plain AS x JOIN homes FOR SYSTEM_TIME AS OF x.window_end AS h ON x.home = h.home"),
                entry(
                        "own_pair",
                        "SELECT a.home, a.s - b.s AS d FROM own_plain AS a JOIN own_joined AS b ON a.window_end = b.window_end AND a.home = b.home"),
                entry("fleet", "SELECT SUM(load) AS s FROM " + second + " GROUP BY window_end"),
                entry("plugs", "SELECT plug AS home, SUM(load) AS s FROM " + second + " GROUP BY window_end, plug"),
                entry(
                        "feeders",
                        "SELECT feeder AS home, SUM(load) AS s FROM " + joined + " GROUP BY window_end, feeder"),
                entry("summed_feeders", "SELECT home, SUM(s) AS s FROM " + overTask.formatted("feeders")),
                entry(
                        "shifted",
                        "SELECT home + 1 AS home, SUM(load) AS s FROM " + second + " GROUP BY window_end, home"),
                entry("summed_shifted", "SELECT home, SUM(s) AS s FROM " + overTask.formatted("shifted"))));
        Manifest manifest = ManifestCompiler.compile(
                """
                streams:
                  meters: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: BIGINT}, time: ts, key: [home, plug], lateness: 1s, clock: manual}
                tables:
                  homes: {columns: {since: TIMESTAMP, home: BIGINT, feeder: BIGINT}, time: since, key: [home], lateness: 1s, clock: manual}
                tasks:
                """
                        + tasks.entrySet().stream()
                                .map(task -> "  %s: {sql: \"%s\", contract: {ceiling: 9s}}\n"
                                        .formatted(task.getKey(), task.getValue()))
                                .collect(Collectors.joining())
                        + "  own_alert: {sql: \"SELECT home, s FROM own_plain\", contract: {ceiling: 9s}, alert: {when: s > 1}}\n"
                        + "  alert: {sql: \"SELECT home, s FROM feeders\", contract: {ceiling: 9s}, alert: {when: s > 1}}",
                new Manifest(List.of(), List.of()));
        simulation.await(cluster.gateway(0).apply(manifest, false));

        // The rows of `shifted` are keyed by the home itself, whatever they show.
        assertThat(manifest.tasks().stream()
                        .map(TaskDefinition::name)
                        .sorted()
                        .filter(task -> known(0).idIfByOwnKey(task, SCOPE).isPresent()))
                .containsExactly(
                        "own_alert",
                        "own_joined",
                        "own_pair",
                        "own_plain",
                        "own_plugs",
                        "own_rows",
                        "own_summed",
                        "shifted");
        assertThat(manifest.tasks().stream().collect(Collectors.toMap(TaskDefinition::name, TaskDefinition::inputs)))
                .containsEntry("own_alert", Set.of("own_plain"))
                .containsEntry("fleet", Set.of("meters"))
                .containsEntry("feeders", Set.of("meters", "homes"))
                .containsEntry("summed_feeders", Set.of("feeders"))
                .containsEntry("own_rows", Set.of("own_plain", "homes"))
                .containsEntry("own_pair", Set.of("own_plain", "own_joined"));
    }

    @Test
    void aPatternMatchesWholeNames() {
        TokenScope scope = new TokenScope(List.of("bill_*", "a*b*a", "x"), List.of("*"), List.of(), null, null);
        assertThat(List.of("bill_", "bill_x", "aba", "a_bb_a", "x")).allMatch(scope::reads);
        assertThat(List.of("bill", "my_bill_x", "Bill_x", "ab", "aa", "abab", "xx", ""))
                .noneMatch(scope::reads);
        assertThat(List.of("$shuffled_1", "?1f")).noneMatch(scope::sends);
    }
}
