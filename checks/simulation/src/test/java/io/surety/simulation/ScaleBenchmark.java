package io.surety.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.surety.api.Gateway;
import io.surety.api.NodeAddress;
import io.surety.api.NodeSettings;
import io.surety.api.Redundancy;
import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.cluster.Node;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.query.Json;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import io.surety.sql.PlanReview;
import io.surety.workload.PlugStream;
import io.surety.workload.Profile;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * Runs real nodes in the simulation under a light load, and prints their messages and bytes for each slide, by cause.
 * Each partition's leader gets one batch a second, and the last node has a subscriber to outliers_1h. Arguments: the
 * path of Voltline's manifest, then one or more cluster sizes. With -Dscale.pauses=N it goes on to pause N nodes for 2 s,
 * one after another, and then to kill a zone of three, and prints the results' delays. With -Dscale.opening=MS
 * an idle link takes up to so long to open, and with -Dscale.scrapes=true every node is asked for its status each 5 s.
 * -Dscale.partitions, -Dscale.survive and -Dscale.plugs replace the usual numbers.
 */
public final class ScaleBenchmark {
    private static final int PLUGS = Integer.getInteger("scale.plugs", 20_000);
    private static final int PARTITIONS = Integer.getInteger("scale.partitions", 0);
    private static final int SURVIVE = Integer.getInteger("scale.survive", 0);
    private static final int WARM_UP_SLIDES = 9;
    private static final int SLIDES = 6;
    private static final int PAUSES = Integer.getInteger("scale.pauses", 0);
    private static final int OPENING_MS = Integer.getInteger("scale.opening", 0);
    private static final boolean SCRAPES = Boolean.getBoolean("scale.scrapes");
    private static final int SCRAPE_SECONDS = 5;
    private static final int ZONES = 3;

    private final Simulation simulation = new Simulation(1);
    private final Trace trace =
            Trace.of(new TraceSpec(77, Profile.MOVING, PLUGS / 20 * 3, PLUGS, Simulation.START_MS / 1000));
    private final List<NodeAddress> addresses;
    private final List<Gateway> gateways = new ArrayList<>();
    private final TrafficMeter meter;
    private final CpuMeter cpu = new CpuMeter();
    private final Map<String, Integer> statuses = new TreeMap<>();
    private final List<Long> delaysMs = new ArrayList<>();
    private long latenessMs;
    private long saved;
    private long results;

    private ScaleBenchmark(int nodes) {
        addresses = IntStream.rangeClosed(1, nodes)
                .mapToObj(ScaleBenchmark::addressOf)
                .toList();
        List<String> peers = addresses.stream().map(NodeAddress::peer).toList();
        meter = new TrafficMeter(peers);
        for (NodeAddress address : addresses) {
            gateways.add(Node.start(
                    meter.watch(
                            gateways.size(),
                            cpu.watch(
                                    address.id(),
                                    simulation.machine(address.peer()).boot())),
                    new NodeSettings(address, List.of(), new PlanReview())));
        }
    }

