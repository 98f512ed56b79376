package io.surety.cli.ingest;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.server.text.Chunk;
import io.surety.server.text.TextReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends a text's chunks without waiting for each, and reports their verdicts in order. */
public final class Loader {
    private static final int MAX_PENDING_ROWS = 500_000;
    private static final int MAX_PENDING_CHUNKS = 50_000;

    private record Part(int[] rows, CompletableFuture<Verdicts> verdicts) {}

    private record Pending(Chunk chunk, List<Part> parts) {}

    private final Destination destination;
    private final @Nullable Replay replay;
    private final Report report;
    private final ArrayDeque<Pending> pending = new ArrayDeque<>();
    private int pendingRows;

    public Loader(Destination destination, @Nullable Replay replay, Report report) {
        this.destination = destination;
        this.replay = replay;
        this.report = report;
    }

    /** Returns once every row has been reported. If the text breaks off, the rows that were sent are still reported. */
    public void load(String source, TextReader reader, int chunkRows) throws IOException, InterruptedException {
        try {
            for (Chunk chunk = reader.read(chunkRows); chunk.rows() > 0; chunk = reader.read(chunkRows)) {
                pending.add(new Pending(chunk, send(chunk)));
                pendingRows += chunk.rows();
                while (pendingRows > MAX_PENDING_ROWS || pending.size() > MAX_PENDING_CHUNKS || oldestIsAnswered()) {
                    reportOldest(source);
                }
            }
        } finally {
            while (!pending.isEmpty()) {
                reportOldest(source);
            }
        }
    }

    private List<Part> send(Chunk chunk) throws InterruptedException {
        ReadingBatch readings = chunk.readings();
        long[] timesMs = readings.longs(readings.schema().timeColumn());
        Long startMs = replay == null ? null : replay.start(timesMs, readings.size());
        if (startMs != null) {
            destination.advanceClock(startMs);
        }
        List<Part> parts = new ArrayList<>();
        int from = 0;
        for (int reading = 0; replay != null && reading < readings.size(); reading++) {
            if (replay.movesClock(timesMs[reading])) {
                parts.add(send(chunk, from, reading));
                destination.advanceClock(timesMs[reading]);
                from = reading;
            }
        }
        parts.add(send(chunk, from, readings.size()));
        return parts;
    }

    private Part send(Chunk chunk, int from, int to) {
        return new Part(
                Arrays.copyOfRange(chunk.rowOfReading(), from, to),
                destination.send(
                        chunk.readings().select(IntStream.range(from, to).toArray())));
    }

    private boolean oldestIsAnswered() {
        return !pending.isEmpty()
                && pending.getFirst().parts().stream()
                        .allMatch(part -> part.verdicts().isDone());
    }

    private void reportOldest(String source) throws IOException {
        Pending oldest = pending.remove();
        pendingRows -= oldest.chunk().rows();
        Verdicts.Builder verdicts = new Verdicts.Builder();
        oldest.chunk().invalid().forEach(run -> verdicts.add(run.first(), run.verdict(), run.detail()));
        try {
            oldest.parts().forEach(part -> verdicts.scatter(part.verdicts().join(), part.rows()));
        } catch (CompletionException e) {
            throw e.getCause() instanceof SuretyException cause ? cause : e;
        }
        report.add(source, oldest.chunk(), verdicts.build(oldest.chunk().rows()));
    }
}
