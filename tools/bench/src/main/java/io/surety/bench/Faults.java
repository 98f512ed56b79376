package io.surety.bench;

import io.surety.bench.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One fault at a time: each node is paused, then each is killed and restarted, and so on. Pairs are also emptied. */
record Faults(Settings settings, Consumer<String> progress) implements Ordeal {
    private enum Blow {
        PAUSING,
        KILLING,
        EMPTYING
    }

    private static final Duration PAUSE = Duration.ofSeconds(2);
    private static final Duration DOWN = Duration.ofSeconds(3);
    private static final Duration REST = Duration.ofSeconds(2);

    @Override
    public void inflict(LocalCluster cluster, Session session, Phases phases, Report report)
            throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom(settings.seed());
        boolean pairs = settings.scenario() == Scenario.PAIRS;
        int count = settings.faults();
        int nodes = cluster.urls().size();
        List<List<Integer>> victims = pairs
                ? pairs(nodes, Math.ceilDiv(count, Blow.values().length), random)
                : IntStream.range(0, nodes).mapToObj(List::of).toList();
        for (int fault = 0; fault < count; fault++) {
            // A fault costs most when it strikes at a close, so every other one is aimed there.
            Thread.sleep(REST);
            if (fault % 2 == 0) {
                Phases.awaitClose(random);
            } else {
                Thread.sleep(Math.floorMod(random.nextInt(1000) - System.currentTimeMillis(), 1000));
            }
            List<Integer> struck = victims.get(fault % victims.size());
            Blow blow = Blow.values()[fault / victims.size() % (pairs ? 3 : 2)];
            boolean pause = blow == Blow.PAUSING;
            progress.accept(
                    "fault " + (fault + 1) + " of " + count + ": " + blow.name().toLowerCase(Locale.ROOT) + " "
                            + struck.stream().map(cluster.urls()::get).collect(Collectors.joining(" and ")));
            phases.begin(pause ? "pause" : "kill");
            if (pause) {
                cluster.pause(struck, PAUSE);
            } else {
                struck.forEach(cluster::kill);
                Thread.sleep(DOWN);
                phases.begin("rejoin");
                for (int node : struck) {
                    if (blow == Blow.EMPTYING) {
                        cluster.wipe(node);
                    }
                    cluster.restart(node);
                }
            }
            cluster.awaitServing();
        }
        Thread.sleep(REST);
    }

    /** Every pair in order, or a sample if that would be too many. */
    private static List<List<Integer>> pairs(int nodes, int most, SplittableRandom random) {
        List<List<Integer>> pairs = IntStream.range(0, nodes)
                .boxed()
                .flatMap(one -> IntStream.range(one + 1, nodes).mapToObj(other -> List.of(one, other)))
                .collect(Collectors.toCollection(ArrayList::new));
        if (most >= pairs.size()) {
            return pairs;
        }
        Collections.shuffle(pairs, random);
        return pairs.subList(0, most);
    }
}
