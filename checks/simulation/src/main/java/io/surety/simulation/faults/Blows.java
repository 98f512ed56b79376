package io.surety.simulation.faults;

import io.surety.platform.sim.SimulatedDisk;
import io.surety.simulation.clients.Calls;
import io.surety.simulation.setup.Dice;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The faults that take one node out, of which {@link Pairs} deals two at a time. */
final class Blows {
    static final List<Fault> FORGETTING = List.of(Fault.EMPTY_DISK, Fault.EMPTY_DISK, Fault.OLD_DISK);
    static final List<Fault> RESTARTING = List.of(Fault.KILL, Fault.POWER_LOSS, Fault.EMPTY_DISK, Fault.OLD_DISK);
    static final List<Fault> ANY = List.of(
            Fault.KILL,
            Fault.POWER_LOSS,
            Fault.PAUSE,
            Fault.ISOLATION,
            Fault.ONE_WAY_CUT,
            Fault.HUNG_DISK,
            Fault.EMPTY_DISK,
            Fault.OLD_DISK,
            Fault.LOST_FOR_GOOD);

    private final Calls calls;
    private final Machines machines;
    private final Dice dice;
    private final Map<Integer, SimulatedDisk.Copy> backups = new HashMap<>();
    private final Map<Fault, Long> struck = new EnumMap<>(Fault.class);
    private Runnable onStrike = () -> {};

    Blows(Calls calls, Machines machines, Dice dice) {
        this.calls = calls;
        this.machines = machines;
        this.dice = dice;
    }

    Map<Fault, Long> struck() {
        return struck;
    }

    void onStrike(Runnable listener) {
        onStrike = listener;
    }

    /** So an old disk may be of its node's last run, or of one before. */
    void backUpSome() {
        for (int node : machines.nodes()) {
            if (!backups.containsKey(node) || dice.chance(0.5)) {
                backups.put(node, machines.get(node).disk().copy());
            }
        }
    }

    void strike(Fault fault, int node, int ms) {
        calls.tell(fault + " of " + calls.cluster().id(node) + " for " + ms + " ms");
        struck.merge(fault, 1L, Long::sum);
        onStrike.run();
        List<Integer> one = List.of(node);
        SimulatedDisk disk = machines.get(node).disk();
        switch (fault) {
            case KILL -> machines.kill(node, ms);
            case POWER_LOSS -> machines.losePower(node, ms);
            case PAUSE -> machines.pause(node, ms);
            case ISOLATION -> machines.split(one, machines.allBut(one), ms);
            case ONE_WAY_CUT -> machines.cut(machines.allBut(one), one, ms);
            case HUNG_DISK -> disk.hangForces(ms);
            case EMPTY_DISK -> machines.replaceDisk(node, null, ms);
            case OLD_DISK -> machines.replaceDisk(node, backups.get(node), ms);
            case LOST_FOR_GOOD -> machines.loseForGood(node);
            default -> throw new IllegalArgumentException(fault + " is not a fault of one node");
        }
    }
}
