package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Gateway;
import io.surety.api.Ticket;
import io.surety.api.Webhooks;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Webhooks in the catalog. The test stands in for the nodes' senders. */
class WebhookCursorTest {
    private static final String HOOK = "webhooks: {h: {task: t, receiver: pager}}";

    private Homes homes = new Homes(1, 3);

    @BeforeEach
    void addTask() {
        homes.apply("", Homes.task("t", "SELECT home, COUNT(*) AS n FROM HOP GROUP BY window_end, home", ""));
        homes.run(10);
    }

    @Test
    void applyingAgainKeepsTheCursorAndAChangeBeginsAfresh() {
        assertThat(apply(HOOK, true)).isEqualTo("created");
        assertThat(duties(2)).isEmpty();
        assertThat(apply(HOOK, false)).isEqualTo("created");
        Webhooks.Duty duty = duties(2).getFirst();
        homes.run(10);
        assertThat(apply(ManifestCompiler.render(at(0, Gateway::manifest)), false))
                .isEqualTo("unchanged");
        assertThat(duties(2)).containsExactly(duty);

        assertThat(apply(HOOK.replace("pager", "other"), false)).isEqualTo("updated");
        assertThat(duties(2))
                .singleElement()
                .matches(next -> next.id() != duty.id()
                        && next.cursor().owedFrom() > duty.cursor().owedFrom());
    }

    @Test
    void itsGenerationRisesThoughAllDisksHaveGoneBack() {
        List<SimulatedDisk.Copy> copies = IntStream.range(0, 3)
                .mapToObj(node -> homes.cluster.machine(node).disk().copy())
                .toList();
        restartAll(_ -> {});
        restartAll(_ -> {});
        apply(HOOK, false);
        long givenUp = duties(2).getFirst().generation();

        restartAll(node -> homes.cluster.machine(node).disk().restore(copies.get(node)));
        apply(HOOK, false);

        assertThat(duties(2).getFirst().generation()).isGreaterThan(givenUp);
    }

    @Test
    void aManifestTakesNoAddressAndRepeatsNone() {
        for (String entry :
                List.of("'http://s3cret'", "{task: t, url: 'http://s3cret'}", "{task: t, receiver: 'http://s3cret'}")) {
            assertThatThrownBy(() -> apply("webhooks: {h: " + entry + "}", false))
                    .hasMessageContaining("receivers.yaml")
                    .hasMessageNotContaining("s3cret");
        }
        assertThatThrownBy(() -> apply(HOOK.replace("task: t", "task: u"), false))
                .hasMessageContaining("no such task");
    }

    @Test
    void aTaskOutlastsItsWebhooksAndALateDeletionSparesANewOne() {
        apply(HOOK, false);
        assertThatThrownBy(() -> at(0, node -> node.deleteTask("t"))).hasMessageContaining("has webhooks: h");
        Ticket first = at(0, Gateway::ticket);
        Ticket late = at(0, Gateway::ticket);
        delete(first);
        apply(HOOK, false);
        delete(first);
        assertThatThrownBy(() -> delete(late)).hasMessageContaining("created after");
        delete(at(0, Gateway::ticket));
        assertThat(duties(2)).isEmpty();
        at(0, node -> node.deleteTask("t"));
    }

    @Test
    void anotherNodeGoesOnFromTheCursorAndOnlyTheSenderMovesIt() {
        apply(HOOK, false);
        Webhooks.Duty duty = duties(2).getFirst();
        Webhooks.Cursor sent = new Webhooks.Cursor(duty.cursor().windowEnd(), true, null, null);
        report(0, duty, sent, true);
        assertThat(duties(2)).containsExactly(duty);
        report(2, duty, sent, false);
        report(2, duty, duty.cursor(), false);

        homes.cluster.machine(2).kill();
        homes.run(15);
        assertThat(duties(0)).isEmpty();
        assertThat(duties(1)).containsExactly(duty.at(sent));
        assertThat(status().state()).isEqualTo("behind");
        report(1, duty, sent, true);
        homes.run(1);
        assertThat(duties(0)).containsExactly(duty.at(sent));
    }

