package io.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.api.ClusterStatus;
import io.surety.cli.http.Documents;
import io.surety.cli.http.Tables;
import io.surety.client.ClusterApi;
import io.surety.client.ExpiredException;
import io.surety.client.Past;
import io.surety.client.Results;
import io.surety.postgres.engine.FileExport;
import io.surety.postgres.link.SqlTable;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write a stream, table or task to a Parquet or CSV file.")
final class ExportCommand implements Callable<Integer> {
    private static final int ATTEMPTS = 3;
    private static final int ATTEMPTS_AT_THE_OLDEST = 10;
    private static final Duration WAIT_TOLD_AFTER = Duration.ofSeconds(10);
    private static final int PIECE_CHARS = 1 << 18;
    private static final long PROGRESS_NS = Duration.ofSeconds(2).toNanos();

    @Parameters(paramLabel = "NAME", description = "The stream, table or task. A name that a task has means the task.")
    String name = "";

    @Option(
            names = "--out",
            paramLabel = "FILE",
            required = true,
            description = "It ends in .parquet or .csv, and appears, or is replaced, only once it is whole.")
    Path out = Path.of("");

    @Mixin
    PastRange range = new PastRange();

    @Mixin
    NodeUrls cluster = new NodeUrls();

    private volatile boolean finished;
    private long rows;
    private long incompleteResults;
    private long toldNs = System.nanoTime();

    @Override
    public Integer call() throws IOException, InterruptedException {
        FileExport.Format format = Stream.of(FileExport.Format.values())
                .filter(each -> out.toString().toUpperCase(Locale.ROOT).endsWith("." + each))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("--out must end in .parquet or .csv"));
        ExportFile file = ExportFile.of(out);
        ClusterApi api = cluster.liveNodes();
        SqlTable table = Tables.find(api, name);
        if (table.kind() == SqlTable.Kind.TASK) {
            writeResults(api, table, file.partial(), format);
        } else {
            writeSaved(api, table, file.partial(), format);
        }
        finished = true;
        file.publish();
        if (incompleteResults > 0) {
            System.err.printf(
                    Locale.ROOT, "Warning: %,d results withhold some or all of their rows.%n", incompleteResults);
        }
        System.out.printf(Locale.ROOT, "Wrote %,d rows to %s.%n", rows, out);
        return 0;
    }

    /** A reply's lines come in any order, so one that is cut short cannot be resumed. */
    private void writeSaved(ClusterApi api, SqlTable table, Path file, FileExport.Format format)
            throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            Past past = range.open(api, name);
            try (past) {
                new FileExport(table, inPieces(past::next), this::count).write(file, format);
                return;
            } catch (SuretyException e) {
                if (!e.code().retryable() || attempt == ATTEMPTS) {
                    throw e;
                }
                Progress.logWithTime("Starting again, since " + e.detail());
                rows = 0;
            }
        }
    }

    private void writeResults(ClusterApi api, SqlTable table, Path file, FileExport.Format format)
            throws IOException, InterruptedException {
        if (range.asOf != null) {
            throw new IllegalArgumentException(name + " is a task, and --as-of is for a table");
        }
        Optional<Long> until = range.until == null ? newestResult(api) : Optional.of(range.until.getEpochSecond());
        Instant from = range.from;
        long first = from == null ? Long.MIN_VALUE : Math.ceilDiv(from.toEpochMilli(), 1000);
        if (range.until != null && until.orElseThrow() < first) {
            throw new IllegalArgumentException("--until is before --from");
        } else if (until.isEmpty() || until.get() < first) {
            new FileExport(table, inPieces(Optional::empty), this::count).write(file, format);
            return;
        }
        if (range.until != null) {
            requirePast(api, until.get());
        }
        for (int attempt = 1; ; attempt++) {
            try (Results results = Results.of(api.urls(), api.credentials(), name)
                    .from(first)
                    .until(until.get())
                    .key(range.keyValues())
                    .skipEmpty()
                    .open()) {
                new FileExport(table, inPieces(() -> nextOf(results)), this::count).write(file, format);
                if (attempt > 1) {
                    System.err.println("The results before " + first + " are no longer retained.");
                }
                return;
            } catch (ExpiredException e) {
                // More may expire before the next attempt has read them.
                if (from != null || e.oldest() > until.get() || attempt == ATTEMPTS_AT_THE_OLDEST) {
                    throw e;
                }
                first = e.oldest();
                rows = 0;
                incompleteResults = 0;
            }
        }
    }

    /** As for a stream. A window that has ended is waited for, since its result is on its way. */
    private void requirePast(ClusterApi api, long until) throws InterruptedException {
        ClusterStatus status = Documents.status(api);
        Optional<BigDecimal> clock = TaskClock.of(status, name);
        if (clock.isPresent() && until > clock.get().longValue()) {
            throw new SuretyException(
                    ErrorCode.CONFLICT,
                    "--until is in the future: the clock of " + name + " shows "
                            + clock.get().longValue() + ". Leave it out to export through the newest result.");
        }
        var _ = CompletableFuture.runAsync(
                () -> {
                    if (!finished) {
                        Progress.logWithTime("Still reading, or waiting for, the results through " + until);
                    }
                },
                CompletableFuture.delayedExecutor(WAIT_TOLD_AFTER.toSeconds(), TimeUnit.SECONDS));
    }

    private Optional<Long> newestResult(ClusterApi api) throws InterruptedException {
        try (Results newest = Results.of(api.urls(), api.credentials(), name)
                .rows(Results.RowMode.NONE)
                .limit(1)
                .open()) {
            return newest.startsAtFirst() ? Optional.empty() : newest.next().map(Results.Line::windowEnd);
        }
    }

    private Optional<String> nextOf(Results results) {
        try {
            Optional<String> line = results.next().map(Results.Line::json);
            incompleteResults +=
                    line.filter(json -> json.contains("\"complete\":false")).isPresent() ? 1 : 0;
            return line;
        } catch (InterruptedException e) {
            throw new IllegalStateException("the export was interrupted", e);
        }
    }

    private static Supplier<byte[]> inPieces(Supplier<Optional<String>> lines) {
        return () -> {
            StringBuilder piece = new StringBuilder();
            while (piece.length() < PIECE_CHARS) {
                Optional<String> line = lines.get();
                if (line.isEmpty()) {
                    break;
                }
                piece.append(line.get()).append('\n');
            }
            return piece.toString().getBytes(UTF_8);
        };
    }

    private void count(long more) {
        rows += more;
        if (System.nanoTime() - toldNs >= PROGRESS_NS) {
            toldNs = System.nanoTime();
            Progress.logWithTime(String.format(Locale.ROOT, "%,d rows so far", rows));
        }
    }
}
