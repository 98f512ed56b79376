package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.api.Release;
import io.surety.api.TokenScope;
import io.surety.api.Tokens;
import io.surety.platform.sim.Simulation;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose rows a token for the key 17 is shown. */
class TokenKeysTest {
    private static final long START = 1_800_000_000L;
    private static final String STREAMS = """
            streams:
              meters: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, a: BIGINT}, key: [home, plug], TERMS}
              water: {columns: {ts: TIMESTAMP, home: BIGINT, a: BIGINT}, key: [home], TERMS}
              sites: {columns: {ts: TIMESTAMP, site: BIGINT, a: BIGINT}, key: [site], TERMS}
            """.replace("TERMS", "time: ts, lateness: 1s, clock: manual, partitions: 1");

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = SimulatedCluster.unformed(simulation, 3);
    private int tokens;

    @Test
    void aKeyBelongsToTheStreamsThatItWasMadeFor() {
        form(Release.SECOND_LEVEL);
        bill("homes", "meters", "home");
        String reader = issue("bill_*", "");
        String sender = issue("bill_*", "m*");
        bill("sites", "sites", "site");
        bill("water", "water", "home");

        assertThat(Stream.of(reader, sender)).allSatisfy(token -> {
            assertThat(billsSeenBy(token)).containsExactly("homes");
            assertThat(scopeOf(token).keyOf()).containsExactly("meters");
        });
        assertThat(billsSeenBy(issue("bill_homes,bill_water", ""))).containsExactly("homes", "water");
        assertThat(billsSeenBy(issue("bill_*", "sites"))).containsExactly("sites");
        assertThat(billsSeenBy(issue(scope("*", "*").withKeyOf(List.of("water")))))
                .containsExactly("water");
        assertThat(scopeOf(issue(scope("", "*").withKeyOf(List.of("sites")))).ingest())
                .containsExactly("sites");
        assertThat(scopeOf(issue("", "not_yet")).sends("not_yet")).isTrue();
    }

    @Test
    void aRequestThatLeavesThemInDoubtIsRefused() {
        form(Release.SECOND_LEVEL);
        assertInDoubt("bill_*", "", "meters (home), sites (site), water (home)");
        bill("homes", "meters", "home");
        bill("water", "water", "home");

        assertInDoubt("bill_*", "", "meters (home), water (home)");
        assertInDoubt("bill_*", "meters", "meters (home), water (home)");
        assertInDoubt("meters,sites", "", "meters (home), sites (site)");
    }

    @Test
    void storedTokensAreBoundAsTheUpgradeIsFinalized() {
        form(Release.FIRST_LEVEL);
        bill("homes", "meters", "home");
        bill("water", "water", "home");
        String early = issue("bill_*", "");
        bill("sites", "sites", "site");
        String sender = issue("bill_*", "meters");
        String inDoubt = issue("bill_*", "");
        assertThat(scopeOf(sender).keyOf()).isNull();
        assertThatThrownBy(() -> issue(scope("*", "").withKeyOf(List.of("water"))))
                .hasMessageContaining("finalize");

        upgrade();

        assertThat(billsSeenBy(early)).containsExactly("homes", "water");
        assertThat(billsSeenBy(sender)).containsExactly("homes", "water");
        assertThat(scopeOf(sender).sends("meters")).isTrue();
        assertThat(billsSeenBy(inDoubt)).isEmpty();
        assertThat(cluster.status(0).decisions())
                .anyMatch(decision -> decision.cause().contains("1 were in doubt"));
    }

    @ParameterizedTest
    @ValueSource(ints = {Release.FIRST_LEVEL, Release.SECOND_LEVEL})
    void rowsThatOutlastARevisionKeepItsKey(int level) {
        form(level);
        applyUsage("plug", 1);
        applyReader("bill_early");
        String token = issue("usage,alarm,bill_*", "meters");
        advance(0);
        advance(10);
        applyUsage("home", 2);
        advance(100);
        simulation.runFor(60_000);
        if (level == Release.FIRST_LEVEL) {
            assertThat(deletions()).isEmpty();
            upgrade();
            advance(110);
            simulation.runFor(30_000);
        }
        assertThat(deletions()).hasSize(2);
        applyReader("bill_late");

        assertThat(Stream.of("usage", "alarm", "bill_early", "bill_late").filter(task -> sees(token, task)))
                .containsExactly("usage", "bill_late");
    }

