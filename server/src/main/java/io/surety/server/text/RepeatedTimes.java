package io.surety.server.text;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.server.text.TextOptions.RepeatedHour;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Places local times that occur twice. A key's rows are in the other hour once its times turn back. */
final class RepeatedTimes {
    /** How far a regular key's gaps may differ. */
    private static final long DRIFT_MS = 15_000;

    /** A key's rows at its latest time, and how they follow those before. */
    private static final class Trail {
        long timeMs;
        int rows;
        // Between its last three times; 0 while unknown.
        long gapMs;
        long gapBeforeMs;
        long repeatMs;
        int timesInRepeat;
        int rowsBefore;
        boolean turned;
        boolean wentBack;
        boolean restarted;
        int text;
        boolean hasPlainTime;
        List<Object> lastRow = List.of();

        void add(long nextMs, boolean inRepeat) {
            if (rows == 0 || nextMs != timeMs) {
                timesInRepeat = inRepeat ? timesInRepeat + 1 : 0;
            }
            if (rows > 0 && nextMs != timeMs) {
                gapBeforeMs = gapMs;
                gapMs = Math.abs(nextMs - timeMs);
                rowsBefore = rows;
                rows = 0;
            }
            hasPlainTime |= !inRepeat;
            timeMs = nextMs;
            rows++;
        }

        /** Whether a later text's first row follows this trail. If not, the two texts may overlap. */
        boolean runsOnBy(long stepMs, long hourMs) {
            return turned ? stepMs + hourMs >= 0 : stepMs > 0;
        }

        boolean isUsualGap(long stepMs) {
            return gapMs > 0
                    && Math.abs(stepMs - gapMs) <= DRIFT_MS
                    && (gapBeforeMs == 0 || Math.abs(stepMs - gapBeforeMs) <= DRIFT_MS);
        }
    }

    private final int direction;
    private final Map<List<Object>, Trail> trails = new HashMap<>();
    private int text;

    private RepeatedTimes(int direction) {
        this.direction = direction;
    }

    /** Null if no order is stated, so that such times are refused. */
    static @Nullable RepeatedTimes inOrder(@Nullable RepeatedHour order) {
        return order == null || order == RepeatedHour.REFUSE
                ? null
                : new RepeatedTimes(order == RepeatedHour.NEWEST_FIRST ? -1 : 1);
    }

    void beginText() {
        text++;
    }

    /**
     * Takes every reading in turn. One whose time occurs twice has the earlier, and gets the later if that is meant.
     *
     * @param repeatMs how far apart the two are; 0 if its time occurs once
     * @return null, or why nothing so far tells which hour is meant
     */
    @Nullable
    String place(ReadingBatch batch, int row, long repeatMs) {
        StreamSchema schema = batch.schema();
        Trail trail = trails.computeIfAbsent(batch.keyOf(row), _ -> new Trail());
        long[] timesMs = batch.longs(schema.timeColumn());
        if (repeatMs == 0) {
            return passPlainTime(trail, timesMs[row]);
        }
        List<Object> whole =
                batch.valuesOf(row, IntStream.range(0, schema.columns().size()));
        timesMs[row] += direction < 0 ? repeatMs : 0;
        long stepMs = direction * (timesMs[row] - trail.timeMs);
        if (trail.text != text && trail.rows > 0 && !trail.runsOnBy(stepMs, repeatMs)) {
            trail = new Trail();
            trail.restarted = true;
            trails.put(batch.keyOf(row), trail);
        }
        // Past a file's end the turn is only assumed, since the next may begin before it.
        trail.wentBack &= trail.text == text;
        trail.text = text;
        boolean copiesFirstRow = trail.gapMs == 0 && whole.equals(trail.lastRow);
        if (copiesFirstRow && timesMs[row] % repeatMs == 0) {
            // On the hour, it is as likely to be an idle meter's next hourly reading.
            return "the row repeats its key's first, in an hour that occurs twice; remove it, or add an offset";
        }
        boolean near = trail.rows > 0 && Math.abs(stepMs) < 2 * repeatMs;
        boolean turnsAgain = near && trail.turned && stepMs + repeatMs < (trail.wentBack ? -repeatMs / 2 : 0);
        if (!near || !trail.turned) {
            boolean sequenced = schema.sequenceColumn() >= 0;
            trail.wentBack = near && stepMs < 0 && -stepMs < repeatMs;
            // A key that reports hourly, or less often, can pass the turn without going back.
            trail.turned = trail.wentBack
                    || (near && stepMs == 0 && !copiesFirstRow && startsOtherHour(trail, repeatMs, sequenced))
                    || (stepMs > 0 && trail.isUsualGap(stepMs + repeatMs));
        }
        trail.lastRow = whole;
        trail.repeatMs = repeatMs;
        timesMs[row] += trail.turned ? direction * repeatMs : 0;
        trail.add(timesMs[row], true);
        return turnsAgain ? "its key's times turn back twice in an hour that occurs twice; add an offset" : null;
    }

    private @Nullable String passPlainTime(Trail trail, long timeMs) {
        long localStepMs = direction * (timeMs - trail.timeMs) - trail.repeatMs;
        boolean lacksAnHour = !trail.hasPlainTime
                && !trail.turned
                && localStepMs > 0
                && (trail.restarted || localStepMs <= trail.repeatMs + DRIFT_MS);
        if (trail.text != text && direction * (timeMs - trail.timeMs) < 0) {
            // The step back into an overlap is no gap of the key's.
            trail.rows = 0;
        }
        trail.text = text;
        trail.turned = false;
        trail.add(timeMs, false);
        return lacksAnHour
                ? "its key's first rows here are in an hour that occurs twice, and never turn back;"
                        + " they need the rows before in the same file, or an offset"
                : null;
    }

    /** For a row with the time of the one before. It may also be a repeated line, or the next in a sequence. */
    private static boolean startsOtherHour(Trail trail, long repeatMs, boolean sequenced) {
        if (trail.timesInRepeat > 1 || (trail.gapMs > 0 && Math.max(trail.gapMs, trail.gapBeforeMs) <= repeatMs / 2)) {
            // A key that reports more often than hourly would have turned back, and not stood still.
            return false;
        }
        // With a sequence, a key that reports hourly has as many rows each time.
        return !sequenced || (trail.gapMs > 0 && trail.gapMs < repeatMs * 3 / 2 && trail.rows >= trail.rowsBefore);
    }
}
