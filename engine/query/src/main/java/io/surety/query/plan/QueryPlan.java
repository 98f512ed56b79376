package io.surety.query.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.protocol.Column;
import io.surety.query.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A planned query, as plain data that survives {@link Json}. It has a result at each end of its {@link #schedule}, made in
 * three steps: the globals, from value-range counts; then the keyed plan, at each partition; then the gather, wherever the
 * rows are read.
 *
 * @param version of the stored form. The first release's plans leave it out, and so have version 0.
 * @param slideSeconds with the offset, the stored form of the schedule. Read them only to make another plan.
 * @param offsetSeconds how far past a multiple of the slide each window ends; less than the slide
 * @param keyed null if the rows follow from the globals alone
 * @param columns the result's columns
 * @param failsAtOnceThrough the last slide whose rows an earlier release may have made. There, any value that fails at a
 *     partition fails its feed, used or not. Rows are published as changes, so every replica must make those slides alike.
 * @param restatedAfter a slide up to which an earlier release may have published wrong rows. The next result is published
 *     whole, and not as changes to those.
 * @param fault why all its further results fail, if an earlier release planned it wrongly
 * @param calendar if its windows are local days or months. The slide, and each window's length, are then only bounds.
 */
public record QueryPlan(
        @JsonSetter(nulls = Nulls.AS_EMPTY) int version,
        long slideSeconds,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long offsetSeconds,
        List<GlobalAggregate> globals,
        @Nullable KeyedPlan keyed,
        Gather gather,
        List<Column> columns,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long failsAtOnceThrough,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long restatedAfter,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String fault,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LocalCalendar calendar) {
    public static final int VERSION = 3;

    /** A later release's plan may have the same fields, and other rules. */
    public QueryPlan {
        if (version > VERSION) {
            throw new IllegalArgumentException(
                    "a plan has version " + version + ", which only a later release can run");
        }
    }

    public QueryPlan(
            int version,
            long slideSeconds,
            long offsetSeconds,
            List<GlobalAggregate> globals,
            @Nullable KeyedPlan keyed,
            Gather gather,
            List<Column> columns) {
        this(version, slideSeconds, offsetSeconds, globals, keyed, gather, columns, null, null, null, null);
    }

    /** A plan whose windows end at multiples of the slide. */
    public QueryPlan(
            long slideSeconds,
            List<GlobalAggregate> globals,
            @Nullable KeyedPlan keyed,
            Gather gather,
            List<Column> columns) {
        this(VERSION, slideSeconds, 0, globals, keyed, gather, columns);
    }

    /** Whether an earlier release stored it, so that it must be checked and upgraded before it runs. */
    public boolean needsUpgrade() {
        return version < VERSION;
    }

    public QueryPlan inThisVersion() {
        return with(globals, keyed, gather);
    }

    QueryPlan with(List<GlobalAggregate> newGlobals, @Nullable KeyedPlan newKeyed, Gather newGather) {
        return new QueryPlan(
                VERSION,
                slideSeconds,
                offsetSeconds,
                newGlobals,
                newKeyed,
                newGather,
                columns,
                failsAtOnceThrough,
                restatedAfter,
                fault,
                calendar);
    }

    /** For a stream whose columns, and positions in the key, have other numbers. */
    public QueryPlan renumbered(IntUnaryOperator column, IntUnaryOperator keyPosition) {
        return new PlanRewrite(
                        part -> part instanceof Expression.Input input
                                ? new Expression.Input(column.applyAsInt(input.index()), input.type())
                                : part,
                        part -> part,
                        keyPosition)
                .of(this);
    }

    /** Every part of each of its expressions. */
    public List<Expression> terms() {
        List<Expression> terms = new ArrayList<>();
        UnaryOperator<Expression> note = term -> {
            terms.add(term);
            return term;
        };
        var _ = new PlanRewrite(note, note).of(this);
        return terms;
    }

    public QueryPlan failingAtOnceThrough(@Nullable Long slide) {
        return new QueryPlan(
                version,
                slideSeconds,
                offsetSeconds,
                globals,
                keyed,
                gather,
                columns,
                slide,
                restatedAfter,
                fault,
                calendar);
    }

    public QueryPlan restatingAfter(@Nullable Long slide) {
        return new QueryPlan(
                version,
                slideSeconds,
                offsetSeconds,
                globals,
                keyed,
                gather,
                columns,
                failsAtOnceThrough,
                slide,
                fault,
                calendar);
    }

    public QueryPlan withFault(@Nullable String cause) {
        return new QueryPlan(
                version,
                slideSeconds,
                offsetSeconds,
                globals,
                keyed,
                gather,
                columns,
                failsAtOnceThrough,
                restatedAfter,
                cause,
                calendar);
    }

    public QueryPlan withCalendar(@Nullable LocalCalendar other) {
        return new QueryPlan(
                version,
                slideSeconds,
                offsetSeconds,
                globals,
                keyed,
                gather,
                columns,
                failsAtOnceThrough,
                restatedAfter,
                fault,
                other);
    }

    public boolean failsAtOnceAt(long slide) {
        return failsAtOnceThrough != null && slide <= failsAtOnceThrough;
    }

    /** All that its aggregates take from readings. */
    public List<Measure> measures() {
        Stream<WindowAggregation> windows = keyed == null ? Stream.empty() : keyed.windows().stream();
        return Stream.concat(
                        globals.stream().map(GlobalAggregate::measure),
                        windows.flatMap(window -> window.aggregates().stream()).map(WindowAggregate::measure))
                .toList();
    }

    /** Null where each row of its stream is one reading. See {@link KeyedPlan#weightColumn}. */
    public @Nullable Integer weightColumn() {
        return keyed == null ? null : keyed.weightColumn();
    }

    public Schedule schedule() {
        return calendar == null ? Schedule.every(slideSeconds, offsetSeconds) : Schedule.of(calendar);
    }

    /** The last window_end at or before a slide. */
    public long resultThrough(long slide) {
        return schedule().endThrough(slide);
    }

    /** The first window_end past a slide. */
    public long resultAfter(long slide) {
        return schedule().endAfter(slide);
    }

    /** Whether each row of a result is one partition's row, so that the others stay right when some are withheld. */
    public boolean rowsStandAlone() {
        return keyed != null
                && gather.summaries().isEmpty()
                && gather.rows().stages().stream().allMatch(stage -> stage instanceof Stage.Select);
    }

    /** Whether the gather does more than project each partition's rows, and so needs them all in one place. */
    public boolean gathersAcrossPartitions() {
        return keyed != null && !rowsStandAlone();
    }

    /** Where in the stream's key a column of the gather's rows comes from unchanged, or -1 if it does not. */
    public int keyPositionOf(int rowColumn) {
        if (keyed == null || gather.rows().feed() == Gather.NO_FEED) {
            return -1;
        }
        KeyedPlan.Feed feed = keyed.feeds().get(gather.rows().feed());
        int column = rowColumn;
        for (Stage stage : Stream.concat(feed.stages().stream(), gather.rows().stages().stream())
                .toList()
                .reversed()) {
            column = switch (stage) {
                case Stage.Select select ->
                    select.columns().get(column) instanceof Expression.Input input ? input.index() : -1;
                case Stage.Regroup regroup -> column < regroup.keyCount() ? column : -1;
                case Stage.Top _ -> column;
            };
            if (column < 0) {
                return -1;
            }
        }
        List<Integer> positions = keyed.windows().get(feed.window()).keyPositions();
        return column < positions.size() ? positions.get(column) : -1;
    }

    /** Whether subscribers can divide the rows among them by the hash of the stream's first key column. */
    public boolean rowsCanBeShared() {
        return keyed != null && rowsStandAlone() && keyed.feeds().stream().allMatch(feed -> feed.routingColumn() >= 0);
    }
}
