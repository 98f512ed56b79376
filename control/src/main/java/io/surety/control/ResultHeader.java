package io.surety.control;

import io.surety.mesh.Codec;
import io.surety.operators.Globals;
import io.surety.operators.rows.RowView;
import io.surety.protocol.HashRange;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.query.plan.QueryPlan;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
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
    private static final int VERSION = 3;

    private static final int VERSION_WITHOUT_INHERITED = 2;

    private static final Codec<List<Long>> NUMBERS = Codec.LONG.list();
    private static final Codec<List<Withheld>> WITHHELD = new Codec<Withheld>(
                    (out, withheld) -> out.putVarint(withheld.partition)
                            .putVarint(withheld.keys.from())
                            .putVarint(withheld.keys.to()),
                    in -> new Withheld(in.getCount(Integer.MAX_VALUE), new HashRange(in.getVarint(), in.getVarint())))
            .list();
    private static final Codec<SortedMap<Integer, Inherited>> INHERITED = new Codec<Integer>(
                    (out, number) -> out.putVarint(number), in -> in.getCount(Integer.MAX_VALUE))
            .mapTo(new Codec<Inherited>(
                    (out, inherited) -> out.putVarint(inherited.ancestor).putVarint(inherited.rows),
                    in -> new Inherited(in.getCount(Integer.MAX_VALUE), in.getVarint())));

    /** The last known rows of the partition that one was split from. They stand for all its children that have no count yet. */
    public record Inherited(int ancestor, long rows) {}

    /** Rows that a result goes without. The keys say which, since the root may not have known that the partition had split. */
    public record Withheld(int partition, HashRange keys) {}

    /**
     * Which partitions' rows a result has.
     *
     * @param rowCounts by partition number, its rows, or its last known ones if withheld; empty for a task that never withholds
     * @param inherited for the partitions that have no count of their own
     * @param share the label's {@code coverage}
     */
    public record Coverage(
            List<Withheld> withheld, List<Long> rowCounts, SortedMap<Integer, Inherited> inherited, double share) {
        /** Of a result with all its rows, whose counts nobody needs. */
        public static final Coverage WHOLE = of(List.of(), List.of(), new TreeMap<>());

        /** Row counts alone would overlook a withheld partition whose keys are new. */
        public static Coverage of(
                List<Withheld> withheld, List<Long> rowCounts, SortedMap<Integer, Inherited> inherited) {
            long missing =
                    withheld.stream().mapToLong(part -> part.keys.width()).sum();
            double ofKeys = 1 - (double) missing / HashRange.ALL.width();
            double ofRows = shareOfRows(withheld, rowCounts, inherited, ofKeys);
            return new Coverage(withheld, rowCounts, inherited, Math.min(ofKeys, ofRows));
        }

        /** What a partition's children inherit from it, or null if nothing is known. */
        public @Nullable Inherited legacyOf(int partition) {
            return partition < rowCounts.size() && rowCounts.get(partition) >= 0
                    ? new Inherited(partition, rowCounts.get(partition))
                    : inherited.get(partition);
        }

        public boolean complete() {
            return withheld.isEmpty();
        }

        public boolean withholds(HashRange keys) {
            return withheld.stream().anyMatch(part -> part.keys.contains(keys));
        }

        private static double shareOfRows(
                List<Withheld> withheld,
                List<Long> rowCounts,
                SortedMap<Integer, Inherited> inherited,
                double withNoRows) {
            if (withheld.isEmpty()) {
                return 1;
            }
            // An unknown count is negative.
            long ofAncestors = inherited.values().stream()
                    .distinct()
                    .mapToLong(Inherited::rows)
                    .sum();
            long all = ofAncestors
                    + rowCounts.stream().mapToLong(count -> Math.max(0, count)).sum();
            long missing = ofAncestors
                    + withheld.stream()
                            .mapToLong(part -> Math.max(0, rowCounts.get(part.partition)))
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
        INHERITED.write(out.putSigned(countedReadings), coverage.inherited);
        return out.toBytes();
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
            SortedMap<Integer, Inherited> none = new TreeMap<>();
            Coverage coverage =
                    new Coverage(withheld, rowCounts, none, Coverage.shareOfRows(withheld, rowCounts, none, 0));
            return new ResultHeader(decidedAtMs, ceilingMs, declaredError, cause, coverage, null, Globals.UNCOUNTED);
        }
        int version = in.getByte();
        if (version != VERSION && version != VERSION_WITHOUT_INHERITED) {
            throw new MalformedBytesException("a result's header has the unknown version " + version);
        }
        String failure = in.getString();
        long countedReadings = in.getSigned();
        return new ResultHeader(
                decidedAtMs,
                ceilingMs,
                declaredError,
                cause,
                Coverage.of(withheld, rowCounts, version == VERSION ? INHERITED.read(in) : new TreeMap<>()),
                failure.isEmpty() ? null : failure,
                countedReadings);
    }
}
