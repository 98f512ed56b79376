package io.surety.server;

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
    @Test
    void rowsThatWereReadBeforeAColumnWasAppendedShareNoBatchWithLaterOnes() {
        FakeGateway node = new FakeGateway();
        node.beforeIngest = CompletableFuture::new;
        EmbeddedChannel channel = new EmbeddedChannel();
        Merger merger = new Merger(new MeteredGateway(node, new PrometheusRegistry()), channel.eventLoop());
        Merger.Target target = new Merger.Target(StreamRoute.even(7, FakeGateway.SCHEMA, List.of("a"), List.of("a")));
        StreamSchema wider = FakeGateway.SCHEMA.withNullable(List.of(new Column("volts", ColumnType.BIGINT)));
        for (StreamSchema schema : List.of(FakeGateway.SCHEMA, wider, wider, FakeGateway.SCHEMA)) {
            ReadingBatch row = new ReadingBatch(schema, 1);
            row.resize(1);
            merger.save(target, row, new Send(1, false), Merger.Pace.PROMPT, Arrival.now(node));
        }
        for (int turn = 0; turn < 20; turn++) {
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            channel.runPendingTasks();
        }
        assertThat(node.batches.get()).isEqualTo(3);
    }
}
