package io.surety.cli;

import io.surety.api.ClusterStatus;
import io.surety.cli.http.Documents;
import io.surety.client.ClusterApi;
import io.surety.protocol.SuretyException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Whether a cluster can spare a node. One node's view lags another's death, so each is asked about itself. */
final class Wholeness {
    private static final Duration POLL = Duration.ofMillis(500);

    private Wholeness() {}

    /** Returns one node's status, once a single round of all the nodes has found nothing wrong. */
    static ClusterStatus await(ClusterApi api, Progress progress) throws InterruptedException {
        return await(api, progress::show);
    }

    /** The same, for a listener that hears of every round. */
    static ClusterStatus await(ClusterApi api, Consumer<String> waiting) throws InterruptedException {
        while (true) {
            String problem;
            try {
                ClusterStatus status = Documents.status(api);
                List<String> problems = problemsOfAll(api, status);
                if (problems.isEmpty()) {
                    return status;
                }
                problem = problems.getFirst();
            } catch (SuretyException e) {
                if (!e.code().retryable()) {
                    throw e;
                }
                problem = e.detail();
            }
            waiting.accept("Waiting: " + problem);
            Thread.sleep(POLL);
        }
    }

    private static List<String> problemsOfAll(ClusterApi api, ClusterStatus first) throws InterruptedException {
        List<String> problems = problemsOf(first);
        for (ClusterStatus.NodeStatus node : first.nodes()) {
            if (problems.isEmpty() && !node.state().equals("removed")) {
                problems = problemsOf(Documents.status(api.at(List.of(node.url()))));
            }
        }
        return problems;
    }

    static List<String> problemsOf(ClusterStatus status) {
        List<String> problems = new ArrayList<>();
        if (!status.serving()) {
            problems.add(status.node().id() + " is not serving: " + String.join("; ", status.reasons()));
        }
        status.nodes().stream()
                .filter(node -> node.state().equals("unreachable"))
                .forEach(node -> problems.add(status.node().id() + " cannot reach " + node.id()
                        + (node.drained()
                                ? ", which is drained but counts towards the majority until it is removed"
                                : "")));
        status.nodes().stream()
                .filter(node -> node.url().isEmpty() && !node.state().equals("removed"))
                .forEach(node -> problems.add(status.node().id() + " has yet to learn where " + node.id() + " is"));
        problems.addAll(status.missingReplicas());
        if (status.survive() > 0 && status.canLose() == 0) {
            problems.add("some replicas are still catching up");
        }
        return problems;
    }
}
