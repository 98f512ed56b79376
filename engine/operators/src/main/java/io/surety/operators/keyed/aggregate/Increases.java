package io.surety.operators.keyed.aggregate;

import io.surety.protocol.ColumnType;

/** INCREASE. */
public final class Increases extends Steps {
    public Increases(long gapMs, ColumnType argument, ColumnType result) {
        super(gapMs, argument.scale(), result);
    }

    @Override
    void step(Lasts last, int group, long timeMs, long value, int sign) {
        long ageMs = last.ageMs(group, timeMs);
        long from = ageMs < 0 || ageMs > gapMs ? value : value < last.value(group) ? 0 : last.value(group);
        // In two parts, since their difference may not fit 64 bits.
        sums.add(group, value, sign);
        sums.addProduct(group, from, -sign);
    }
}
