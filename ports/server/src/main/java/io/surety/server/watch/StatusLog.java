package io.surety.server.watch;

import io.surety.api.Achieved;
import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Logs how a node's status changes, with the causes. In a small cluster, any one node's log tells the whole story. */
public final class StatusLog {
    private static final Logger LOG = LoggerFactory.getLogger(StatusLog.class);
    private static final long PERIOD_SECONDS = 2;
    private static final int LOOKS_A_PERIOD = 20;
    private static final long REMINDER_MS = 10_000;
    private static final String KEEPS_ITS_CONTRACT = "";

    private final BiConsumer<Level, String> out;
    private final long startedAtMs;
    private Map<String, String> troubles = Map.of();
    private List<ClusterStatus.Decision> decisions = List.of();
    private List<String> reasons = List.of();
    private CompletableFuture<?> look = CompletableFuture.completedFuture(true);
    private long remindAtMs;
    private int periodsToWait;
    private boolean serving;
    private boolean whole = true;

    StatusLog(long startedAtMs, BiConsumer<Level, String> out) {
        this.startedAtMs = startedAtMs;
        this.out = out;
    }

    public static void start(Gateway gateway, ScheduledExecutorService executor) {
        StatusLog log = new StatusLog(
                System.currentTimeMillis(), (level, line) -> LOG.atLevel(level).log(line));
        var _ = executor.scheduleWithFixedDelay(
                () -> log.lookIfDue(gateway, executor), 1, PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    /**
     * Each look is a call to the controller, so the other nodes of a large cluster look less often. It does not wait for the
     * answer, since the thread also makes room for files, which a stalled node may be waiting for.
     */
    private void lookIfDue(Gateway gateway, Executor executor) {
        if (!look.isDone() || --periodsToWait > 0) {
            return;
        }
        look = gateway.status()
                .thenAcceptAsync(
                        status -> {
                            note(status, System.currentTimeMillis());
                            boolean controls = status.node().id().equals(status.controller());
                            periodsToWait =
                                    controls ? 1 : Math.ceilDiv(status.nodes().size(), LOOKS_A_PERIOD);
                        },
                        executor);
    }

    void note(ClusterStatus status, long nowMs) {
        noteServing(status, nowMs);
        if (status.controller() == null) {
            return;
        }
        status.decisions().stream()
                .filter(decision -> decision.atMs() >= startedAtMs && !decisions.contains(decision))
                .forEach(decision -> out.accept(
                        Level.INFO,
                        "at " + Instant.ofEpochMilli(decision.atMs()) + " the controller " + decision.action() + ": "
                                + decision.cause()));
        decisions = status.decisions();
        if (whole != status.missingReplicas().isEmpty()) {
            whole = !whole;
            out.accept(
                    whole ? Level.INFO : Level.WARN,
                    whole ? "no replica is missing" : String.join("; ", status.missingReplicas()));
        }
        Map<String, String> now = new HashMap<>();
        status.tasks().forEach(task -> now.put(task.name(), noteTask(task)));
        troubles = now;
    }

    private void noteServing(ClusterStatus status, long nowMs) {
        if (status.serving() && !serving) {
            out.accept(Level.INFO, "this node has caught up, and serves");
        } else if (!status.serving() && (serving || (nowMs >= remindAtMs && !reasons.equals(status.reasons())))) {
            out.accept(serving ? Level.WARN : Level.INFO, "not caught up: " + String.join("; ", status.reasons()));
            reasons = status.reasons();
            remindAtMs = nowMs + REMINDER_MS;
        }
        serving = status.serving();
    }

    /** A trouble lasts until it has left the recent results, so that a task on the edge does not fill the log. */
    private String noteTask(ClusterStatus.TaskStatus task) {
        Achieved recent = task.recent();
        String trouble = KEEPS_ITS_CONTRACT;
        String cause = recent == null ? "" : recent.cause();
        if (task.cause() != null) {
            trouble = task.state();
            cause = task.cause();
        } else if (task.state().equals("delayed")) {
            trouble = "delayed";
            cause = "it waits for " + task.waitingFor();
        } else if (recent != null && recent.delayed() + recent.degraded() > 0) {
            trouble = recent.delayed() > 0 ? "delayed" : "degraded";
        }
        if (!trouble.equals(troubles.getOrDefault(task.name(), KEEPS_ITS_CONTRACT))) {
            if (trouble.equals(KEEPS_ITS_CONTRACT)) {
                out.accept(
                        Level.INFO, "task " + task.name() + " has recovered: no recent result is delayed or degraded");
            } else {
                out.accept(Level.WARN, "task " + task.name() + " is " + trouble + ": " + cause);
            }
        }
        return trouble;
    }
}
