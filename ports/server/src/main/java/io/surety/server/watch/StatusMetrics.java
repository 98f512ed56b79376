package io.surety.server.watch;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.surety.api.Achieved;
import io.surety.api.ClusterStatus;
import io.surety.api.Webhooks;
import java.util.HashMap;
import java.util.Map;

/** One status as metrics. They are made afresh for each scrape, so a deleted task leaves no series behind. */
public final class StatusMetrics {
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Map<String, Gauge> gauges = new HashMap<>();

    private final Counter results = Counter.builder()
            .name("surety_task_results_total")
            .help("A task's results since it was created, each under its worst outcome")
            .labelNames("task", "outcome")
            .withoutExemplars()
            .register(registry);

    private final long nowMs;

    private StatusMetrics(long nowMs) {
        this.nowMs = nowMs;
    }

    public static MetricSnapshots of(ClusterStatus status, long nowMs) {
        StatusMetrics metrics = new StatusMetrics(nowMs);
        metrics.addNode(status);
        status.streams()
                .forEach(stream -> metrics.addStream(stream, status.node().id()));
        status.tasks().forEach(metrics::addTask);
        status.webhooks().forEach(metrics::addWebhook);
        return metrics.registry.scrape();
    }

    private void addNode(ClusterStatus status) {
        gauge("serving", "1 if this node has caught up").set(status.serving() ? 1 : 0);
        gauge("controller", "1 if this node is the controller")
                .set(status.node().id().equals(status.controller()) ? 1 : 0);
        gauge("disk_free_bytes", "Free space under this node's data directory").set((double) status.diskFreeBytes());
        gauge("survive", "How many nodes the cluster is set to survive the loss of")
                .set(status.survive());
        gauge("can_lose", "How many nodes it could lose just now").set(status.canLose());
        gauge("missing_replicas", "Nodes that lack copies, plus 1 if there are too few nodes")
                .set(status.missingReplicas().size());
        status.nodes()
                .forEach(node -> gauge("nodes", "Nodes, as this one sees them", "state")
                        .labelValues(node.state())
                        .inc());
    }

    private void addStream(ClusterStatus.StreamStatus stream, String self) {
        gauge("partitions_led", "Partitions that this node leads", "stream")
                .labelValues(stream.name())
                .set((double) stream.partitions().stream()
                        .filter(partition -> self.equals(partition.leader()))
                        .count());
        gauge("partitions", "A stream's current partitions", "stream")
                .labelValues(stream.name())
                .set((double) stream.partitions().stream()
                        .filter(partition -> partition.state().equals("current"))
                        .count());
    }

    private void addTask(ClusterStatus.TaskStatus task) {
        gauge("task_state", "1 for the state that a task is in", "task", "state")
                .labelValues(task.name(), task.state())
                .set(1);
        set(task, "lag_seconds", "Closed seconds with no result yet", (double) task.lagSeconds());
        task.results()
                .forEach((outcome, count) ->
                        results.labelValues(task.name(), outcome).inc(count));
        Achieved recent = task.recent();
        if (recent == null) {
            return;
        }
        Gauge labels = gauge("task_recent_results", "Results of the newest 60 s of slides", "task", "label");
        labels.labelValues(task.name(), "all").set(recent.results());
        labels.labelValues(task.name(), "approximate").set(recent.approximate());
        labels.labelValues(task.name(), "degraded").set(recent.degraded());
        labels.labelValues(task.name(), "delayed").set(delaysAreOver(task, recent) ? 0 : recent.delayed());
        set(task, "rank_error", "The largest proven bound of the recent results", recent.maxRankError());
        set(task, "coverage", "The least coverage of the recent results", recent.minCoverage());
        if (recent.ceilingMs() > 0) {
            set(task, "ceiling_seconds", "When a result is due, after its window_end", recent.ceilingMs() / 1e3);
            set(task, "delay_seconds", "The longest from window_end to a recent decision", recent.maxDelayMs() / 1e3);
        }
    }

    /** A daily task's newest result stands for a day, but its delay ended when it came. */
    private boolean delaysAreOver(ClusterStatus.TaskStatus task, Achieved recent) {
        Long newest = task.newest();
        return newest != null && nowMs > (newest + Achieved.SPAN_SECONDS) * 1000 + recent.delayMs();
    }

    private void addWebhook(Webhooks.Status webhook) {
        gauge("webhook_state", "1 for the state that a webhook is in", "webhook", "state")
                .labelValues(webhook.name(), webhook.state())
                .set(1);
        gauge("webhook_lag_seconds", "Seconds of results that are not known to be sent", "webhook")
                .labelValues(webhook.name())
                .set((double) webhook.lagSeconds());
    }

    private void set(ClusterStatus.TaskStatus task, String name, String help, double value) {
        gauge("task_" + name, help, "task").labelValues(task.name()).set(value);
    }

    private Gauge gauge(String name, String help, String... labels) {
        return gauges.computeIfAbsent(
                name,
                _ -> Gauge.builder()
                        .name("surety_" + name)
                        .help(help)
                        .labelNames(labels)
                        .withoutExemplars()
                        .register(registry));
    }
}
