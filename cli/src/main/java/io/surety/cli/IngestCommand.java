package io.surety.cli;

import io.surety.cli.http.Documents;
import io.surety.cli.ingest.Destination;
import io.surety.cli.ingest.Loader;
import io.surety.cli.ingest.Replay;
import io.surety.cli.ingest.Report;
import io.surety.cli.ingest.Source;
import io.surety.client.ClientOptions;
import io.surety.client.ClusterApi;
import io.surety.client.StreamWriter;
import io.surety.client.SuretyClient;
import io.surety.cluster.api.ClusterStatus;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.server.text.TextOptions;
import io.surety.server.text.TextReader;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "ingest", description = "Load readings from CSV or NDJSON files. Exits with 3 if any row is refused.")
final class IngestCommand implements Callable<Integer> {
    private static final int SOME_REFUSED = 3;
    private static final int MANY_CLOCK_MOVES = 1000;
    private static final int CHUNK_ROWS = 1 << 15;
    // One batch at a time for each partition, so that the earlier line always wins an identity.
    private static final ClientOptions IN_ORDER =
            ClientOptions.DEFAULTS.withBatchesInFlight(1).withGiveUpAfter(Duration.ofMinutes(1));

    @Parameters(index = "0", paramLabel = "STREAM", description = "The stream's name.")
    String stream = "";

    @Parameters(
            index = "1..*",
            paramLabel = "FILE",
            description = "Files, gzipped or not. Default, or -: standard input.")
    List<String> files = List.of("-");

    @Mixin
    FileLayout layout = new FileLayout();

    @Option(
            names = "--refused",
            paramLabel = "FILE",
            description = "Write the refused rows to this new CSV file, with their reasons.")
    @Nullable
    Path refusedFile;

    @Option(names = "--replay", description = "Drive the stream's manual clock from the times in the data.")
    boolean replay;

    @Option(names = "--keep-open", description = "With --replay: leave the last seconds open, for a later load.")
    boolean keepOpen;

    @Option(
            names = "--max-gap-days",
            paramLabel = "N",
            description = "With --replay: the longest jump of the clock. Default: 7.")
    int maxGapDays = 7;

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        TextOptions options = layout.toOptions(refusedFile != null);
        List<Source> sources = files.stream().map(Source::new).toList();
        checkArguments(sources);
        ClusterApi api = cluster.wholeCluster();
        ClusterStatus status = Documents.status(api);
        try (SuretyClient client =
                SuretyClient.connect(List.of(status.node().ingest()), IN_ORDER.withCredentials(api.credentials()))) {
            StreamWriter writer = client.writer(stream);
            StreamSchema schema = writer.schema();
            Destination destination = Destination.of(writer, api, stream);
            checkClock(status);
            Replay clock = replay ? new Replay(schema, manualClockMs(status), Duration.ofDays(maxGapDays)) : null;
            Report report = new Report(schema, refusedFile == null ? null : Files.newBufferedWriter(refusedFile));
            try (report) {
                Loader loader = new Loader(destination, clock, report);
                for (Source source : sources) {
                    load(source, loader, schema, options);
                }
                if (clock != null && !keepOpen) {
                    clock.closeLastSecond(destination);
                }
            } finally {
                System.out.print(report.summary());
            }
            if (clock != null && clock.pastGap() > 0) {
                System.out.println("The clock did not follow " + clock.pastGap() + " rows that lie over " + maxGapDays
                        + " days ahead. If their times are right, load again with a larger --max-gap-days.");
            }
            if (clock != null && clock.moves() > MANY_CLOCK_MOVES) {
                System.out.println("The load waited for the clock " + clock.moves()
                        + " times. A stream with a larger 'ahead' loads faster.");
            }
            if (!replay && report.count(Verdict.LATE) > 0) {
                System.out.println("To load old readings, declare a stream with 'clock: manual' and use --replay.");
            }
            return report.refused() > 0 ? SOME_REFUSED : 0;
        }
    }

    private void checkArguments(List<Source> sources) throws IOException {
        for (Source source : sources) {
            source.checkExists();
        }
        if (refusedFile != null && Files.isRegularFile(refusedFile)) {
            throw new IllegalArgumentException(refusedFile + " exists. Give --refused the name of a new file.");
        }
        if (maxGapDays < 1) {
            throw new IllegalArgumentException("--max-gap-days must be at least 1");
        }
    }

    private void load(Source source, Loader loader, StreamSchema schema, TextOptions options)
            throws IOException, InterruptedException {
        TextReader.Format format = Objects.requireNonNullElse(layout.format, source.formatByName());
        try (InputStream in = source.open()) {
            // A row from a pipe must not go late while it waits for others. The client merges the small sends.
            loader.load(
                    source.name(),
                    TextReader.open(format, in, schema, options),
                    source.live() && !replay ? 1 : CHUNK_ROWS);
        } catch (SuretyException e) {
            throw new SuretyException(e.code(), source.name() + ": " + e.detail());
        } catch (IOException e) {
            throw new IOException(
                    source.name() + ": " + Objects.requireNonNullElse(e.getMessage(), "it ends too soon"), e);
        }
    }

    private void checkClock(ClusterStatus status) {
        if (!replay
                && status.streams().stream()
                        .anyMatch(each ->
                                each.name().equals(stream) && each.clock().equals("manual") && each.now() == null)) {
            throw new IllegalStateException(
                    "the manual clock of " + stream + " has not started: add --replay to drive it from the data");
        }
    }

    private @Nullable Long manualClockMs(ClusterStatus status) {
        ClusterStatus.StreamStatus found = status.streams().stream()
                .filter(each -> each.name().equals(stream))
                .findFirst()
                .orElseThrow(
                        () -> SuretyException.unavailable("this node does not know the clock of " + stream + " yet"));
        if (!found.clock().equals("manual")) {
            throw new IllegalArgumentException(
                    "--replay needs a stream with 'clock: manual', and " + stream + " has a wall clock");
        }
        BigDecimal now = found.now();
        return now == null ? null : now.movePointRight(3).longValue();
    }
}
