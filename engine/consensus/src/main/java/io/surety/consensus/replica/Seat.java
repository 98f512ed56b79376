package io.surety.consensus.replica;

import io.surety.consensus.model.Message;
import io.surety.consensus.raft.RaftCore;

/** One group's place on a node: what every part of its replica works with. */
record Seat(String group, Host host, RaftCore core, Durability durability, Applier<?> applier) {
    /** A machine's lag counts half, since it shares its loop with other work and is often briefly behind. */
    private static final int MACHINE_DISCOUNT = 2;

    String self() {
        return host.self();
    }

    boolean isLost(String node) {
        return host.isLost().test(node);
    }

    long nowMs() {
        return host.nowMs();
    }

    void send(String to, Message message) {
        host.mail().send(to, group, message);
    }

    void sendWithNext(String to, Message message) {
        host.mail().sendWithNext(to, group, message);
    }

    /** How long this replica can be expected to keep work waiting. */
    long lagMs() {
        return Math.max(host.log().latencyMs(), applier.lagMs() / MACHINE_DISCOUNT);
    }

    /** How long its machine has kept the work in hand waiting. */
    long machineStalledMs() {
        return applier.stuckMs() / MACHINE_DISCOUNT;
    }
}
