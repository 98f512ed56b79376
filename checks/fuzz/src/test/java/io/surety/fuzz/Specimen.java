package io.surety.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.api.FileSizes;
import io.surety.api.Gateway;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.Manifest;
import io.surety.simulation.SimulatedCluster;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/** A simulated cluster with streams, tasks and a few seconds of readings. */
final class Specimen {
    static final Manifest MANIFEST =
            ManifestCompiler.compile(resource("specimen.yaml"), new Manifest(List.of(), List.of()));
    static final StreamSchema READINGS = MANIFEST.streams().getFirst().schema();
    static final StreamSchema REQUESTS = MANIFEST.streams().getLast().schema();
    static final long START_SECOND = Simulation.START_MS / 1000;

    private static final int SECONDS = 4;

    final SimulatedCluster cluster;
    final Simulation simulation;
    final Gateway gateway;

    Specimen() {
        this(FileSizes.DEFAULT, (_, _) -> {});
    }

    /** The listener sees the nodes' messages, with the address that each is for. */
    Specimen(FileSizes fileSizes, BiConsumer<String, byte[]> eavesdropper) {
        cluster = new SimulatedCluster(1, 3, fileSizes);
        simulation = cluster.simulation();
        gateway = cluster.gateway(0);
        simulation.network().eavesdrop(eavesdropper);
        simulation.await(gateway.apply(MANIFEST, false));
        for (int second = 0; second < SECONDS; second++) {
            simulation.await(gateway.advanceClock("requests", simulation.nowMs()));
            send("readings", readings(simulation.nowMs() / 1000, 20));
            send("requests", requests(simulation.nowMs() / 1000, 20));
            simulation.runFor(1000);
        }
        cluster.awaitServing();
        simulation.network().eavesdrop((_, _) -> {});
    }

    /** One that has also been through the {@link Events}. */
    static Specimen eventful(FileSizes fileSizes, BiConsumer<String, byte[]> eavesdropper) {
        Specimen specimen = new Specimen(fileSizes, eavesdropper);
        specimen.simulation.network().eavesdrop(eavesdropper);
        Events.playOn(specimen);
        specimen.simulation.network().eavesdrop((_, _) -> {});
        return specimen;
    }

    static String resource(String name) {
        try (InputStream in = Objects.requireNonNull(Specimen.class.getResourceAsStream("/" + name))) {
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static ReadingBatch readings(long second, int rows) {
        ReadingBatch batch = new ReadingBatch(READINGS, rows);
        SplittableRandom random = new SplittableRandom(second);
        while (batch.size() < rows) {
            int row = batch.addRow();
            batch.longs(0)[row] = second * 1000 + random.nextInt(1000);
            batch.longs(1)[row] = row / 3;
            batch.longs(2)[row] = row % 3;
            batch.longs(3)[row] = random.nextBoolean() ? 0 : random.nextLong(1L << random.nextInt(20));
        }
        return batch;
    }

    static ReadingBatch requests(long second, int rows) {
        ReadingBatch batch = new ReadingBatch(REQUESTS, rows);
        while (batch.size() < rows) {
            int row = batch.addRow();
            batch.longs(0)[row] = second * 1000;
            batch.strings(1)[row] = "service " + row % 5;
            batch.longs(2)[row] = row;
            batch.longs(3)[row] = (long) row * row;
            if (row % 2 == 0) {
                batch.longs(4)[row] = row - 4L;
            }
        }
        return batch;
    }

    StreamRoute route(String stream) {
        return simulation.await(gateway.route(stream));
    }

    void send(String stream, ReadingBatch batch) {
        StreamRoute route = route(stream);
        route.split(batch)
                .forEach(part -> simulation.await(gateway.ingest(
                        route.id(), part.partition(), part.readings().encode())));
    }
}
