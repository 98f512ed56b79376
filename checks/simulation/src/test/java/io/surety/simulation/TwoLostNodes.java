package io.surety.simulation;

import java.util.List;
import java.util.stream.IntStream;

/** The manual's steps for two machines that are lost for good. */
final class TwoLostNodes {
    static final int REMOVAL_AFTER_SECONDS = 10;

    private TwoLostNodes() {}

    static void loseAndRecover(Grid grid, int lagging, int emptied, int removed) {
        lose(grid, emptied, removed);
        removeBesideAnother(grid, lagging, removed);
    }

    /** The last steps, once the other has been started. */
    static void removeBesideAnother(Grid grid, int lagging, int removed) {
        grid.nodesMayExit = true;
        if (grid.cluster.machine(removed).isUp()) {
            grid.cluster.machine(removed).kill();
        }
        supervise(grid, removed, REMOVAL_AFTER_SECONDS);
        grid.simulation.await(grid.cluster.gateway(lagging).removeNode(grid.cluster.id(removed)));
        supervise(grid, removed, 10);
        grid.cluster.awaitServing();
    }

    /** The steps in the other order, which needs a controller. Returns what the removal said might be lost. */
    static List<String> loseAndRemoveFirst(Grid grid, int lagging, int emptied, int removed) {
        lose(grid, emptied, removed);
        if (!grid.cluster.machine(lagging).isUp()) {
            grid.cluster.restart(lagging);
        }
        grid.run(REMOVAL_AFTER_SECONDS);
        List<String> warnings = grid.simulation.await(
                grid.cluster.gateway(lagging).removeNodes(List.of(grid.cluster.id(removed)), false));
        supervise(grid, removed, 10);
        grid.cluster.awaitServing();
        return warnings;
    }

    private static void lose(Grid grid, int emptied, int removed) {
        grid.nodesMayExit = true;
        grid.cluster.machine(emptied).powerLoss();
        grid.cluster.machine(emptied).disk().wipe();
        grid.cluster.machine(removed).kill();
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
