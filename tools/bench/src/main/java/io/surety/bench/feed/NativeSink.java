package io.surety.bench.feed;

import io.surety.client.ClientOptions;
import io.surety.client.ClusterApi;
import io.surety.client.KeyHandle;
import io.surety.client.StreamWriter;
import io.surety.client.SuretyClient;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.workload.ExampleStream;
import io.surety.workload.PlugStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The Java client with its default options. */
public final class NativeSink implements Sink {
    private final SuretyClient client;
    private final StreamWriter writer;
    private final ExampleStream stream;

    /** By plug, each made at its first reading. Senders that race make one too many, which does no harm. */
    private final @Nullable KeyHandle[] handles;

    public NativeSink(ClusterApi api) throws InterruptedException {
        this(api, ExampleStream.READINGS);
    }

    /** Keeps a handle for each of so many plugs. */
    public NativeSink(ClusterApi api, int plugs) throws InterruptedException {
        this(api, ExampleStream.READINGS, plugs);
    }

    public NativeSink(ClusterApi api, ExampleStream stream) throws InterruptedException {
        this(api, stream, 0);
    }

    private NativeSink(ClusterApi api, ExampleStream stream, int plugs) throws InterruptedException {
        this.stream = stream;
        handles = new KeyHandle[plugs];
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
    public CompletableFuture<Verdicts> send(ReadingBatch batch, int[] plugs) {
        if (handles.length == 0) {
            return send(batch);
        }
        KeyHandle[] keys = new KeyHandle[batch.size()];
        for (int row = 0; row < keys.length; row++) {
            KeyHandle kept = handles[plugs[row]];
            keys[row] = kept != null ? kept : keep(plugs[row], batch, row);
        }
        if (batch.schema().equals(schema())) {
            return writer.send(batch, keys);
        }
        ReadingBatch values = new ReadingBatch(schema(), keys.length);
        values.resize(keys.length);
        for (int column : new int[] {PlugStream.TIME, PlugStream.LOAD}) {
            System.arraycopy(batch.longs(column), 0, values.longs(column), 0, keys.length);
        }
        return writer.send(values, keys);
    }

    private KeyHandle keep(int plug, ReadingBatch batch, int row) {
        KeyHandle handle = writer.handleOf(keyPart(batch, PlugStream.HOME, row), keyPart(batch, PlugStream.PLUG, row));
        handles[plug] = handle;
        return handle;
    }

    private Object keyPart(ReadingBatch batch, int column, int row) {
        long number = batch.longs(column)[row];
        return schema().columns().get(column).type().equals(ColumnType.VARCHAR) ? Long.toString(number) : number;
    }

    @Override
    public void close() {
        client.close();
    }
}