    private void applyUsage(String column, int revision) {
        String task = """
                {revision: %1$d, retain: 1s, contract: {ceiling: 9s}, sql: "SELECT home, SUM(s) AS s FROM (SELECT window_end, %2$s AS home, \
                SUM(a) AS s FROM TUMBLE(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, %2$s) GROUP BY window_end, home"\
                """.formatted(revision, column);
        apply("tasks: {usage: " + task + "}, alarm: " + task + ", alert: {when: s > 5}}}");
    }

    private void applyReader(String name) {
        apply("""
                tasks: {%s: {contract: {ceiling: 9s}, sql: "SELECT home, SUM(s) AS s \
                FROM TUMBLE(TABLE usage, DESCRIPTOR(window_time), INTERVAL '5' SECOND) GROUP BY window_end, home"}}
                """.formatted(name));
    }

    private List<String> deletions() {
        return cluster.status(0).decisions().stream()
                .map(ClusterStatus.Decision::action)
                .filter(action -> action.startsWith("deleted revision 1"))
                .toList();
    }

    private void advance(long seconds) {
        simulation.await(gateway().advanceClock("meters", (START + seconds) * 1000));
    }

    private void form(int level) {
        restartAll(new Release("level " + level, Release.FIRST_LEVEL, level));
        cluster.form();
        apply(STREAMS);
    }

    private void upgrade() {
        restartAll(Release.UNNAMED);
        cluster.awaitServing();
        simulation.await(gateway().finalizeUpgrade());
        simulation.runFor(1_000);
    }

    private void restartAll(Release release) {
        IntStream.range(0, 3).forEach(node -> {
            cluster.machine(node).kill();
            cluster.install(node, release);
            cluster.restart(node);
        });
    }

    private void bill(String name, String stream, String key) {
        apply("""
                tasks: {bill_%1$s: {contract: {ceiling: 9s}, sql: "SELECT %3$s, SUM(a) AS s \
                FROM TUMBLE(TABLE %2$s, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, %3$s"}}
                """.formatted(name, stream, key));
    }

    private void apply(String manifest) {
        simulation.await(gateway()
                .apply(
                        ManifestCompiler.compile(
                                manifest, simulation.await(gateway().manifest())),
                        false));
    }

    private void assertInDoubt(String read, String ingest, String choices) {
        assertThatThrownBy(() -> issue(read, ingest)).hasMessageContainingAll("--key-of", "could be of " + choices);
    }

    private static TokenScope scope(String read, String ingest) {
        return new TokenScope(patterns(read), patterns(ingest), List.of(), "17", null);
    }

    private static List<String> patterns(String list) {
        return list.isEmpty() ? List.of() : List.of(list.split(","));
    }

    private String issue(String read, String ingest) {
        return issue(scope(read, ingest));
    }

    private String issue(TokenScope scope) {
        String name = "token" + ++tokens;
        simulation.await(gateway()
                .tokens()
                .issue(
                        new Tokens.Order(name, "hash of " + name, scope, null),
                        simulation.await(gateway().ticket())));
        return name;
    }

    private List<String> billsSeenBy(String token) {
        return Stream.of("homes", "sites", "water")
                .filter(name -> sees(token, "bill_" + name))
                .toList();
    }

    private boolean sees(String token, String task) {
        return known().idIfByOwnKey(task, scopeOf(token)).isPresent();
    }

    private TokenScope scopeOf(String token) {
        return known().issued().stream()
                .filter(issued -> issued.name().equals(token))
                .findFirst()
                .orElseThrow()
                .scope();
    }

    private Tokens.Known known() {
        return Objects.requireNonNull(gateway().tokens().known());
    }

    private Gateway gateway() {
        return cluster.gateway(0);
    }
}
