package io.surety.cli;

import io.surety.api.ClusterStatus;
import io.surety.api.Redundancy;
import io.surety.cli.http.Documents;
import io.surety.client.ClusterApi;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "survive",
        description = "Set how many machines a running cluster may lose at once, and wait until it could.")
final class SurviveCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofSeconds(1);

    @Parameters(paramLabel = "N", description = "1, or 2 with five nodes or more.")
    int losses;

    @Option(
            names = "--computing",
            paramLabel = "K",
            description =
                    "How many replicas of a partition run its operators: 3, or with N = 1 also 2, which takes less CPU but leaves no spare during a fault.")
    int computing = Redundancy.ONE.computing();

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        change(cluster.api(), new Redundancy(losses, computing), System.out::println);
        return 0;
    }

    static void change(ClusterApi api, Redundancy wanted, Consumer<String> out) throws InterruptedException {
        int losses = wanted.survive();
        api.survive(losses, wanted.computing());
        out.accept("Set to survive " + losses + ". Replicas follow even if this command is interrupted.");
        Progress progress = new Progress(out);
        for (ClusterStatus status = Documents.status(api); status.canLose() < losses; status = Documents.status(api)) {
            if (status.serving() && status.survive() != losses) {
                throw new IllegalStateException("the cluster has since been set to survive " + status.survive());
            }
            progress.show("Waiting: "
                    + Wholeness.problemsOf(status).stream().findFirst().orElse("some replicas are catching up"));
            Thread.sleep(POLL);
        }
        out.accept("The cluster could now lose any " + losses + " of its nodes.");
    }
}
