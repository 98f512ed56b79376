package io.surety.bench.feed;

import io.surety.bench.cluster.Admin;
import io.surety.client.StreamWriter;
import io.surety.client.SuretyClient;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.workload.PlugStream;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** The Java client with its default options. */
public final class NativeSink implements Sink {
    private final SuretyClient client;
    private final StreamWriter writer;

    public NativeSink(Admin admin) throws IOException, InterruptedException {
        client = SuretyClient.connect(admin.ingestAddresses());
        try {
            writer = client.writer(PlugStream.NAME);
            if (!writer.schema().columns().equals(PlugStream.SCHEMA.columns())) {
                throw new IllegalArgumentException(
                        "the stream " + PlugStream.NAME + " must have the columns of examples/voltline.yaml");
            }
        } catch (RuntimeException e) {
            client.close();
            throw e;
        }
    }

    @Override
    public StreamSchema schema() {
        return writer.schema();
    }

    @Override
    public CompletableFuture<Verdicts> send(ReadingBatch batch) {
        return writer.send(batch);
    }

    @Override
    public void close() {
        client.close();
    }
}
