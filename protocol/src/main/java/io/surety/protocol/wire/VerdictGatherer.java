package io.surety.protocol.wire;

import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the verdicts of rows that were split between batches. Rows that it is told nothing of were saved. */
public final class VerdictGatherer {
    private final int rows;
    private Verdicts.@Nullable Run @Nullable [] runOfRow;

    public VerdictGatherer(int rows) {
        this.rows = rows;
    }

    /** Gives a row the verdict and detail of a run from another batch. */
    public void put(int row, Verdicts.Run run) {
        if (runOfRow == null) {
            runOfRow = new Verdicts.Run[rows];
        }
        runOfRow[row] = run;
    }

    public Verdicts build() {
        List<Verdicts.Run> runs = new ArrayList<>();
        for (int row = 0; runOfRow != null && row < rows; row++) {
            Verdicts.Run run = runOfRow[row];
            if (run != null) {
                int first = row;
                while (row + 1 < rows && continues(run, runOfRow[row + 1])) {
                    row++;
                }
                runs.add(new Verdicts.Run(first, row, run.verdict(), run.detail()));
            }
        }
        return new Verdicts(rows, runs);
    }

    // Invalid rows with different causes stay apart: each cause needs its own repair.
    private static boolean continues(Verdicts.Run run, Verdicts.@Nullable Run next) {
        return next != null
                && next.verdict() == run.verdict()
                && (run.verdict() != Verdict.INVALID || next.detail().equals(run.detail()));
    }
}
