package io.surety.cli;

import io.surety.client.ClusterApi;
import io.surety.client.Query;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "query", description = "Print the results that a task with some SQL would have given in the past.")
final class QueryCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SQL", description = "A query, as in a task.")
    String sql = "";

    @Option(
            names = "--from",
            required = true,
            paramLabel = "WINDOW_END",
            converter = PastRange.Time.class,
            description = "The first result, in epoch seconds or ISO 8601 with an offset.")
    Instant from = Instant.EPOCH;

    @Option(
            names = "--until",
            required = true,
            paramLabel = "WINDOW_END",
            converter = PastRange.Time.class,
            description = "The last result.")
    Instant until = Instant.EPOCH;

    @Option(names = "--format", paramLabel = "NAME", description = "table (the default), csv or json.")
    ResultPrinter.Format format = ResultPrinter.Format.TABLE;

    @Option(names = "--show", paramLabel = "N", description = "Rows that a table shows of each result. Default: 20.")
    int rowsShown = 20;

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ResultPrinter printer = new ResultPrinter(format, rowsShown);
        ClusterApi api = cluster.liveNodes();
        long first = Math.ceilDiv(from.toEpochMilli(), 1000);
        try (Query query = Query.of(api.urls(), api.credentials(), sql, first, until.getEpochSecond())) {
            Optional<String> line = query.next();
            if (line.isEmpty()) {
                System.err.println("No window of this query ends from --from through --until.");
            }
            for (; line.isPresent() && !System.out.checkError(); line = query.next()) {
                System.out.print(printer.render(line.get()));
            }
        }
        return 0;
    }
}
