package io.surety.postgres.engine;

import io.surety.postgres.link.Slice;
import io.surety.postgres.link.TaskTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows between two inclusive window_ends that have these values, by column. A filter lets through some boxes at most. */
record Box(long from, long until, Map<Integer, String> values) {
    static final Box ALL = new Box(Slice.OLDEST, Long.MAX_VALUE, Map.of());

    /** A range whose ends cannot be told. It starts before any result, so it needs all of them, or a start beside it. */
    static final Box UNCLEAR = new Box(-(1L << 41), Long.MAX_VALUE, Map.of());

    private static final long MAX_BOXES = 1024;

    /** For each key the node goes through the results again, so with more it is cheaper to read all rows once. */
    private static final int MAX_KEYS = 4;

    static Box between(long from, long until) {
        return new Box(from, until, Map.of());
    }

    /** Its range alone, moved. An end that is open or unclear stays so. */
    Box later(long seconds) {
        return between(from <= UNCLEAR.from ? from : from + seconds, until == ALL.until ? until : until + seconds);
    }

    static List<Box> either(List<Box> some, List<Box> others) {
        return Stream.concat(some.stream(), others.stream()).distinct().toList();
    }

    /** At least the rows that are in both. */
    static List<Box> both(List<Box> some, List<Box> others) {
        if ((long) some.size() * others.size() > MAX_BOXES) {
            return both(around(some), around(others));
        }
        return some.stream()
                .flatMap(one -> others.stream().map(one::within))
                .filter(box -> box.from <= box.until)
                .distinct()
                .toList();
    }

    /** Those with no start are kept apart, or they would hide how far back the others reach. */
    private static List<Box> around(List<Box> boxes) {
        return List.copyOf(boxes.stream()
                .collect(Collectors.toMap(
                        box -> box.from == ALL.from,
                        box -> box,
                        (one, other) -> between(Math.min(one.from, other.from), Math.max(one.until, other.until))))
                .values());
    }

    private Box within(Box other) {
        Map<Integer, String> all = new HashMap<>(values);
        all.putAll(other.values);
        return new Box(Math.max(from, other.from), Math.min(until, other.until), all);
    }

    private List<String> key(TaskTable table, int length) {
        return table.key().stream()
                .limit(length)
                .map(cell -> 1 + cell)
                .takeWhile(values::containsKey)
                .map(column -> values.getOrDefault(column, ""))
                .toList();
    }

    /** Slices that have each row of the boxes once. */
    static List<Slice> cover(List<Box> boxes, TaskTable table, long newest) {
        int known = boxes.stream()
                .mapToInt(box -> box.key(table, Integer.MAX_VALUE).size())
                .min()
                .orElse(0);
        int length = IntStream.rangeClosed(0, known)
                .filter(tried -> boxes.stream()
                                .map(box -> box.key(table, tried))
                                .distinct()
                                .count()
                        <= MAX_KEYS)
                .max()
                .orElseThrow();
        Map<List<String>, List<Slice>> byKey = new LinkedHashMap<>();
        for (Box box : boxes.stream()
                .filter(box -> box.from <= newest)
                .sorted(Comparator.comparingLong(Box::from))
                .toList()) {
            List<String> key = box.key(table, length);
            List<Slice> slices = byKey.computeIfAbsent(key, _ -> new ArrayList<>());
            Slice next = new Slice(box.from, Math.min(box.until, newest), key);
            Slice joined = !slices.isEmpty() && box.from <= slices.getLast().until() + 1 ? slices.removeLast() : next;
            slices.add(new Slice(joined.from(), Math.max(joined.until(), next.until()), key));
        }
        return byKey.values().stream().flatMap(List::stream).toList();
    }
}
