package io.surety.cli;

import io.surety.api.Outcome;
import io.surety.api.RecordReport;
import io.surety.cli.http.Documents;
import io.surety.query.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "record",
        description = "Show how often each contract was kept and why not, with refusals and node events.")
final class RecordCommand implements Callable<Integer> {
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss").withZone(ZoneId.systemDefault());

    private record Named(RecordReport.Tally tally, RecordReport.Incident incident) {}

    @Option(names = "--days", paramLabel = "N", description = "How many days to look back: 7.")
    int days = 7;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            description = "Look back from a time such as 2027-01-04T00:00:00Z: now.")
    Instant until = Instant.now();

    @Option(names = "--json", description = "Print all of it as JSON, with the counts of each hour.")
    boolean json;

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (days < 1) {
            throw new IllegalArgumentException("--days must be at least 1, not " + days);
        }
        long from = Math.max(0, until.minus(Duration.ofDays(days)).getEpochSecond());
        // A time on the hour does not ask for the hour that it starts.
        RecordReport record =
                Documents.record(cluster.api(), from, until.minusMillis(1).getEpochSecond());
        if (json) {
            System.out.println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(record));
        } else {
            print(record);
        }
        return 0;
    }

    /** Such as "3 late, 1 invalid", the largest first; null if all are 0. */
    static @Nullable String listed(Map<String, Long> counts) {
        String text = counts.entrySet().stream()
                .filter(count -> count.getValue() > 0)
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .map(count -> count.getValue() + " " + count.getKey())
                .collect(Collectors.joining(", "));
        return text.isEmpty() ? null : text;
    }

    private static void print(RecordReport record) {
        System.out.println("From " + time(record.fromMs()) + " to " + time(record.untilMs()) + " (" + TIME.getZone()
                + ")" + (record.tasks().isEmpty() ? ", no results." : "."));
        new Table("task", "kept", "results")
                .print(record.tasks(), (table, task) -> table.add(name(task), keptShare(task), listed(task.counts())));
        printIncidents(record.tasks(), new Table("from", "to", "task", "not kept", "cause"));
        new Table("stream", "refused", "reasons")
                .print(
                        record.streams(),
                        (table, stream) -> table.add(name(stream), stream.unit(), listed(stream.counts())));
        printIncidents(record.streams(), new Table("from", "to", "stream", "refused", "such as"));
        new Table("at", "node", "event")
                .print(
                        record.nodeEvents(),
                        (table, event) -> table.add(time(event.atMs()), event.node(), event.event()));
    }

    private static void printIncidents(List<RecordReport.Tally> tallies, Table headings) {
        headings.print(
                tallies.stream()
                        .flatMap(tally -> tally.incidents().stream().map(incident -> new Named(tally, incident)))
                        .sorted(Comparator.comparingLong(named -> named.incident.fromMs()))
                        .toList(),
                (table, named) -> table.add(
                        time(named.incident.fromMs()),
                        time(named.incident.untilMs()),
                        name(named.tally),
                        named.incident.count() + " " + named.incident.what()
                                + (named.tally.unit().equals("requests") ? " (whole requests)" : ""),
                        named.incident.cause()));
    }

    /** Rounded down, so that only all is 100%. */
    private static String keptShare(RecordReport.Tally task) {
        long all = task.counts().values().stream().mapToLong(Long::longValue).sum();
        return BigDecimal.valueOf(task.counts().getOrDefault(Outcome.KEPT.wireName(), 0L))
                        .movePointRight(2)
                        .divide(BigDecimal.valueOf(all), 3, RoundingMode.DOWN)
                        .stripTrailingZeros()
                        .toPlainString()
                + "%";
    }

    private static String name(RecordReport.Tally tally) {
        return tally.name().isEmpty() ? "(unknown)" : tally.name() + (tally.deleted() ? " (deleted)" : "");
    }

    private static String time(long ms) {
        return TIME.format(Instant.ofEpochMilli(ms));
    }
}
