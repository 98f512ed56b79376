package io.surety.bench.feed;

import io.surety.client.ClusterApi;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.workload.PlugStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Some of a fleet's gateways. Each has a client of its own, and sends the homes of one range of the key hash. */
public final class Gateways implements Sink {
    private final List<Sink> clients;
    private final List<Integer> numbers;
    private final int inFleet;

    private Gateways(List<Sink> clients, int inFleet) {
        this.clients = clients;
        this.inFleet = inFleet;
        numbers = IntStream.range(0, clients.size()).boxed().toList();
    }

    /** Opens {@code count} neighbours among the fleet's gateways. */
    public static Sink open(ClusterApi api, int count, int inFleet) throws InterruptedException {
        List<Sink> clients = new ArrayList<>();
        try {
            while (clients.size() < count) {
                clients.add(new NativeSink(api));
            }
        } catch (InterruptedException | RuntimeException e) {
            clients.forEach(Sink::close);
            throw e;
        }
        return count == 1 ? clients.getFirst() : new Gateways(clients, inFleet);
    }

    @Override
    public StreamSchema schema() {
        return clients.getFirst().schema();
    }

    @Override
    public CompletableFuture<Verdicts> send(ReadingBatch batch) throws InterruptedException {
        long[] homes = batch.longs(PlugStream.HOME);
        int rows = batch.size();
        CompletableFuture<Verdicts.Builder> all = CompletableFuture.completedFuture(new Verdicts.Builder());
        for (ReadingBatch.Part part : batch.split(
                numbers, row -> Routing.equalRangeOf(Routing.hashOf(homes[row]), inFleet) % clients.size())) {
            int[] sourceRows = part.sourceRows();
            all = all.thenCombine(
                    clients.get(part.partition()).send(part.readings()),
                    (builder, verdicts) -> builder.scatter(verdicts, sourceRows));
        }
        return all.thenApply(builder -> builder.build(rows));
    }

    @Override
    public void close() {
        clients.forEach(Sink::close);
    }
}
