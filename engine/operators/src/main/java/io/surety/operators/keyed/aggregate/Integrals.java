package io.surety.operators.keyed.aggregate;

import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.WindowAggregate.Series;

/**
 * INTEGRAL: a sum with one copy of a value for each millisecond that it holds. It is all that held before the window's end,
 * less all that held before its start.
 */
public final class Integrals extends Steps {
    // The last readings to have expired and entered are counted up to these.
    private long startMs;
    private long endMs;

    public Integrals(long gapMs, ColumnType argument, ColumnType result) {
        super(gapMs, argument.scale() + Series.SCALE_OF_SECONDS, result);
    }

    /** Once a window's readings are in, counts what holds at its edges, and adds the groups that change by that. */
    public void moveEdges(long newStartMs, long newEndMs, int groupLimit, GroupSet changed) {
        for (int group = 0; group < groupLimit; group++) {
            long gainedMs = heldMs(entered, group, newEndMs) - heldMs(entered, group, endMs);
            long lostMs = heldMs(expired, group, newStartMs) - heldMs(expired, group, startMs);
            if (gainedMs != lostMs || (gainedMs != 0 && entered.value(group) != expired.value(group))) {
                sums.add(group, entered.value(group), gainedMs);
                sums.add(group, expired.value(group), -lostMs);
                changed.add(group);
            }
        }
        startMs = newStartMs;
        endMs = newEndMs;
    }

    @Override
    void step(Lasts last, int group, long timeMs, long value, int sign) {
        long edgeMs = sign > 0 ? endMs : startMs;
        sums.add(group, last.value(group), sign * (heldMs(last, group, timeMs) - heldMs(last, group, edgeMs)));
        // In a hold, a slide can close after a result that covers it.
        if (timeMs < edgeMs) {
            sums.add(group, value, sign * Math.min(edgeMs - timeMs, gapMs));
        }
    }

    @Override
    public void write(ByteWriter out) {
        super.write(out);
        out.putSigned(startMs).putSigned(endMs);
    }

    @Override
    public void restore(ByteReader in) {
        super.restore(in);
        startMs = in.getSigned();
        endMs = in.getSigned();
    }

    private long heldMs(Lasts last, int group, long untilMs) {
        return Math.max(0, Math.min(last.ageMs(group, untilMs), gapMs));
    }
}
