package io.surety.server.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Achieved;
import io.surety.api.ClusterStatus;
import io.surety.api.ClusterStatus.Decision;
import io.surety.api.ClusterStatus.TaskStatus;
import io.surety.api.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusLogTest {
    private final List<String> lines = new ArrayList<>();
    private final StatusLog log = new StatusLog(1000, (level, line) -> lines.add(level + " " + line));

    static ClusterStatus status(List<String> reasons, List<TaskStatus> tasks, List<Decision> decisions) {
        NodeAddress node = new NodeAddress("n1", "url", "ingest", "peer");
        return new ClusterStatus(
                node,
                reasons.isEmpty(),
                reasons.isEmpty(),
                reasons,
                "c",
                true,
                1,
                3,
                120,
                1,
                "n1",
                List.of(),
                List.of(),
                tasks,
                List.of(),
                List.of(),
                decisions,
                0);
    }

    private void task(String state, int degraded, String cause) {
        Achieved recent = new Achieved(60, degraded, degraded, 0, 0, 0, 0, 0, 1, 6000, 5100, 5200, cause);
        log.note(
                status(List.of(), List.of(new TaskStatus("t", state, null, 1L, 99L, 0, "rows", recent)), List.of()), 0);
    }

    @Test
    void eachTurnOfATaskIsLoggedOnceWithItsCause() {
        task("running", 0, "");
        task("running", 1, "waited for ranks");
        task("running", 2, "waited for ranks");
        task("delayed", 2, "waited for ranks");
        task("running", 0, "");
        task("running", 0, "");
        assertThat(lines)
                .containsExactly(
                        "INFO this node has caught up, and serves",
                        "WARN task t is degraded: waited for ranks",
                        "WARN task t is delayed: it waits for rows",
                        "INFO task t has recovered: no recent result is delayed or degraded");
    }

    @Test
    void aStartingNodeSaysWhatItWaitsForNowAndThen() {
        List<Decision> decisions =
                List.of(new Decision(500, "did that", "before"), new Decision(2000, "did this", "why"));
        log.note(status(List.of("900 slides behind"), List.of(), List.of()), 2000);
        log.note(status(List.of("800 slides behind"), List.of(), decisions), 4000);
        log.note(status(List.of("400 slides behind"), List.of(), decisions), 12_000);
        assertThat(lines)
                .containsExactly(
                        "INFO not caught up: 900 slides behind",
                        "INFO at 1970-01-01T00:00:02Z the controller did this: why",
                        "INFO not caught up: 400 slides behind");
    }
}
