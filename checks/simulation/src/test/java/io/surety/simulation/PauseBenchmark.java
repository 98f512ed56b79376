package io.surety.simulation;

import java.util.List;

/**
 * Prints result delays in a simulated cluster in which some node is always paused. Arguments: the seed, the nodes, the
 * pauses, then one or more fan-ins. With a fan-in of 500 there are no combiners.
 */
public final class PauseBenchmark {
    private PauseBenchmark() {}

    public static void main(String[] args) {
        for (int arg = 3; arg < args.length; arg++) {
            LiveCluster live =
                    new LiveCluster(Long.parseLong(args[0]), Integer.parseInt(args[1]), Integer.parseInt(args[arg]));
            live.contact = live.cluster.size() - 1;
            live.start("outliers priority: 0");
            List<Long> delaysMs = live.delaysMsUnderPauses("outliers", Integer.parseInt(args[2])).stream()
                    .sorted()
                    .toList();
            System.out.printf(
                    "fan-in %s: %d results %s, delay in ms: median %d, p90 %d, p99 %d, worst %d%n",
                    args[arg],
                    delaysMs.size(),
                    live.checkedLabels("outliers").stream().distinct().toList(),
                    delaysMs.get(delaysMs.size() / 2),
                    delaysMs.get(delaysMs.size() * 9 / 10),
                    delaysMs.get(delaysMs.size() * 99 / 100),
                    delaysMs.getLast());
        }
    }
}
