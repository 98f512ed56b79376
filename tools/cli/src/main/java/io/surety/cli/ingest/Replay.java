package io.surety.cli.ingest;

import io.surety.api.ClockMove;
import io.surety.api.ClockState;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.text.Chunk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads every row, then sends them in order of time and drives the stream's manual clock. A clock cannot be put back, so it
 * does not move until all the files are known to be readable.
 */
public final class Replay implements Load {
    static final int BATCH_ROWS = 1 << 15;

    private static final ClockMove ENQUIRY = new ClockMove(null, null, new ClockMove.Progress(0, 0));
    private static final long YEAR_1973_MS = 94_694_400_000L;
    /** A trace may count from 0, but one that starts this high is a spreadsheet's days, a date's digits or another unit. */
    private static final double LONG_NUMBER = 30_000;

    /**
     * How to replay.
     *
     * @param partitions how many the stream has
     * @param maxGap the longest gap that the clock follows; null to judge that from the data
     * @param keepOpen whether to leave the last windows open
     * @param skipOld whether to go on past rows of which nothing says whether they are saved
     * @param notesDirectory where this stream's loads note what they have saved
     * @param messages told what the user should know
     */
    public record Settings(
            int partitions,
            @Nullable Duration maxGap,
            boolean keepOpen,
            boolean skipOld,
            Path notesDirectory,
            long sortMemoryBytes,
            Path sortDirectory,
            Instant wallTime,
            Consumer<String> messages) {}

    private final StreamSchema schema;
    private final Destination destination;
    private final Report report;
    private final Settings settings;
    private final TimeSorter sorter;
    private final Timeline timeline;
    private List<String> conclusion = List.of();
    private int file = -1;
    private long fileLastMs = Long.MIN_VALUE;

    public Replay(StreamSchema schema, Destination destination, Report report, Settings settings) throws IOException {
        this.schema = schema;
        this.destination = destination;
        this.report = report;
        this.settings = settings;
        timeline = new Timeline(settings.wallTime().toEpochMilli(), schema.ofTable());
        sorter = new TimeSorter(schema, settings.sortMemoryBytes(), settings.sortDirectory());
    }

    @Override
    public void add(int file, Chunk chunk) throws IOException, InterruptedException {
        for (Verdicts.Run run : chunk.invalid()) {
            // Once the clock had passed them, it would be too late to load them with the option.
            if (run.detail().contains(Chunk.TWO_WAYS)) {
                throw new IllegalArgumentException(
                        report.place(file, chunk.lineOfRow()[run.first()]) + ": " + run.detail());
            }
        }
        report.addInvalid(file, chunk);
        Batch batch = new Batch(file, chunk);
        if (batch.size() == 0) {
            return;
        } else if (file != this.file) {
            this.file = file;
            timeline.addEdge(Math.max(fileLastMs, batch.timeMs(0)));
        }
        fileLastMs = batch.timeMs(batch.size() - 1);
        for (int row = 0; row < batch.size(); row++) {
            timeline.add(batch.timeMs(row));
        }
        sorter.add(batch);
    }

    @Override
    public void finish() throws IOException, InterruptedException {
        timeline.addEdge(fileLastMs);
        Duration maxGap = settings.maxGap();
        ClockState clock = destination.moveClock(ENQUIRY);
        Timeline.Span span = timeline.span(
                clock.now() == null ? null : clock.nowMs(),
                schema.aheadMs(),
                maxGap == null ? null : maxGap.toMillis());
        if (span == null) {
            return;
        }
        if (clock.now() == null) {
            checkStart(span);
        }
        ClockState settled = LastRows.settleAll(clock, schema, destination, settings);
        try (ClockDriver driver = new ClockDriver(schema, settled, span, destination, report, settings)) {
            sorter.drainTo(driver);
            conclusion = driver.finish();
        }
    }

    @Override
    public List<String> conclusion() {
        return conclusion;
    }

    @Override
    public void close() throws IOException {
        sorter.close();
    }

    private void checkStart(Timeline.Span span) {
        long timeMs = span.middleMs();
        boolean tooOld = timeMs < YEAR_1973_MS && span.bodyMs() * 1e6 / (double) schema.timeUnitNanos() >= LONG_NUMBER;
        if (tooOld || Math.abs(timeMs) >= Timeline.YEAR_2200_MS) {
            throw new IllegalArgumentException("the times read as "
                    + (tooOld ? "dates such as " + Instant.ofEpochMilli(timeMs) : "dates that are centuries away")
                    + ". Check the stream's time_unit, or give --time-format, such as yyyyMMdd."
                    + " If they are right, start the stream's clock first.");
        }
    }
}
