package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdicts;
import io.surety.reference.Reading;
import io.surety.reference.StreamModel;
import io.surety.reference.Window;
import io.surety.simulation.checks.ReplicasAgree;
import io.surety.simulation.clients.KnownIds;
import io.surety.workload.Parcel;
import io.surety.workload.PlugStream;
import io.surety.workload.Profile;
import io.surety.workload.Schedule;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** The benchmark's uneven fleets, with keys enough for several tiles, through a kill and a pause. Set surety.test.seed for others. */
class FleetProfilesTest {
    private static final int PLUGS = 2_600;
    private static final int SECONDS = 32;
    private static final int RESEND_MS = 400;
    static final String OUTLIERS = "WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS own FROM HOP"
            + " GROUP BY window_end, home, plug), fleet AS (SELECT window_end, MEDIAN(load) AS usual FROM HOP GROUP BY window_end)"
            + " SELECT home, COUNT(*) FILTER (WHERE own > usual) AS above, COUNT(*) AS plugs"
            + " FROM plugs JOIN fleet USING (window_end) GROUP BY window_end, home";

    private final long seed = Long.getLong("surety.test.seed", 1);
    private final Homes homes = new Homes(seed, 3);
    private final Simulation simulation = homes.simulation;
    private final StreamModel model = new StreamModel(0);
    private final KnownIds ids = new KnownIds();
    private final ReplicasAgree replicas = new ReplicasAgree(8);
    private int unanswered;

    @ParameterizedTest
    @EnumSource(names = {"WILD", "UNEVEN", "SWITCH"})
    void everyNodeGivesTheTrueRows(Profile profile) {
        simulation.watchStates(replicas);
        // Only a process that starts from now on is watched.
        for (int node = 0; node < 3; node++) {
            homes.cluster.machine(node).kill();
            homes.cluster.restart(node);
        }
        homes.cluster.awaitServing();
        homes.apply(", partitions: 2", Homes.task("outliers", OUTLIERS, ""));
        StreamRoute route = simulation.await(homes.cluster.gateway(0).route("readings"));
        long start = homes.now() + 2;
        Trace trace = Trace.of(new TraceSpec(seed, profile, PLUGS / 6, PLUGS, start));
        Schedule schedule = new Schedule(trace, profile.delivery(), 200, start, start + SECONDS);
        schedule.forEachRemaining(
                parcel -> simulation.schedule(parcel.dueMs() - simulation.nowMs(), () -> send(route, trace, parcel)));

        homes.run(12);
        int killed = simulation.random().nextInt(3);
        homes.cluster.machine(killed).kill();
        homes.run(4);
        homes.cluster.restart(killed);
        homes.run(10);
        homes.cluster.machine((killed + 1) % 3).pause(2_000);
        homes.run(SECONDS);

        assertThat(unanswered).as("seed %d", seed).isZero();
        replicas.check();
        ResultQuery query = Homes.query(start + 1, start + SECONDS, ResultQuery.Rows.ALL);
        List<JsonNode> results = Results.read(homes.cluster, killed, "outliers", query);
        assertThat(results).hasSize(SECONDS).allSatisfy(this::check);
        assertThat(Results.read(homes.cluster, (killed + 1) % 3, "outliers", query))
                .isEqualTo(results);
    }

    private void check(JsonNode result) {
        Window window = model.window(result.get("window_end").asLong(), homes.windowSeconds);
        Map<Object, Window.OutlierRow> rows = new HashMap<>();
        result.get("rows")
                .forEach(row -> rows.put(
                        row.get(0).asLong(),
                        new Window.OutlierRow(row.get(1).asLong(), row.get(2).asLong())));
        assertThat(rows)
                .as("seed %d", seed)
                .isNotEmpty()
                .isEqualTo(window.outliers(window.median().orElseThrow()));
    }

    private void send(StreamRoute route, Trace trace, Parcel parcel) {
        ReadingBatch batch = new ReadingBatch(route.schema(), 0);
        var _ = trace.addReadings(parcel.second(), parcel.fromPlug(), parcel.toPlug(), batch);
        for (ReadingBatch.Part part : route.split(batch)) {
            unanswered++;
            sendUntilAnswered(route, part, new AtomicBoolean());
        }
    }

    private void sendUntilAnswered(StreamRoute route, ReadingBatch.Part part, AtomicBoolean answered) {
        if (answered.get()) {
            return;
        }
        int node = simulation.random().nextInt(3);
        if (homes.cluster.machine(node).isUp()) {
            var _ = ids.send(homes.cluster.gateway(node), route.id(), part.partition(), part.readings())
                    .thenAccept(verdicts -> {
                        unanswered -= answered.getAndSet(true) ? 0 : 1;
                        note(part.readings(), verdicts);
                    });
        }
        simulation.schedule(RESEND_MS, () -> sendUntilAnswered(route, part, answered));
    }

    private void note(ReadingBatch batch, Verdicts verdicts) {
        for (int row = 0; row < batch.size(); row++) {
            if (!verdicts.of(row).refused()) {
                var _ = model.save(Reading.of(
                        batch.longs(PlugStream.HOME)[row],
                        batch.longs(PlugStream.PLUG)[row],
                        batch.longs(PlugStream.TIME)[row],
                        batch.longs(PlugStream.LOAD)[row]));
            }
        }
    }
}
