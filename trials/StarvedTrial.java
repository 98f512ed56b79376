package io.surety.simulation;

import io.surety.consensus.replica.LeaderWatch;
import java.util.*;

/** StarvedTrial NODES MEAN_STALL_MS PATTERN SEEDS VARIANTS: result delays on starved nodes, with and without elections for silence. */
final class StarvedTrial {
    public static void main(String[] a) {
        for (String pattern : a[2].split(","))
        for (String mean : a[1].split(","))
        for (String variant : a[4].split(",")) {
            List<Long> all = new ArrayList<>(), worst = new ArrayList<>();
            int stood = 0, nodes = Integer.parseInt(a[0]);
            for (int seed = 1; seed <= Integer.parseInt(a[3]); seed++) {
                LeaderWatch.variant = 0;
                LiveCluster live = new LiveCluster(seed, nodes, io.surety.api.Redundancy.usualFor(nodes));
                live.start("t priority: 0");
                live.run(20);
                LeaderWatch.variant = Integer.parseInt(variant);
                LeaderWatch.stood = 0;
                for (int node = 0; node < nodes; node++) stall(live, node, new Random(seed * 7919L + node * 104729L), Integer.parseInt(mean), pattern);
                List<Long> delays = live.delaysMs("t", () -> {
                    if (a.length < 6) { live.simulation.runFor(60_000); return; }
                    for (int pair = 0; pair < 4; pair++) {
                        int[] struck = {1 + pair, 6 + pair};
                        for (int node : struck) live.cluster.machine(node).kill();
                        live.simulation.runFor(3_000);
                        for (int node : struck) { if (pair % 2 == 1) live.cluster.machine(node).disk().wipe(); live.cluster.restart(node); }
                        live.simulation.runFor(12_000);
                    }
                });
                all.addAll(delays.subList(1, delays.size()));
                worst.add(Collections.max(delays.subList(1, delays.size())));
                stood += LeaderWatch.stood;
            }
            Collections.sort(all);
            System.out.printf("%d nodes %s mean %s variant %s: stood %d p50 %d p90 %d worst %s%n", nodes, pattern, mean, variant, stood, all.get(all.size() / 2), all.get(all.size() * 9 / 10), worst);
        }
    }

    static void stall(LiveCluster live, int node, Random random, int mean, String pattern) {
        long ms = (long) Math.min(700, mean * random.nextExponential());
        if (live.cluster.machine(node).isUp()) if (pattern.equals("always") || live.simulation.nowMs() / 1000 % 15 < 3) live.cluster.machine(node).pause(ms);
        live.simulation.schedule(ms + random.nextInt(20, 200), () -> stall(live, node, random, mean, pattern));
    }
}