    public static void main(String[] args) throws IOException {
        ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).setLevel(Level.ERROR);
        String text = Files.readString(Path.of(args[0]));
        if (PARTITIONS > 0) {
            text = text.replace("clock: wall", "clock: wall\n    partitions: " + PARTITIONS);
        }
        Manifest manifest = ManifestCompiler.compile(text, new Manifest(List.of(), List.of()));
        for (int arg = 1; arg < args.length; arg++) {
            new ScaleBenchmark(Integer.parseInt(args[arg])).run(manifest);
        }
    }

    private static NodeAddress addressOf(int number) {
        String id = "n" + number;
        return new NodeAddress(
                id, "http://" + id + ":7400", id + ":7401", id + ":7402", PAUSES == 0 ? "" : "z" + number % ZONES);
    }

    private void run(Manifest manifest) {
        Gateway contact = gateways.getLast();
        simulation.network().openLinksSlowly(OPENING_MS);
        simulation.await(contact.form(
                addresses,
                false,
                switch (SURVIVE) {
                    case 0 -> Redundancy.usualFor(addresses.size());
                    case 1 -> Redundancy.ONE;
                    default -> Redundancy.TWO;
                }));
        simulation.runFor(2_000 + 3L * addresses.size() + 15L * OPENING_MS);
        System.out.printf("%n%d nodes, forming (totals)%n", addresses.size());
        print(1);
        latenessMs = manifest.streams().getFirst().schema().latenessMs();
        long appliedAtMs = simulation.nowMs();
        String outcome = simulation.await(
                contact.apply(manifest, false).handle((_, failure) -> failure == null ? "done" : failure.toString()));
        System.out.printf(
                "%n%d nodes, applying the manifest (totals): %s after %d ms%n",
                addresses.size(), outcome, simulation.nowMs() - appliedAtMs);
        print(1);
        simulation.runFor(5L * OPENING_MS);
        simulation.runFor(1_300 - simulation.nowMs() % 1000);
        follow(simulation.await(contact.subscribe(
                "outliers_1h",
                new ResultQuery(
                        simulation.nowMs() / 1000,
                        null,
                        ResultQuery.Rows.CHANGES,
                        Long.MAX_VALUE,
                        1,
                        List.of(),
                        false))));
        sendFor(WARM_UP_SLIDES, simulation.await(contact.route(PlugStream.NAME)));
        StreamRoute route = simulation.await(contact.route(PlugStream.NAME));
        System.out.printf("%n%d nodes, warming up (totals)%n", addresses.size());
        print(1);
        saved = 0;
        results = 0;
        sendFor(SLIDES, route);
        System.out.printf(
                "%n%d nodes, %d partitions: %d of %d readings saved and %d results delivered in %d slides%n",
                addresses.size(), route.partitionCount(), saved, SLIDES * PLUGS, results, SLIDES);
        print(SLIDES);
        if (PAUSES > 0) {
            strike(route);
        }
    }

    /** What has been measured since the last call. */
    private void print(int slides) {
        meter.print(slides);
        cpu.print(slides);
        System.out.println("statuses: " + statuses);
        meter.reset();
        cpu.reset();
        statuses.clear();
    }

    /** The subscriber's node is spared. Control nodes are paused first, and one's zone is the one that is lost. */
    private void strike(StreamRoute route) {
        int last = addresses.size() - 1;
        delaysMs.clear();
        for (int pause = 0; pause < PAUSES; pause++) {
            String victim = addresses
                    .get(pause < ZONES ? pause : simulation.random().nextInt(last))
                    .peer();
            simulation.schedule(
                    simulation.random().nextInt(1_000),
                    () -> simulation.machine(victim).pause(2_000));
            sendFor(pause < ZONES ? 4 : 2, route);
        }
        sendFor(4, route);
        printDelays("pauses");
        String zone = addresses.get((last + 1) % ZONES).zone();
        addresses.stream()
                .filter(node -> node.zone().equals(zone))
                .forEach(node -> simulation.machine(node.peer()).kill());
        sendFor(8, route);
        printDelays("a lost zone");
    }

    private void printDelays(String faults) {
        System.out.printf("%d results through %s, with delays in ms of %s%n", delaysMs.size(), faults, delaysMs);
        delaysMs.clear();
        print(1);
    }

    private void scrape(int second) {
        for (int node = second % SCRAPE_SECONDS; node < gateways.size(); node += SCRAPE_SECONDS) {
            Gateway gateway = gateways.get(node);
            simulation.schedule(simulation.random().nextInt(1_000), () -> {
                var _ = gateway.status()
                        .thenAccept(status -> statuses.merge(
                                status.serving()
                                        ? "serving, under " + status.controller()
                                        : status.reasons().getFirst().replaceAll("[0-9]+", "N"),
                                1,
                                Integer::sum));
            });
        }
    }

    private void sendFor(int seconds, StreamRoute route) {
        for (int second = 0; second < seconds; second++) {
            ReadingBatch batch = new ReadingBatch(route.schema(), PLUGS);
            trace.addReadings(simulation.nowMs() / 1000, 0, PLUGS, batch);
            for (ReadingBatch.Part part : route.split(batch)) {
                var _ = leaderOf(route, part.partition())
                        .ingest(route.id(), part.partition(), part.readings().encode())
                        .thenAccept(verdicts -> saved += part.readings().size() - verdicts.refused());
            }
            if (SCRAPES) {
                scrape((int) (simulation.elapsedMs() / 1000));
            }
            simulation.runFor(1_000);
            simulation.requireNoHalt();
        }
    }

    private Gateway leaderOf(StreamRoute route, int partition) {
        String host = route.partitions().get(partition).leader().split(":", -1)[0];
        return gateways.get(addresses.stream().map(NodeAddress::id).toList().indexOf(host));
    }

    private void follow(Subscription subscription) {
        var _ = subscription.next().thenAccept(lines -> {
            new String(lines, StandardCharsets.UTF_8).lines().forEach(line -> {
                results++;
                delaysMs.add(simulation.nowMs()
                        - Json.MAPPER.readTree(line).get("window_end").asLong() * 1000
                        - latenessMs);
            });
            simulation.schedule(0, () -> follow(subscription));
        });
    }
}
