package io.surety.bench.feed;

import io.surety.client.ClientOptions;
import io.surety.client.ClusterApi;
import io.surety.client.StreamWriter;
import io.surety.client.SuretyClient;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.workload.ExampleStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.json.JsonMapper;

/** The Java client with its default options. */
public final class NativeSink implements Sink {
    private final SuretyClient client;
    private final StreamWriter writer;
    private final ExampleStream stream;

    public NativeSink(ClusterApi api) throws InterruptedException {
        this(api, ExampleStream.READINGS);
    }

    public NativeSink(ClusterApi api, ExampleStream stream) throws InterruptedException {
        this.stream = stream;
        client = connect(api);
        try {
            writer = client.writer(stream.toString());
            if (!stream.fits(writer.schema())) {
                throw new IllegalArgumentException(
                        "the stream " + stream + " must have the columns that it has in examples/");
            }
        } catch (RuntimeException e) {
            client.close();
            throw e;
        }
    }

    public static SuretyClient connect(ClusterApi api) throws InterruptedException {
        String seed = JsonMapper.shared()
                .readTree(api.view())
                .requiredAt("/node/ingest")
                .asString();
        return SuretyClient.connect(List.of(seed), ClientOptions.DEFAULTS.withCredentials(api.credentials()));
    }

    @Override
    public StreamSchema schema() {
        return writer.schema();
    }

    @Override
    public CompletableFuture<Verdicts> send(ReadingBatch batch) {
        return writer.send(stream.recast(batch, writer.schema()));
    }

    @Override
    public void close() {
        client.close();
    }
}
