package io.surety.operators.keyed;

import io.surety.operators.keyed.index.ValueIndexes;
import io.surety.platform.Disk;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;

/** A simulated disk for indexes. Each call gives them as a node has them after a start. */
public final class IndexDisk {
    private final SimulatedMachine machine = new Simulation(0).machine("node");
    private final Disk disk = machine.boot().disk();

    public ValueIndexes indexes() {
        return new ValueIndexes(disk, "index");
    }

    ValueIndexes indexes(int runEntries) {
        return new ValueIndexes(disk, "index", runEntries);
    }

    public SimulatedDisk faults() {
        return machine.disk();
    }
}
