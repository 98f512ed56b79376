package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Redundancy;
import io.surety.consensus.model.Message;
import io.surety.consensus.replica.Mail;
import io.surety.mesh.Messenger;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster that is short of CPU when a stream is applied gets slower, and holds no elections for it. */
class StarvedStartTest {
    private static final int NODES = 10;
    private static final int PARTITIONS = 20;

    private final LiveCluster live = new LiveCluster(1, NODES, Redundancy.TWO);
    private final Set<Term> terms = new HashSet<>();
    private long messages;
    private int longestStallMs = 500;

    private record Term(String group, int number) {}

    @BeforeEach
    void startStarved() {
        IntStream.range(0, NODES).forEach(this::stall);
        live.simulation.runFor(4_000);
        live.simulation.network().eavesdrop((_, message) -> note(message));
        live.streamField = "partitions: " + PARTITIONS;
        live.begin("t priority: 0");
        live.simulation.runFor(5_000);
    }

    @Test
    void groupsKeepTheirFirstLeadersAndBeatMoreSlowly() {
        long starved = messagesInFourSeconds();
        assertThat(terms).hasSizeBetween(PARTITIONS, PARTITIONS * 3 / 2);

        longestStallMs = 0;
        live.simulation.runFor(11_000);
        assertThat(starved).isLessThan(messagesInFourSeconds() * 2 / 3);
        assertThat(live.delaysMs("t", () -> live.run(3))).isNotEmpty().allMatch(delayMs -> delayMs < 400);
        assertThat(live.checkedLabels("t")).endsWith("exact");
    }

    @Test
    void aLostLeaderIsStillReplaced() {
        int before = terms.size();
        live.cluster.machine(NODES - 1).pause(60_000);
        live.simulation.runFor(3_000);
        assertThat(terms).hasSizeGreaterThanOrEqualTo(before + PARTITIONS / NODES);
    }

    private long messagesInFourSeconds() {
        long before = messages;
        live.simulation.runFor(4_000);
        return messages - before;
    }

    private void note(byte[] message) {
        messages++;
        if (message[1] == Messenger.Kind.CONSENSUS.ordinal()) {
            for (Mail.Letter letter : Mail.open(TrafficMeter.bodyOf(message)).letters()) {
                if (letter.message() instanceof Message.Append append) {
                    terms.add(new Term(letter.group(), append.term()));
                }
            }
        }
    }

    private void stall(int node) {
        if (longestStallMs > 0) {
            int stallMs = live.simulation.random().nextInt(longestStallMs);
            live.cluster.machine(node).stallMain(stallMs);
            live.simulation.schedule(stallMs + live.simulation.random().nextInt(200, 600), () -> stall(node));
        }
    }
}
