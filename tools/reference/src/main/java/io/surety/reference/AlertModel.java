package io.surety.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** An alert's rows, worked out for each key by reading through all the rows that its query ever had. */
public final class AlertModel {
    /** One revision's alert. A condition is empty where it is null, and the times are in seconds. */
    public record Rule(
            Function<Map<String, Object>, Optional<Boolean>> when,
            long forSeconds,
            Function<Map<String, Object>, Optional<Boolean>> clear,
            long clearForSeconds,
            long forgetSeconds) {}

    private final QueryModel query;
    private final List<String> keys;
    private final LongSupplier first;
    private final LongFunction<Rule> ruleAt;

    private AlertModel(QueryModel query, List<String> keys, LongSupplier first, LongFunction<Rule> ruleAt) {
        this.query = query;
        this.keys = keys;
        this.first = first;
        this.ruleAt = ruleAt;
    }

    /**
     * Starts with no key firing.
     *
     * @param first the task's first window_end
     * @param ruleAt by window_end. Each revision has a rule that equals no other's.
     */
    public static QueryModel over(QueryModel query, List<String> keys, LongSupplier first, LongFunction<Rule> ruleAt) {
        return new QueryModel(query.slideSeconds(), new AlertModel(query, keys, first, ruleAt)::at);
    }

    private Stream<Map<String, Object>> at(long windowEnd) {
        Map<Map<String, Object>, NavigableMap<Long, Map<String, Object>>> lives = new HashMap<>();
        for (long end = first.getAsLong(); end <= windowEnd; end += query.slideSeconds()) {
            for (Map<String, Object> row : query.at(end)) {
                lives.computeIfAbsent(QueryModel.only(keys, row), _ -> new TreeMap<>())
                        .put(end, row);
            }
        }
        return lives.values().stream()
                .flatMap(life -> firedAt(life, windowEnd).stream().map(since -> {
                    Map<String, Object> row = new HashMap<>(life.getOrDefault(since, Map.of()));
                    row.putAll(Map.of("since", since, QueryModel.TIME, windowEnd * 1000 - 1));
                    return row;
                }));
    }

    private Optional<Long> firedAt(NavigableMap<Long, Map<String, Object>> life, long windowEnd) {
        long slide = query.slideSeconds();
        Optional<Long> since = Optional.empty();
        List<Boolean> heard = new ArrayList<>();
        for (long end = life.firstKey(); end <= windowEnd; end += slide) {
            Rule rule = ruleAt.apply(end);
            if (end - life.floorKey(end) >= rule.forgetSeconds) {
                since = Optional.empty();
                heard.clear();
            } else if (!rule.equals(ruleAt.apply(end - slide))) {
                heard.clear();
            }
            Map<String, Object> row = life.get(end);
            if (row != null) {
                Optional<Boolean> when = rule.when.apply(row);
                (since.isEmpty() ? when : when.orElse(false) ? Optional.of(false) : rule.clear.apply(row))
                        .ifPresent(heard::add);
            }
            long times = (since.isEmpty() ? rule.forSeconds : rule.clearForSeconds) / slide + 1;
            if (heard.size() - 1 - heard.lastIndexOf(false) == times) {
                since = since.isEmpty() ? Optional.of(end) : Optional.empty();
                heard.clear();
            }
        }
        return since;
    }
}
