package io.surety.operators.keyed.index;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Ranges of values that do not overlap. */
record ValueSet(List<Range> ranges) {
    /** Both ends belong to it. */
    record Range(long low, long high) {}

    static ValueSet of(long low, long high) {
        return new ValueSet(low <= high ? List.of(new Range(low, high)) : List.of());
    }

    boolean isEmpty() {
        return ranges.isEmpty();
    }

    ValueSet minus(ValueSet other) {
        ValueSet rest = this;
        for (Range range : other.ranges) {
            rest = rest.minus(range.low, range.high);
        }
        return rest;
    }

    ValueSet minus(long low, long high) {
        List<Range> rest = new ArrayList<>();
        for (Range range : ranges) {
            if (range.low < low) {
                rest.add(new Range(range.low, Math.min(range.high, low - 1)));
            }
            if (range.high > high) {
                rest.add(new Range(Math.max(range.low, high + 1), range.high));
            }
        }
        return new ValueSet(rest);
    }

    void write(ByteWriter out) {
        out.putVarint(ranges.size());
        ranges.forEach(range -> out.putSigned(range.low).putSigned(range.high));
    }

    static ValueSet read(ByteReader in) {
        List<Range> ranges = new ArrayList<>();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            ranges.add(new Range(in.getSigned(), in.getSigned()));
        }
        return new ValueSet(ranges);
    }
}
