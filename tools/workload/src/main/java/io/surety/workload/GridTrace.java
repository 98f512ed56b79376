package io.surety.workload;

import io.surety.protocol.ReadingBatch;
import java.util.List;

/** The table and the meters of examples/grid.yaml, for a trace's homes. Like the trace, a pure function of the second. */
public final class GridTrace {
    private static final int HOMES_PER_FEEDER = 30;
    private static final int SECONDS_BETWEEN_MOVES = 3_600;
    private static final List<String> TARIFFS = List.of("flat", "night", "dynamic");

    private final Trace trace;
    private final int feeders;

    public GridTrace(Trace trace) {
        this.trace = trace;
        feeders = Math.ceilDiv(trace.homeCount(), HOMES_PER_FEEDER);
    }

    public static String nameOf(int feeder) {
        return "feeder-" + feeder;
    }

    /** Each home moves to another once an hour, at a second of its own. */
    public int feederOf(int home, long second) {
        long id = trace.homeId(trace.firstPlug(home));
        long moves =
                Math.floorDiv(second + Math.floorMod(Dice.roll(id, 0), SECONDS_BETWEEN_MOVES), SECONDS_BETWEEN_MOVES);
        return Math.floorMod(Dice.roll(id, moves), feeders);
    }

    /** Adds rows of since, home, feeder and tariff: for every home, or for those that move in this second. */
    public void addHomes(long second, boolean all, ReadingBatch batch) {
        for (int home = 0; home < trace.homeCount(); home++) {
            int feeder = feederOf(home, second);
            if (all || feeder != feederOf(home, second - 1)) {
                int row = batch.addRow();
                batch.longs(0)[row] = second * 1000;
                batch.longs(1)[row] = trace.homeId(trace.firstPlug(home));
                batch.strings(2)[row] = nameOf(feeder);
                batch.strings(3)[row] = TARIFFS.get(home % TARIFFS.size());
            }
        }
    }

    /** Adds rows of ts, feeder and load. A meter sees 3% more than its homes, and one in fifty 25% more. */
    public void addMeters(long second, ReadingBatch batch) {
        int[] loads = new int[trace.plugCount()];
        trace.loads(second, 0, loads.length, loads);
        long[] milliwatts = new long[feeders];
        for (int home = 0; home < trace.homeCount(); home++) {
            int feeder = feederOf(home, second);
            for (int plug = trace.firstPlug(home); plug < trace.firstPlug(home + 1); plug++) {
                milliwatts[feeder] += Math.max(0, loads[plug]);
            }
        }
        for (int feeder = 0; feeder < feeders; feeder++) {
            int row = batch.addRow();
            batch.longs(0)[row] = second * 1000;
            batch.strings(1)[row] = nameOf(feeder);
            batch.longs(2)[row] = milliwatts[feeder] * (feeder % 50 == 7 ? 125 : 103) / 100;
        }
    }
}
