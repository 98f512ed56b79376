package io.surety.simulation;

import java.util.stream.IntStream;

/** The manual's steps for two machines that are lost for good. */
final class TwoLostNodes {
    private TwoLostNodes() {}

    static void loseAndRecover(Grid grid, int lagging, int emptied, int removed) {
        grid.nodesMayExit = true;
        grid.cluster.machine(emptied).powerLoss();
        grid.cluster.machine(emptied).disk().wipe();
        grid.cluster.machine(removed).kill();
        supervise(grid, removed, 10);
        grid.simulation.await(grid.cluster.gateway(lagging).removeNode(grid.cluster.id(removed)));
        supervise(grid, removed, 10);
        grid.cluster.awaitServing();
    }

    private static void supervise(Grid grid, int removed, int seconds) {
        for (int second = 0; second < seconds; second++) {
            IntStream.range(0, grid.cluster.size())
                    .filter(node ->
                            node != removed && !grid.cluster.machine(node).isUp())
                    .forEach(grid.cluster::restart);
            grid.simulation.runFor(1_000);
        }
    }
}
