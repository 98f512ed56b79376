package io.surety.bench;

import io.surety.bench.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One fault at a time: each node is paused, then each is killed and restarted, and so on. Pairs are also emptied. */
final class Faults {
    /** What the cluster is going through. */
    enum Phase {
        PAUSE,
        KILL,
        REJOIN
    }

    private enum Blow {
        PAUSING,
        KILLING,
        EMPTYING
    }

    private static final Duration PAUSE = Duration.ofSeconds(2);
    private static final Duration DOWN = Duration.ofSeconds(3);
    private static final Duration REST = Duration.ofSeconds(2);
    /** A fault can hold up a result whose slide closed just before it. */
    private static final long REACH_BACK_MS = 200;

    /** From a close, the moments at which its result is being made. */
    private static final int EARLIEST_AIM_MS = -40;

    private static final int LATEST_AIM_MS = 30;

    private final NavigableMap<Long, Phase> phaseByStartMs = new TreeMap<>();

    void inflict(LocalCluster cluster, Settings settings, Consumer<String> progress)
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
            int atMs = fault % 2 == 0 ? random.nextInt(EARLIEST_AIM_MS, LATEST_AIM_MS) : random.nextInt(1000);
            Thread.sleep(Math.floorMod(atMs - System.currentTimeMillis(), 1000));
            List<Integer> struck = victims.get(fault % victims.size());
            Blow blow = Blow.values()[fault / victims.size() % (pairs ? 3 : 2)];
            boolean pause = blow == Blow.PAUSING;
            progress.accept(
                    "fault " + (fault + 1) + " of " + count + ": " + blow.name().toLowerCase(Locale.ROOT) + " "
                            + struck.stream().map(cluster.urls()::get).collect(Collectors.joining(" and ")));
            begin(pause ? Phase.PAUSE : Phase.KILL);
            if (pause) {
                cluster.pause(struck, PAUSE);
            } else {
                struck.forEach(cluster::kill);
                Thread.sleep(DOWN);
                begin(Phase.REJOIN);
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

    /** The phase to blame for the delay of a slide that closed at this time. */
    Optional<Phase> phaseAt(long closeMs) {
        return Optional.ofNullable(phaseByStartMs.floorEntry(closeMs + REACH_BACK_MS))
                .map(Map.Entry::getValue);
    }

    private void begin(Phase phase) {
        phaseByStartMs.put(System.currentTimeMillis(), phase);
    }
}
