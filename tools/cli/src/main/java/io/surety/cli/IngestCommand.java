package io.surety.cli;

import io.surety.api.ClusterStatus;
import io.surety.cli.http.Documents;
import io.surety.cli.ingest.Destination;
import io.surety.cli.ingest.Inputs;
import io.surety.cli.ingest.LiveGzip;
import io.surety.cli.ingest.Load;
import io.surety.cli.ingest.Relay;
import io.surety.cli.ingest.Replay;
import io.surety.cli.ingest.Report;
import io.surety.cli.ingest.Source;
import io.surety.cli.ingest.TableClock;
import io.surety.cli.ingest.TableStamp;
import io.surety.client.ClientOptions;
import io.surety.client.ClusterApi;
import io.surety.client.Progress;
import io.surety.client.StreamWriter;
import io.surety.client.SuretyClient;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.text.Text;
import io.surety.text.TextReader;
import io.surety.text.TextSeries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "ingest", description = "Load readings from CSV or JSON files. Exits with 3 if any row is refused.")
final class IngestCommand implements Callable<Integer> {
    private static final int SOME_REFUSED = 3;
    private static final long SORT_MEMORY_BYTES = 64 << 20;
    private static final long LEAST_GZIP_WAIT_MS = 1_000;
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    // One batch at a time for each partition, so that the earlier line always wins an identity.
    private static final ClientOptions IN_ORDER =
            ClientOptions.DEFAULTS.withBatchesInFlight(1).withGiveUpAfter(PATIENCE);

    @Parameters(index = "0", paramLabel = "STREAM", description = "The name of a stream or a table.")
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

    @Option(
            names = "--replay",
            description = "Sort all the rows by time, and drive the stream's manual clock from them.")
    boolean replay;

    @Option(names = "--keep-open", description = "With --replay: leave the last windows open, for a later load.")
    boolean keepOpen;

    @Option(
            names = "--skip-old",
            description = "With --replay: leave out old rows that a load on another machine may have saved.")
    boolean skipOld;

    @Option(
            names = "--max-gap-days",
            paramLabel = "N",
            description = "With --replay: the longest jump of the clock. Default: judged from the data.")
    @Nullable
    Integer maxGapDays;