    @Test
    void aStandbySendsOnlyWhatASilentSenderHasNotAndWithin300Ms() {
        apply(HOOK, false);
        homes.run(1);
        Webhooks.Duty duty = duties(2).getFirst();
        long first = duty.cursor().windowEnd();
        assertThat(standbyDuties(1)).containsExactly(duty);
        assertThat(standbyDuties(0)).isEmpty();
        assertThat(turn(2, duty, first)).isEqualTo(Webhooks.Turn.SEND);
        assertThat(turn(1, duty, first)).isEqualTo(Webhooks.Turn.WAIT);

        homes.cluster.gateway(2).webhooks().note(duty.id(), new Webhooks.Cursor(first, true, null, null));
        assertThat(turn(1, duty, first)).isEqualTo(Webhooks.Turn.SKIP);
        assertThat(turn(1, duty, first + 1)).isEqualTo(Webhooks.Turn.WAIT);

        homes.simulation
                .network()
                .cut(
                        homes.cluster.machine(2).address(),
                        homes.cluster.machine(1).address());
        long cutMs = homes.simulation.nowMs();
        assertThat(turn(1, duty, first + 1)).isEqualTo(Webhooks.Turn.SEND);
        assertThat(homes.simulation.nowMs() - cutMs).isLessThan(300);
    }

    @Test
    void aSenderThatReachesOnlyTheControllerHandsOn() {
        homes = new Homes(1, 5);
        addTask();
        apply(HOOK, false);
        homes.run(1);
        Webhooks.Duty duty = duties(4).getFirst();
        String sender = status().node();
        String controller = homes.cluster.status(0).controller();
        for (int node = 0; node < 4; node++) {
            if (!homes.cluster.status(node).node().id().equals(controller)) {
                String other = homes.cluster.machine(node).address();
                homes.simulation.network().cut(homes.cluster.machine(4).address(), other);
                homes.simulation.network().cut(other, homes.cluster.machine(4).address());
            }
        }
        homes.run(10);
        assertThatThrownBy(() -> duties(4)).hasMessageContaining("cut off");
        homes.run(5);
        assertThat(status().node()).isNotEqualTo(sender);
        assertThat(duties(3)).containsExactly(duty);
    }

    @Test
    void oneThatFailsHoldsNoResultsAndShowsWhatItHasMissed() {
        apply(HOOK, false);
        Manifest running = at(0, Gateway::manifest);
        Manifest brief = ManifestCompiler.compile(
                ManifestCompiler.render(running).replace("\"retain\" : \"1h\"", "\"retain\" : \"5s\""), running);
        at(0, node -> Ticket.renewing(node::ticket, ticket -> node.apply(brief, false, true, ticket)));
        Webhooks.Duty duty = duties(2).getFirst();
        report(2, duty, duty.cursor().failing("the receiver answered 503"), false);
        homes.run(90);
        assertThat(status().state()).isEqualTo("failing");
        assertThat(status().missed().first()).isEqualTo(duty.cursor().windowEnd());
        assertThat(homes.status("t").state()).isEqualTo("running");
    }

    private String apply(String text, boolean dryRun) {
        Manifest manifest = ManifestCompiler.compile(text, at(0, Gateway::manifest));
        return at(0, node -> node.apply(manifest, dryRun)).webhooks().getFirst().action();
    }

    private void restartAll(IntConsumer meanwhile) {
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).kill());
        IntStream.range(0, 3).forEach(meanwhile.andThen(homes.cluster::restart));
        homes.cluster.awaitServing();
    }

    private void delete(Ticket ticket) {
        at(0, node -> node.webhooks().delete("h", ticket));
    }

    private void report(int sender, Webhooks.Duty duty, Webhooks.Cursor cursor, boolean handsOn) {
        at(sender, node -> node.webhooks().report(List.of(new Webhooks.Report(duty.id(), cursor, handsOn))));
    }

    private List<Webhooks.Duty> duties(int sender) {
        return at(sender, node -> node.webhooks().duties());
    }

    private List<Webhooks.Duty> standbyDuties(int standby) {
        return at(standby, node -> node.webhooks().standbyDuties());
    }

    private Webhooks.Turn turn(int asker, Webhooks.Duty duty, long windowEnd) {
        return at(asker, node -> node.webhooks().turnFor(duty.id(), windowEnd));
    }

    private Webhooks.Status status() {
        return homes.cluster.status(0).webhooks().getFirst();
    }

    private <T> T at(int node, Function<Gateway, CompletableFuture<T>> call) {
        return homes.simulation.await(call.apply(homes.cluster.gateway(node)));
    }
}
