package io.surety.cluster.control;

import io.surety.cluster.net.Codec;
import io.surety.operators.Globals;
import io.surety.operators.rows.RowView;
import io.surety.protocol.HashRange;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.query.plan.QueryPlan;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What was decided about a run of results. In a task's results feed it stands at the run's last slide, so a jump of
 * years has one.
 *
 * @param ceilingMs 0 where ceilings do not apply
 * @param declaredError the rank error that needs no fallback
 * @param cause why results of the run are delayed or degraded, if any are
 * @param failure what the partitions or the gather reported; see {@link #failureAt}
 * @param countedReadings the partitions' count, for a lone result whose globals have none
 */
public record ResultHeader(
        long decidedAtMs,
        long ceilingMs,
        double declaredError,
        String cause,
        Coverage coverage,
        @Nullable String failure,
        long countedReadings) {
    /** It follows the fields of version 1, whose headers end there. */
    private static final int VERSION = 2;

    private static final Codec<List<Long>> NUMBERS = Codec.LONG.list();
    private static final Codec<List<Withheld>> WITHHELD = new Codec<Withheld>(
                    (out, withheld) -> out.putVarint(withheld.partition)
                            .putVarint(withheld.keys.from())
                            .putVarint(withheld.keys.to()),
                    in -> new Withheld(in.getCount(Integer.MAX_VALUE), new HashRange(in.getVarint(), in.getVarint())))
            .list();

    /** Rows that a result goes without. The keys say which, since the root may not have known that the partition had split. */
    public record Withheld(int partition, HashRange keys) {}

    /**
     * Which partitions' rows a result has.
     *
     * @param rowCounts by partition number, its rows, or its last known ones if withheld; empty for a task that never withholds
     * @param share the label's {@code coverage}
     */
    public record Coverage(List<Withheld> withheld, List<Long> rowCounts, double share) {
        /** Row counts alone would overlook a withheld partition whose keys are new. */
        public static Coverage of(List<Withheld> withheld, List<Long> rowCounts) {
            long missing =
                    withheld.stream().mapToLong(part -> part.keys.width()).sum();
            double ofKeys = 1 - (double) missing / HashRange.ALL.width();
            return new Coverage(withheld, rowCounts, Math.min(ofKeys, shareOfRows(withheld, rowCounts, ofKeys)));
        }

        public boolean complete() {
            return withheld.isEmpty();
        }

        public boolean withholds(HashRange keys) {
            return withheld.stream().anyMatch(part -> part.keys.contains(keys));
        }

        private static double shareOfRows(List<Withheld> withheld, List<Long> rowCounts, double withNoRows) {
            if (withheld.isEmpty()) {
                return 1;
            }
            long all = rowCounts.stream().mapToLong(Long::longValue).sum();
            long missing = withheld.stream()
                    .mapToLong(part -> rowCounts.get(part.partition))
                    .sum();
            return all == 0 ? withNoRows : (double) (all - missing) / all;
        }
    }

    /** Why one of the run's results fails, for every subscriber; null if it does not. */
    public @Nullable String failureAt(QueryPlan plan, long windowEnd, Globals globals) {
        try {
            return RowView.failureOf(plan, windowEnd, globals, failure);
        } catch (RuntimeException defect) {
            // Every reader of the result meets the same exception.
            return "internal error: " + defect;
        }
    }

    public long slideReadings(Globals globals) {
        return globals.slideReadings() == Globals.UNCOUNTED ? countedReadings : globals.slideReadings();
    }

    public boolean delayed(long windowEnd) {
        return ceilingMs > 0 && decidedAtMs > windowEnd * 1000 + ceilingMs;
    }

    public boolean exact(Globals globals) {
        return globals.rankError() == 0 && coverage.complete();
    }

    /** The root that settled for an estimate may have lost office before it could say why. */
    public String shownCause() {
        return cause.isEmpty() ? "input was missing at the ceiling" : cause;
    }

    public boolean degraded(Globals globals) {
        return globals.rankError() > declaredError || !coverage.complete();
    }

    public byte[] encode() {
        ByteWriter out = new ByteWriter().putSigned(decidedAtMs).putVarint(ceilingMs);
        out.putVarint(Double.doubleToLongBits(declaredError)).putString(cause);
        WITHHELD.write(out, coverage.withheld);
        NUMBERS.write(out, coverage.rowCounts);
        out.putByte(VERSION).putString(Objects.requireNonNullElse(failure, ""));
        return out.putSigned(countedReadings).toBytes();
    }

    public static ResultHeader decode(byte[] encoded) {
        ByteReader in = new ByteReader(encoded);
        long decidedAtMs = in.getSigned();
        long ceilingMs = in.getVarint();
        double declaredError = Double.longBitsToDouble(in.getVarint());
        String cause = in.getString();
        List<Withheld> withheld = WITHHELD.read(in);
        List<Long> rowCounts = NUMBERS.read(in);
        if (in.remaining() == 0) {
            // A label is never revised, so it keeps the coverage that version 1 gave it.
            Coverage coverage = new Coverage(withheld, rowCounts, Coverage.shareOfRows(withheld, rowCounts, 0));
            return new ResultHeader(decidedAtMs, ceilingMs, declaredError, cause, coverage, null, Globals.UNCOUNTED);
        }
        int version = in.getByte();
        if (version != VERSION) {
            throw new MalformedBytesException("a result's header has the unknown version " + version);
        }
        String failure = in.getString();
        return new ResultHeader(
                decidedAtMs,
                ceilingMs,
                declaredError,
                cause,
                Coverage.of(withheld, rowCounts),
                failure.isEmpty() ? null : failure,
                in.getSigned());
    }
}
