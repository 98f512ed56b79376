package io.surety.reference;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A query's rows at each window_end, worked out from all its input by nested loops. A row maps its columns to their values,
 * and lacks those that are null. Answers are remembered, so ask only once the input is final.
 */
public final class QueryModel {
    /** The column of a reading's time, and of a result's window_time, in epoch milliseconds. */
    public static final String TIME = "ts";

    private final long slideSeconds;
    private final LongFunction<Stream<Map<String, Object>>> compute;
    private final Map<Long, List<Map<String, Object>>> known = new HashMap<>();

    QueryModel(long slideSeconds, LongFunction<Stream<Map<String, Object>>> compute) {
        this.slideSeconds = slideSeconds;
        this.compute = compute;
    }

    public static QueryModel hop(List<Map<String, Object>> readings, long slideSeconds, long windowSeconds) {
        return new QueryModel(
                slideSeconds,
                end -> readings.stream()
                        .filter(row -> timeOf(row) >= (end - windowSeconds) * 1000 && timeOf(row) < end * 1000));
    }

    /** A task whose result at each window_end is that of one of its revisions. */
    public static QueryModel revised(long slideSeconds, LongFunction<QueryModel> revisionAt) {
        return new QueryModel(slideSeconds, end -> revisionAt.apply(end).at(end).stream());
    }

    /** Local days or months, by the JDK's own rules. It has no rows at any second that ends none. */
    public static QueryModel local(List<Map<String, Object>> readings, ZoneId zone, ChronoUnit unit) {
        LongFunction<LocalDate> periodOf = timeMs -> {
            LocalDate date = LocalDate.ofInstant(Instant.ofEpochMilli(timeMs), zone);
            return unit == ChronoUnit.MONTHS ? date.withDayOfMonth(1) : date;
        };
        return new QueryModel(
                1,
                end -> readings.stream()
                        .filter(row -> periodOf.apply(timeOf(row))
                                        .plus(1, unit)
                                        .atStartOfDay(zone)
                                        .toEpochSecond()
                                == end));
    }

    public long slideSeconds() {
        return slideSeconds;
    }

    public List<Map<String, Object>> at(long windowEnd) {
        return windowEnd % slideSeconds != 0
                ? List.of()
                : known.computeIfAbsent(windowEnd, end -> compute.apply(end).toList());
    }

    /** Windows over the rows of its results. */
    public QueryModel hopOverRows(long newSlideSeconds, long windowSeconds) {
        return new QueryModel(
                newSlideSeconds,
                end -> LongStream.rangeClosed(end - windowSeconds + 1, end)
                        .boxed()
                        .flatMap(result -> at(result).stream()));
    }

    /** Anything that is done within one slide, such as a filter or a limit. */
    public QueryModel then(UnaryOperator<Stream<Map<String, Object>>> step) {
        return new QueryModel(slideSeconds, end -> step.apply(at(end).stream()));
    }

    /** A row for each group: its keys, and the columns that {@code aggregates} gives. */
    public QueryModel groupBy(List<String> keys, Function<List<Map<String, Object>>, Map<String, Object>> aggregates) {
        return new QueryModel(
                slideSeconds,
                end -> at(end).stream().collect(Collectors.groupingBy(row -> only(keys, row))).entrySet().stream()
                        .map(group -> both(
                                both(group.getKey(), aggregates.apply(group.getValue())),
                                Map.of(TIME, end * 1000 - 1))));
    }

    public QueryModel joinAsOf(TableModel table, boolean outer, Predicate<Map<String, Object>> on) {
        return then(rows -> rows.flatMap(row -> joined(row, table.asOf(timeOf(row), row), outer, on)));
    }

    /** The sides must have no other columns of one name. */
    public QueryModel join(QueryModel right, List<String> using, boolean outer, Predicate<Map<String, Object>> on) {
        return new QueryModel(
                slideSeconds,
                end -> at(end).stream()
                        .flatMap(row -> joined(
                                row,
                                right.at(end).stream()
                                        .filter(other -> using.stream()
                                                .allMatch(name -> row.containsKey(name)
                                                        && Objects.equals(row.get(name), other.get(name))))
                                        .toList(),
                                outer,
                                on)));
    }

    public static Map<String, Object> only(Collection<String> columns, Map<String, Object> row) {
        Map<String, Object> some = new HashMap<>(row);
        some.keySet().retainAll(columns);
        return some;
    }

    private static Stream<Map<String, Object>> joined(
            Map<String, Object> row,
            List<Map<String, Object>> others,
            boolean outer,
            Predicate<Map<String, Object>> on) {
        List<Map<String, Object>> pairs =
                others.stream().map(other -> both(row, other)).filter(on).toList();
        return pairs.isEmpty() && outer ? Stream.of(row) : pairs.stream();
    }

    private static Map<String, Object> both(Map<String, Object> one, Map<String, Object> other) {
        Map<String, Object> all = new HashMap<>(one);
        all.putAll(other);
        return all;
    }

    private static long timeOf(Map<String, Object> row) {
        return (Long) Objects.requireNonNull(row.get(TIME));
    }
}
