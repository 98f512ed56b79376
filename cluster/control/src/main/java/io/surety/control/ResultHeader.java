package io.surety.control;

import io.surety.control.catalog.Backups;
import io.surety.control.catalog.Doubt;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What was decided about a run of results. In a task's results feed it stands at the run's last slide, so a jump of
 * years has one.
 *
 * @param ceilingMs 0 where ceilings do not apply
 * @param declaredError the rank error that needs no fallback
 * @param cause why results of the run are delayed or degraded, if any are
 * @param own what its own partitions left it without; see {@link #coverage}
 * @param failure what the partitions or the gather reported; see {@link #failureAt}
 * @param countedReadings the partitions' count, for a lone result whose globals have none
 * @param inputs how the results that it was made from fell short, and its doubts
 */
public record ResultHeader(
        long decidedAtMs,
        long ceilingMs,
        double declaredError,
        String cause,
        Coverage own,
        @Nullable String failure,
        long countedReadings,
        List<InputFlaw> inputs) {
    /** It follows the fields of version 1, whose headers end there. */
    private static final int VERSION = 3;

    /** Only for a header that has flawed inputs. */
    private static final int VERSION_WITH_INPUTS = 4;

    /** Only for a result that goes without silent homes. */
    private static final int VERSION_WITH_SILENT = 5;
    /** Only for a result whose coverage does not follow from its row counts, or that has an inner task's globals. */
    private static final int VERSION_WITH_SHARE = 6;

    /** Only for a result that has doubts. */
    private static final int VERSION_WITH_DOUBTS = 7;

    private static final int VERSION_WITHOUT_INHERITED = 2;

    private static final Codec<List<Long>> NUMBERS = Codec.LONG.list();
    private static final Codec<List<Withheld>> WITHHELD = new Codec<Withheld>(
                    (out, withheld) -> withheld.keys.write(out.putVarint(withheld.partition)),
                    in -> new Withheld(in.getCount(Integer.MAX_VALUE), HashRange.read(in)))
            .list();
    private static final Codec<SortedMap<Integer, Inherited>> INHERITED = new Codec<Integer>(
                    (out, number) -> out.putVarint(number), in -> in.getCount(Integer.MAX_VALUE))
            .mapTo(new Codec<Inherited>(
                    (out, inherited) -> out.putVarint(inherited.ancestor).putVarint(inherited.rows),
                    in -> new Inherited(in.getCount(Integer.MAX_VALUE), in.getVarint())));

    public ResultHeader(
            long decidedAtMs,
            long ceilingMs,
            double declaredError,
            String cause,
            Coverage own,
            @Nullable String failure,
            long countedReadings) {
        this(decidedAtMs, ceilingMs, declaredError, cause, own, failure, countedReadings, List.of());
    }

    /** The last known rows of the partition that one was split from. They stand for all its children that have no count yet. */
    public record Inherited(int ancestor, long rows) {}

    /** Rows that a result goes without. The keys say which, since the root may not have known that the partition had split. */
    public record Withheld(int partition, HashRange keys) {}

    /** The partitions that show their rows but for those of silent homes, and how many those last had. */
    public record Silent(List<Withheld> partitions, long rows) {
        public static final Silent NONE = new Silent(List.of(), 0);
    }

    /**
     * Which partitions' rows a result has.
     *
     * @param rowCounts by partition number, its rows and the last known ones of what is withheld; empty for a task that never withholds
     * @param inherited for the partitions that have no count of their own
     * @param share the label's {@code coverage}
     */
    public record Coverage(
            List<Withheld> withheld,
            List<Long> rowCounts,
            SortedMap<Integer, Inherited> inherited,
            Silent silent,
            double share) {
        /** Of a result with all its rows, whose counts nobody needs. */
        public static final Coverage WHOLE = of(List.of(), List.of(), new TreeMap<>());

        public static Coverage of(
                List<Withheld> withheld, List<Long> rowCounts, SortedMap<Integer, Inherited> inherited) {
            return of(withheld, rowCounts, inherited, Silent.NONE);
        }

        public static Coverage of(
                List<Withheld> withheld, List<Long> rowCounts, SortedMap<Integer, Inherited> inherited, Silent silent) {
            return of(withheld, rowCounts, inherited, silent, 0);
        }

        /**
         * Row counts alone would overlook withheld keys that are new.
         *
         * @param uncounted the share of the stream's keys that are withheld, and have no last known rows
         */
        public static Coverage of(
                List<Withheld> withheld,
                List<Long> rowCounts,
                SortedMap<Integer, Inherited> inherited,
                Silent silent,
                double uncounted) {
            long missing =
                    withheld.stream().mapToLong(part -> part.keys.width()).sum();
            double ofKeys = 1 - (double) missing / HashRange.ALL.width();
            double ofRows = (1 - uncounted) * shareOfRows(withheld, rowCounts, inherited, silent.rows, 1);
            double most = silent.partitions.isEmpty() ? 1 : Math.nextDown(1.0);
            return new Coverage(withheld, rowCounts, inherited, silent, Math.min(most, Math.min(ofKeys, ofRows)));
        }

        private Coverage withShare(double other) {
            return new Coverage(withheld, rowCounts, inherited, silent, other);
        }

        /** What a partition's children inherit from it, or null if nothing is known. */
        public @Nullable Inherited legacyOf(int partition) {
            return partition < rowCounts.size() && rowCounts.get(partition) >= 0
                    ? new Inherited(partition, rowCounts.get(partition))
                    : inherited.get(partition);
        }

        public boolean complete() {
            return withheld.isEmpty() && silent.partitions.isEmpty();
        }

        /** The keys of the partitions that lack some rows, or all. */
        public Stream<HashRange> incomplete() {
            return Stream.concat(withheld.stream(), silent.partitions.stream()).map(Withheld::keys);
        }

        public boolean withholds(HashRange keys) {
            return withheld.stream().anyMatch(part -> part.keys.contains(keys));
        }

        private static double shareOfRows(
                List<Withheld> withheld,
                List<Long> rowCounts,
                SortedMap<Integer, Inherited> inherited,
                long silentRows,
                double withNoRows) {
            if (withheld.isEmpty() && silentRows == 0) {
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
                    + silentRows
                    + withheld.stream()
                            .mapToLong(part -> Math.max(0, rowCounts.get(part.partition)))
                            .sum();
            return all == 0 ? withNoRows : (double) (all - missing) / all;
        }
    }

    /** Without the rows that a withheld input might have gone into. */
    public Coverage coverage() {
        List<InputFlaw.Withheld> ofInputs =
                InputFlaw.ofKind(InputFlaw.Withheld.class, inputs).toList();
        if (ofInputs.isEmpty()) {
            return own;
        }
        List<HashRange> all = Stream.concat(
                        own.withheld.stream().map(Withheld::keys),
                        ofInputs.stream().map(InputFlaw.Withheld::keys))
                .distinct()
                .toList();
        // Two partitions' keys overlap only if one was split from the other.
        List<HashRange> apart = all.stream()
                .filter(keys -> all.stream().noneMatch(other -> other.contains(keys) && !other.equals(keys)))
                .toList();
        double ofKeys = 1 - (double) apart.stream().mapToLong(HashRange::width).sum() / HashRange.ALL.width();
        return new Coverage(
                apart.stream().map(keys -> new Withheld(0, keys)).toList(),
                own.rowCounts,
                own.inherited,
                own.silent,
                ofInputs.stream()
                        .mapToDouble(InputFlaw.Withheld::coverage)
                        .reduce(Math.min(own.share, ofKeys), Math::min));
    }

    /** The globals that a result shows. Any of them might have counted a withheld input. */
    public Globals shown(QueryPlan plan, Globals globals) {
        return InputFlaw.ofKind(InputFlaw.Withheld.class, inputs).findAny().isEmpty()
                ? globals
                : new Globals(Globals.ofEmptyWindows(plan).values(), globals.slideReadings(), 0, null);
    }

    /** The time that restores have given up, in its own window or in those of its inputs. */
    public List<InputFlaw.Gap> gaps(List<Backups.Gap> inWindow) {
        return Stream.concat(
                        inWindow.stream().map(gap -> new InputFlaw.Gap(gap.from(), gap.to())),
                        InputFlaw.ofKind(InputFlaw.Gap.class, inputs))
                .toList();
    }

    /** One for each cause and source, from its first time to its last. */
    public List<InputFlaw.Doubted> doubts() {
        return doubts(List.of());
    }

    /** The same, with differences that may have been found since it was decided. */
    public List<InputFlaw.Doubted> doubts(List<Doubt> differences) {
        SortedMap<String, InputFlaw.Doubted> joined = new TreeMap<>();
        Stream.concat(
                        InputFlaw.ofKind(InputFlaw.Doubted.class, inputs),
                        differences.stream()
                                .map(found -> new InputFlaw.Doubted(found.cause(), "", found.from(), found.to())))
                .forEach(doubt -> joined.merge(
                        doubt.cause() + " " + doubt.source(),
                        doubt,
                        (one, other) -> new InputFlaw.Doubted(
                                one.cause(),
                                one.source(),
                                Math.min(one.from(), other.from()),
                                Math.max(one.to(), other.to()))));
        return List.copyOf(joined.values());
    }

    /** The tasks whose results were not exact and complete. */
    public List<String> inexactInputs() {
        return inputs.stream()
                .filter(InputFlaw::degrades)
                .map(InputFlaw::task)
                .distinct()
                .sorted()
                .toList();
    }

    /** Whether the globals' rank error is a bound on the result's. */
    public boolean hasRankBound() {
        return InputFlaw.ofKind(InputFlaw.Approximate.class, inputs).findAny().isEmpty();
    }

    public @Nullable String failureOfInput() {
        return InputFlaw.ofKind(InputFlaw.Failed.class, inputs)
                .map(InputFlaw.Failed::cause)
                .findFirst()
                .orElse(null);
    }

    /** Why one of the run's results fails, for every subscriber; null if it does not. */
    public @Nullable String failureAt(QueryPlan plan, long windowEnd, Globals globals) {
        try {
            return failureOfInput() != null
                    ? failureOfInput()
                    : RowView.failureOf(plan, windowEnd, shown(plan, globals), failure);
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
        return globals.rankError() == 0 && own.complete() && inexactInputs().isEmpty();
    }

    /** The root that settled for an estimate may have lost office before it could say why. */
    public String shownCause() {
        if (!inexactInputs().isEmpty()) {
            return (cause.isEmpty() ? "" : cause + "; ") + "it read approximate results of "
                    + String.join(", ", inexactInputs());
        }
        return cause.isEmpty() ? "input was missing at the ceiling" : cause;
    }

    public boolean degraded(Globals globals) {
        return globals.rankError() > declaredError
                || !own.complete()
                || !inexactInputs().isEmpty();
    }

    public byte[] encode() {
        ByteWriter out = new ByteWriter().putSigned(decidedAtMs).putVarint(ceilingMs);
        out.putVarint(Double.doubleToLongBits(declaredError)).putString(cause);
        WITHHELD.write(out, own.withheld);
        NUMBERS.write(out, own.rowCounts);
        int version = leastVersion();
        out.putByte(version).putString(Objects.requireNonNullElse(failure, ""));
        INHERITED.write(out.putSigned(countedReadings), own.inherited);
        if (version >= VERSION_WITH_INPUTS) {
            InputFlaw.LIST.write(out, inputs);
        }
        if (version >= VERSION_WITH_SILENT) {
            WITHHELD.write(out, own.silent.partitions);
            out.putVarint(own.silent.rows);
        }
        if (version >= VERSION_WITH_SHARE) {
            out.putLong(Double.doubleToLongBits(own.share));
        }
        return out.toBytes();
    }

    private int leastVersion() {
        if (!doubts().isEmpty()) {
            return VERSION_WITH_DOUBTS;
        }
        if (own.share != Coverage.of(own.withheld, own.rowCounts, own.inherited, own.silent).share
                || !InputFlaw.globalsIn(inputs).isEmpty()) {
            return VERSION_WITH_SHARE;
        }
        if (!own.silent.equals(Silent.NONE)) {
            return VERSION_WITH_SILENT;
        }
        return inputs.isEmpty() ? VERSION : VERSION_WITH_INPUTS;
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
            Coverage coverage = new Coverage(
                    withheld, rowCounts, none, Silent.NONE, Coverage.shareOfRows(withheld, rowCounts, none, 0, 0));
            return new ResultHeader(decidedAtMs, ceilingMs, declaredError, cause, coverage, null, Globals.UNCOUNTED);
        }
        int version = in.getByte();
        if (version > VERSION_WITH_DOUBTS || version < VERSION_WITHOUT_INHERITED) {
            throw new MalformedBytesException("a result's header has the unknown version " + version);
        }
        String failure = in.getString();
        long countedReadings = in.getSigned();
        SortedMap<Integer, Inherited> inherited = version >= VERSION ? INHERITED.read(in) : new TreeMap<>();
        List<InputFlaw> inputs = version >= VERSION_WITH_INPUTS ? InputFlaw.LIST.read(in) : List.of();
        Silent silent = version >= VERSION_WITH_SILENT ? new Silent(WITHHELD.read(in), in.getVarint()) : Silent.NONE;
        Coverage counted = Coverage.of(withheld, rowCounts, inherited, silent);
        return new ResultHeader(
                decidedAtMs,
                ceilingMs,
                declaredError,
                cause,
                version >= VERSION_WITH_SHARE ? counted.withShare(Double.longBitsToDouble(in.getLong())) : counted,
                failure.isEmpty() ? null : failure,
                countedReadings,
                inputs);
    }
}
