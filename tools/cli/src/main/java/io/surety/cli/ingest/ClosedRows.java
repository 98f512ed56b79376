package io.surety.cli.ingest;

import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.io.IOException;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;

/**
 * Finds what became of the rows whose seconds had closed before a replay began. They come first, and none can be saved, so
 * a replay that has to stop here has changed nothing.
 */
final class ClosedRows {
    private static final String CONFLICT = "an earlier load found this reading already saved with other values";

    private final StreamSchema schema;
    private final Destination destination;
    private final Report report;
    private final LoadNotes notes;
    private final Replay.Settings settings;
    private final EarlierLoads earlier;

    /** With the notes of version 2, which excuse a row and prove nothing. */
    private final EarlierLoads claimed;

    private Batch unnoted;
    private boolean excused;

    ClosedRows(
            StreamSchema schema,
            List<Belief> beliefs,
            Destination destination,
            Report report,
            LoadNotes notes,
            Replay.Settings settings)
            throws IOException {
        this.schema = schema;
        this.destination = destination;
        this.report = report;
        this.notes = notes;
        this.settings = settings;
        earlier = new EarlierLoads(beliefs.stream().filter(Belief::isTied).toList(), schema);
        claimed = new EarlierLoads(beliefs.stream().allMatch(Belief::isTied) ? List.of() : beliefs, schema);
        unnoted = new Batch(schema);
    }

    /** Takes rows in order of time. */
    void add(Batch batch) throws IOException {
        BitSet noted = new BitSet();
        Verdicts.Builder verdicts = new Verdicts.Builder();
        for (int row = 0, found = 0; row < batch.size(); row++) {
            Verdict verdict = earlier.find(batch, row);
            if (verdict == null) {
                unnoted.add(batch, row);
            } else {
                noted.set(row);
                verdicts.add(found++, verdict, verdict.refused() ? CONFLICT : "");
            }
        }
        report.add(batch.select(noted::get), verdicts.build(noted.cardinality()));
        if (unnoted.size() >= Replay.BATCH_ROWS) {
            finish();
        }
    }

    /** Takes rows that notes of version 1 name. Those too excuse a row and prove nothing. */
    void addExcused(Batch batch) throws IOException {
        finish();
        excused = true;
        add(batch);
        finish();
        excused = false;
    }

    /** Asks the stream about those that no note has. */
    void finish() throws IOException {
        Batch batch = unnoted;
        if (batch.size() == 0) {
            return;
        }
        unnoted = new Batch(schema);
        Verdicts verdicts = InFlight.await(destination.send(batch.readings));
        notes.add(batch, verdicts);
        BitSet skipped = new BitSet();
        Verdicts.Builder rest = new Verdicts.Builder();
        int skips = 0;
        for (Verdicts.Run run : verdicts.runs()) {
            for (int row = run.first(); row <= run.last(); row++) {
                long timeMs = batch.timeMs(row);
                boolean known = !run.forgotten() || earlier.accountFor(timeMs);
                boolean named = !known && (excused || claimed.find(batch, row) != null);
                if (known || (!named && claimed.accountFor(timeMs))) {
                    rest.add(row - skips, run.verdict(), run.detail());
                } else if (named || settings.skipOld()) {
                    skipped.set(row);
                    skips++;
                } else {
                    throw unknown(batch, row);
                }
            }
        }
        report.addSkipped(skips);
        report.add(batch.select(row -> !skipped.get(row)), rest.build(batch.size() - skips));
    }

    private IllegalStateException unknown(Batch batch, int row) {
        return new IllegalStateException("nothing was loaded, since it is unknown whether "
                + report.place(batch.file(row), batch.line(row)) + " (" + Instant.ofEpochMilli(batch.timeMs(row))
                + ") is saved. The stream's clock is too far past it, and no load that is noted here took it there."
                + " If a load began on another machine, resume it there, or copy its notes to "
                + settings.notesDirectory() + ". Or add --skip-old, to leave out such rows and load the rest.");
    }
}
