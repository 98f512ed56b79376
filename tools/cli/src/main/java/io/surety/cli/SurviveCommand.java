package io.surety.cli;

import io.surety.api.ClusterStatus;
import io.surety.api.Redundancy;
import io.surety.cli.http.Documents;
import io.surety.client.ClusterApi;
import io.surety.query.manifest.Durations;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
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

    @Option(
            names = "--rebuild-after",
            paramLabel = "DURATION",
            description =
                    "How long a node may be away before its replicas are rebuilt on others, from 30s to 1d. It is 2m at first, and stays as it is unless given.")
    @Nullable
    String rebuildAfter;

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        change(
                cluster.api(),
                new Redundancy(losses, computing, rebuildAfter == null ? null : secondsOf(rebuildAfter)),
                System.out::println);
        return 0;
    }

    private static int secondsOf(String duration) {
        OptionalLong millis = Durations.parseMs(duration);
        if (millis.isEmpty() || millis.getAsLong() % 1000 != 0) {
            throw new IllegalArgumentException(
                    "--rebuild-after must be whole seconds with a unit, such as 90s or 15m, not " + duration);
        }
        return Math.clamp(millis.getAsLong() / 1000, 0, Integer.MAX_VALUE);
    }

    static void change(ClusterApi api, Redundancy wanted, Consumer<String> out) throws InterruptedException {
        int losses = wanted.survive();
        if (wanted.rebuildAfterSeconds() == null) {
            api.survive(losses, wanted.computing());
        } else {
            api.survive(losses, wanted.computing(), wanted.waitSeconds());
        }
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
