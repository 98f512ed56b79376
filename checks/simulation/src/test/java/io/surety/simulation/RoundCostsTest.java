package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.consensus.model.Message;
import io.surety.consensus.replica.Mail;
import io.surety.control.ControlCalls;
import io.surety.mesh.Envelope;
import io.surety.mesh.Messenger;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.bytes.ByteReader;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Bounds the messages and forces of a slide under a sender that has a batch for each partition every 30 ms, one after
 * another, as the Java client has. The counts repeat exactly, and each bound is about a tenth above its count.
 */
class RoundCostsTest {
    private static final int NODES = 3;
    private static final int SLIDES = 10;
    private static final int TICK_MS = 30;
    private static final int HOMES_A_TICK = 60;

    private final Homes homes = new Homes(1, NODES);
    private final Map<Messenger.Kind, Integer> messages = new EnumMap<>(Messenger.Kind.class);
    private int controlEntriesSent;
    private long ticks;
    private long unanswered;

    @Test
    void aTicksBatchesShareEnvelopesAndForces() {
        long forces = forcesASlide(1);
        assertThat(aSlide(Messenger.Kind.CONSENSUS)).as("Raft's envelopes").isLessThan(690);
        assertThat(aSlide(Messenger.Kind.REQUEST)).as("calls").isLessThan(17);
        assertThat(aSlide(Messenger.Kind.PING)).as("pings").isLessThan(88);
        assertThat(forces).as("forces").isLessThan(190);
    }

    @Test
    void tasksShareTheirCommitsAndProofs() {
        var _ = forcesASlide(20);
        assertThat(controlEntriesSent / (NODES - 1) / SLIDES)
                .as("entries of the control log")
                .isLessThan(6);
        assertThat(aSlide(Messenger.Kind.CONSENSUS)).as("Raft's envelopes").isLessThan(700);
        assertThat(aSlide(Messenger.Kind.REQUEST)).as("calls").isLessThan(17);
    }

    private long forcesASlide(int tasks) {
        homes.apply(
                ", partitions: 6",
                IntStream.range(0, tasks)
                        .mapToObj(task -> Homes.task(
                                "t" + task,
                                "SELECT PERCENTILE_DISC(0.%02d) WITHIN GROUP (ORDER BY load) AS m FROM HOP GROUP BY window_end"
                                        .formatted(task + 1),
                                ""))
                        .toArray(String[]::new));
        homes.run(5);
        tick(homes.simulation.await(homes.cluster.gateway(0).route("readings")));
        homes.simulation.runFor(8_000);
        long forcesBefore = forces();
        homes.simulation.network().eavesdrop((_, message) -> {
            ByteReader in = new ByteReader(message);
            in.skip(1);
            Messenger.Kind kind = Envelope.read(in).kind();
            messages.merge(kind, 1, Integer::sum);
            if (kind == Messenger.Kind.CONSENSUS) {
                Mail.open(in).letters().forEach(this::count);
            }
        });
        homes.simulation.runFor(SLIDES * 1_000L);
        long forces = (forces() - forcesBefore) / SLIDES;
        assertThat(unanswered).as("batches on their way").isLessThanOrEqualTo(6);
        assertThat(homes.status("t0").lagSeconds()).isLessThanOrEqualTo(1);
        return forces;
    }

    private void count(Mail.Letter letter) {
        if (letter.group().equals(ControlCalls.GROUP) && letter.message() instanceof Message.Append append) {
            controlEntriesSent += append.entries().size();
        }
    }

    private int aSlide(Messenger.Kind kind) {
        return messages.get(kind) / SLIDES;
    }

    private long forces() {
        return IntStream.range(0, NODES)
                .mapToLong(node -> homes.cluster.machine(node).disk().forces())
                .sum();
    }

    private void tick(StreamRoute route) {
        ReadingBatch batch = new ReadingBatch(route.schema(), HOMES_A_TICK);
        ticks++;
        for (int home = 0; home < HOMES_A_TICK; home++) {
            int row = batch.addRow();
            long[] cells = {homes.simulation.nowMs(), home, ticks % 40, ticks + home};
            IntStream.range(0, cells.length).forEach(column -> batch.longs(column)[row] = cells[column]);
        }
        for (ReadingBatch.Part part : route.split(batch)) {
            String leader = route.partitions().get(part.partition()).leader().split(":", -1)[0];
            unanswered++;
            homes.simulation.schedule(part.partition() * 2 / 3, () -> {
                var _ = homes.cluster
                        .gateway(homes.cluster.indexOf(leader))
                        .ingest(route.id(), part.partition(), part.readings().encode())
                        .thenAccept(verdicts -> unanswered -= verdicts.refused() == 0 ? 1 : 0);
            });
        }
        homes.simulation.schedule(TICK_MS, () -> tick(route));
    }
}
