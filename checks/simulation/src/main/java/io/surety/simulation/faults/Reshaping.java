package io.surety.simulation.faults;

import io.surety.protocol.ErrorCode;
import io.surety.simulation.clients.Calls;
import io.surety.simulation.setup.Dice;
import java.util.List;

/** Has nodes join and run short of CPU, so that faults strike in the middle of moves and of overloads. */
final class Reshaping {
    static final int MAX_JOINS = 2;

    private final Calls calls;
    private final Machines machines;
    private final Dice dice;
    private long overAtMs;

    Reshaping(Calls calls, Machines machines, Dice dice) {
        this.calls = calls;
        this.machines = machines;
        this.dice = dice;
    }

    /** No fault, but it has replicas move while faults strike. It is refused if the node or its successors are lost. */
    static void drain(Calls calls, int node) {
        String id = calls.cluster().id(node);
        calls.tell("drain " + id);
        calls.insist(gateway -> gateway.drainNode(id, true), _ -> {}, refusal -> {
            if (refusal.code() != ErrorCode.CONFLICT && refusal.code() != ErrorCode.NOT_FOUND) {
                throw Calls.unexpected(refusal);
            }
        });
    }

    void start(int forMs, boolean longHistory) {
        for (int join = 0; join < MAX_JOINS; join++) {
            if (dice.chance(longHistory ? 0.5 : 0.2)) {
                String zone = dice.pick(List.of("", "a"));
                calls.after(
                        dice.between(0, forMs / 2),
                        () -> calls.tell(
                                "add " + calls.cluster().id(calls.cluster().addNode(zone))));
            }
        }
        if (dice.chance(0.15)) {
            int fromMs = dice.between(0, forMs / 2);
            int untilMs = fromMs + dice.between(10_000, 20_000);
            int costUs = dice.between(80_000, 300_000);
            overAtMs = calls.nowMs() + untilMs;
            calls.after(fromMs, () -> setTaskCost(costUs));
            calls.after(untilMs, () -> setTaskCost(0));
        }
    }

    boolean over() {
        return calls.nowMs() > overAtMs;
    }

    private void setTaskCost(int us) {
        calls.tell("a slice of computing takes " + us + " us");
        machines.setOverloadCost(us);
    }
}
