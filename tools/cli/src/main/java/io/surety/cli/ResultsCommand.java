package io.surety.cli;

import io.surety.api.ClusterStatus;
import io.surety.cli.http.Documents;
import io.surety.client.ClusterApi;
import io.surety.client.Results;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "results", description = "Follow a task's results, in order, from whichever node has them.")
final class ResultsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "TASK", description = "The task's name.")
    String task = "";

    @Option(names = "--format", paramLabel = "NAME", description = "table (the default), csv or json.")
    ResultPrinter.Format format = ResultPrinter.Format.TABLE;

    @Option(names = "--from", paramLabel = "WINDOW_END", description = "The first result. Default: the newest.")
    @Nullable
    Long from;

    @Option(names = "--until", paramLabel = "WINDOW_END", description = "The last result. Default: go on.")
    long until = Long.MAX_VALUE;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after this many results.")
    long limit = Long.MAX_VALUE;

    @Option(names = "--step", paramLabel = "N", description = "Every Nth second only.")
    long step = 1;

    @Option(
            names = "--rows",
            paramLabel = "MODE",
            description = "all (the default), changes or none. Among changes, a result marked whole replaces all rows.")
    Results.RowMode rows = Results.RowMode.ALL;

    @Option(
            names = "--key",
            paramLabel = "VALUE",
            split = ",",
            description = "Only the rows whose keys start with these values. Write a comma inside one as %%2C.")
    List<String> key = List.of();

    @Option(
            names = "--share",
            paramLabel = "I/N",
            description = "Only share I, from 0, of N disjoint shares of the rows.")
    String share = "0/1";

    @Option(names = "--skip-empty", description = "Leave out results with no rows, unless they remove some.")
    boolean skipEmpty;

    @Option(names = "--show", paramLabel = "N", description = "Rows that a table shows of each result. Default: 20.")
    int rowsShown = 20;

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (format == ResultPrinter.Format.CSV && rows != Results.RowMode.ALL) {
            throw new IllegalArgumentException("CSV holds whole rows only. Use --format json with that --rows.");
        }
        ResultPrinter printer = new ResultPrinter(format, rowsShown);
        boolean any = false;
        try (Results results = subscription().open()) {
            while (!System.out.checkError()) {
                Optional<Results.Line> line = results.next();
                if (line.isEmpty()) {
                    break;
                }
                any = true;
                String json = line.get().json();
                System.out.print(
                        rows == Results.RowMode.CHANGES
                                ? printer.renderChanges(json, line.get().whole())
                                : printer.render(json));
            }
        }
        if (!any) {
            explainAnEarlyRange();
        }
        return 0;
    }

    private void explainAnEarlyRange() throws IOException, InterruptedException {
        for (ClusterStatus.TaskStatus each :
                Documents.status(cluster.wholeCluster()).tasks()) {
            if (each.name().equals(task) && each.first() != null && until < each.first()) {
                System.err.println(
                        "The first result of " + task + " is at " + each.first() + ", which is after --until.");
                return;
            }
        }
        if (from == null && !skipEmpty) {
            System.err.println("There is no result from the newest through --until. For earlier ones, give --from.");
        }
    }

    private Results.Builder subscription() throws IOException, InterruptedException {
        Matcher shareOf = Pattern.compile("([0-9]{1,6})/([0-9]{1,6})").matcher(share);
        if (!shareOf.matches()) {
            throw new IllegalArgumentException("--share must be I/N, such as 0/4, not '" + share + "'");
        }
        ClusterApi api = cluster.wholeCluster();
        Results.Builder builder = Results.of(api.urls(), api.credentials(), task)
                .until(until)
                .limit(limit)
                .step(step)
                .rows(rows)
                .share(Integer.parseInt(shareOf.group(1)), Integer.parseInt(shareOf.group(2)))
                .key(key.stream().map(value -> value.replaceAll("%2[Cc]", ",")).toArray(String[]::new));
        if (from != null) {
            builder.from(from);
        }
        return skipEmpty ? builder.skipEmpty() : builder;
    }
}