    @Option(
            names = "--sender",
            paramLabel = "ID",
            description =
                    "Declare progress under this id, so that a stream with 'outage' holds seconds for these rows.")
    @Nullable
    String sender;

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Source> sources = files.stream().map(Source::new).toList();
        checkArguments(sources);
        ClusterApi api = cluster.wholeCluster();
        List<ClusterStatus> views = api.viewsUntilOneServes().stream()
                .map(view -> Documents.status(api, view.json()))
                .toList();
        ClusterStatus status = views.getFirst();
        List<String> seeds =
                views.stream().map(view -> view.node().ingest()).distinct().toList();
        try (SuretyClient client = SuretyClient.connect(seeds, IN_ORDER.withCredentials(api.credentials()))) {
            StreamWriter writer = client.writer(stream);
            Destination destination = Destination.of(writer, api.withPatience(PATIENCE), stream);
            checkClock(status, writer.schema());
            Report report = new Report(
                    writer.schema(),
                    sources.stream().map(Source::name).toList(),
                    refusedFile == null ? null : Files.newBufferedWriter(refusedFile));
            boolean wallClock = status.streams().stream()
                    .anyMatch(each -> each.name().equals(stream) && each.clock().equals("wall"));
            List<String> conclusion = new ArrayList<>();
            try (report;
                    Progress progress = enrol(api, wallClock);
                    Inputs inputs = inputs(sources, writer.schema(), wallClock);
                    TableStamp stamp = writer.schema().ofTable() && !replay
                            ? new TableStamp(
                                    TableClock.of(api, stream, PATIENCE),
                                    wallClock ? TableStamp.leadMs(sources, inputs, writer.schema()) : 0)
                            : null;
                    Load load = replay
                            ? new Replay(writer.schema(), destination, report, replaySettings(status, writer))
                            : Load.direct(destination, report)) {
                boolean piped = inputs.isLive(sources.getLast());
                if (progress != null && piped) {
                    inputs.follow(
                            sources.getLast(),
                            new Relay(
                                    writer.schema(),
                                    () -> client.schemaOf(stream),
                                    mayBeAwaited(status),
                                    InstantSource.system(),
                                    time -> {
                                        // A send that fails ends the load.
                                        var _ = progress.sentBefore(time, writer);
                                    }));
                }
                readAll(sources, inputs, load, writer.schema(), wallClock, stamp);
                load.finish();
                conclusion.addAll(load.conclusion());
                sources.stream()
                        .filter(source -> inputs.mayHaveBeenCut(source) && formatOf(source) == TextReader.Format.CSV)
                        .forEach(source -> conclusion.add("Warning: the last line of " + source.name()
                                + " has no line end. If its writer died there, its last value was read cut short."));
                if (progress != null) {
                    conclude(progress, writer, piped);
                }
            } catch (SuretyException e) {
                if (replay && keepOpen && e.code() == ErrorCode.OVERLOADED) {
                    System.err.println(
                            "--keep-open leaves up to the stream's ahead and lateness open. If they do not fit, declare shorter ones and load again.");
                }
                throw e;
            } finally {
                System.out.print(report.summary());
            }
            conclusion.forEach(System.err::println);
            if (!replay && report.count(Verdict.LATE) > 0) {
                System.out.println("To load old readings, declare a stream with 'clock: manual' and use --replay.");
            }
            if (replay && !keepOpen && report.count(Verdict.INVALID) > 0 && report.count(Verdict.SAVED) > 0) {
                System.err.println("A corrected row will be late if the clock has passed it."
                        + " To count it, load it with the rest into a new stream.");
            }
            return report.refused() > 0 ? SOME_REFUSED : 0;
        }
    }

    private @Nullable Progress enrol(ClusterApi api, boolean wallClock) throws InterruptedException {
        if (sender != null && !wallClock) {
            throw new IllegalArgumentException("--sender needs a wall clock, since a manual one holds nothing");
        }
        return sender == null ? null : Progress.enrol(api.withPatience(PATIENCE), stream, sender);
    }

    /** Whether seconds may have been held for an earlier run's backlog. */
    private boolean mayBeAwaited(ClusterStatus status) {
        List<ClusterStatus.SenderStatus> known = streamIn(status).senders();
        return known == null || known.stream().anyMatch(each -> each.id().equals(sender));
    }

    /** A pipe also ends when its writer crashes, which may then come back with a backlog. */
    private void conclude(Progress progress, StreamWriter writer, boolean piped) throws InterruptedException {
        if (piped) {
            System.err.println("The sender " + sender + " stays enrolled, so results may wait for it."
                    + " If it is done, send DELETE /v1/streams/" + stream + "/senders/ID.");
        } else {
            writer.flush();
            progress.leave();
        }
    }

    private void checkArguments(List<Source> sources) throws IOException {
        for (Source source : sources) {
            source.checkExists();
            layout.toOptions(source, false);
        }
        if (refusedFile != null && Files.isRegularFile(refusedFile)) {
            throw new IllegalArgumentException(refusedFile + " exists. Give --refused the name of a new file.");
        }
        if (maxGapDays != null && maxGapDays < 1) {
            throw new IllegalArgumentException("--max-gap-days must be at least 1");
        }
    }

    private void readAll(
            List<Source> sources,
            Inputs inputs,
            Load load,
            StreamSchema schema,
            boolean wallClock,
            @Nullable TableStamp stamp)
            throws IOException, InterruptedException {
        List<Text> texts = new ArrayList<>();
        for (Source source : sources) {
            texts.add(new Text(
                    formatOf(source),
                    () -> inputs.openAgain(source),
                    0,
                    layout.toOptions(source, refusedFile != null),
                    inputs.isLive(source)));
        }
        TextSeries series = new TextSeries(
                schema, texts, () -> wallClock ? OptionalLong.of(System.currentTimeMillis()) : OptionalLong.empty());
        for (int file = 0; file < sources.size(); file++) {
            inputs.read(file, sources.get(file), series, stamp, load);
        }
    }

    private TextReader.Format formatOf(Source source) {
        return Objects.requireNonNullElse(layout.format, source.formatByName());
    }

    private Inputs inputs(List<Source> sources, StreamSchema schema, boolean wallClock) throws IOException {
        Duration wait = Duration.ofMillis(Math.max(schema.latenessMs(), LEAST_GZIP_WAIT_MS));
        String held =
                "its rows have waited " + wait.toSeconds() + " s for the checksum at the end of their gzip member";
        String advice = " To send rows as they come, unchecked, put 'gzip -dc |' in front.";
        Inputs inputs = new Inputs(scratchDirectory(), new LiveGzip.Overdue(wait, () -> {
            // A table's rows may have no time yet, and a manual clock waits.
            if (wallClock && !schema.ofTable()) {
                throw new IOException(held + ", and would be late." + advice);
            }
            System.err.println("The pipe is gzipped, and " + held + "." + advice);
        }));
        for (Source source : sources) {
            inputs.keep(source, replay);
        }
        return inputs;
    }

    private Replay.Settings replaySettings(ClusterStatus status, StreamWriter writer) {
        return new Replay.Settings(
                streamIn(status).partitions().size(),
                maxGapDays == null ? null : Duration.ofDays(maxGapDays),
                keepOpen,
                skipOld,
                notesDirectory(status, writer),
                Math.min(SORT_MEMORY_BYTES, Runtime.getRuntime().maxMemory() / 8),
                scratchDirectory(),
                Instant.now(),
                System.err::println);
    }

    /** A stream's id is never used again, so a later stream of this name starts with no notes. */
    private static Path notesDirectory(ClusterStatus status, StreamWriter writer) {
        Path state = directory("XDG_STATE_HOME", System.getProperty("user.home") + "/.local/state");
        return state.resolve("surety", "replays", status.cluster() + "-" + writer.streamId());
    }

    private static Path scratchDirectory() {
        return directory("TMPDIR", System.getProperty("java.io.tmpdir"));
    }

    private static Path directory(String variable, String byDefault) {
        String named = System.getenv(variable);
        return Path.of(named == null || named.isEmpty() ? byDefault : named);
    }

    private void checkClock(ClusterStatus status, StreamSchema schema) {
        if (replay && !streamIn(status).clock().equals("manual")) {
            throw new IllegalArgumentException(
                    "--replay needs a stream with 'clock: manual', and " + stream + " has a wall clock");
        } else if (!replay
                && status.streams().stream()
                        .anyMatch(each ->
                                each.name().equals(stream) && each.clock().equals("manual") && each.now() == null)) {
            throw new IllegalStateException(
                    "the manual clock of " + stream + " has not started: " + howToStart(schema));
        }
    }

    static String howToStart(StreamSchema schema) {
        String advice = "add --replay to drive it from the data";
        return schema.ofTable()
                ? advice + ". If the rows have no time, also say from when they hold, with --set "
                        + schema.columns().get(schema.timeColumn()).name() + "=TIME"
                : advice;
    }

    private ClusterStatus.StreamStatus streamIn(ClusterStatus status) {
        return status.streams().stream()
                .filter(each -> each.name().equals(stream))
                .findFirst()
                .orElseThrow(
                        () -> SuretyException.unavailable("this node does not know the clock of " + stream + " yet"));
    }
}
