package io.surety.server;

import static io.surety.server.request.Merger.Pace.OWN;
import static io.surety.server.request.Merger.Pace.UNHURRIED;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.merge.Send;
import io.surety.server.request.Arrival;
import io.surety.server.request.Merger;
import io.surety.server.watch.MeteredGateway;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MergerTest {
    private final FakeGateway node = new FakeGateway();
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final Merger merger = new Merger(new MeteredGateway(node, new PrometheusRegistry()), channel.eventLoop());
    private final Merger.Target target =
            new Merger.Target(StreamRoute.even(7, FakeGateway.SCHEMA, List.of("a"), List.of("a")));

    MergerTest() {
        node.beforeIngest = CompletableFuture::new;
        channel.freezeTime();
    }

    @Test
    void rowsThatWereReadBeforeAColumnWasAppendedShareNoBatchWithLaterOnes() {
        StreamSchema wider = FakeGateway.SCHEMA.withNullable(List.of(new Column("volts", ColumnType.BIGINT)));
        for (StreamSchema schema : List.of(FakeGateway.SCHEMA, wider, wider, FakeGateway.SCHEMA)) {
            ReadingBatch row = new ReadingBatch(schema, 1);
            row.resize(1);
            merger.save(target, row, new Send(1, false), _ -> Merger.Pace.PROMPT, Arrival.now(node));
        }
        for (int turn = 0; turn < 20; turn++) {
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            channel.runPendingTasks();
        }
        assertThat(node.batches.get()).isEqualTo(3);
    }

    @Test
    void unhurriedSendsShareABatchThatLeavesByItself() {
        for (int send = 0; send < 3; send++) {
            save(UNHURRIED, UNHURRIED);
        }
        assertThat(node.batches.get()).isZero();
        pass(Merger.UNHURRIED_MS);
        assertThat(node.batches.get()).isEqualTo(1);

        save(UNHURRIED);
        pass(Merger.UNHURRIED_MS);
        assertThat(node.batches.get()).as("though the first is unanswered").isEqualTo(2);
    }

    @Test
    void oneHurriedRowTakesThoseThatLingerAlongAtOnce() {
        save(UNHURRIED);
        save(UNHURRIED, OWN, UNHURRIED);
        assertThat(node.batches.get()).isEqualTo(1);

        save(UNHURRIED);
        assertThat(node.batches.get()).as("the hurry is over").isEqualTo(1);
        pass(1_000);
        pass(1_000);
        assertThat(node.batches.get()).isEqualTo(2);
    }

    private void save(Merger.Pace... paces) {
        ReadingBatch rows = new ReadingBatch(FakeGateway.SCHEMA, paces.length);
        rows.resize(paces.length);
        merger.save(target, rows, new Send(paces.length, false), row -> paces[row], Arrival.now(node));
        pass(0);
    }

    private void pass(long timeMs) {
        channel.advanceTimeBy(timeMs, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();
    }
}
