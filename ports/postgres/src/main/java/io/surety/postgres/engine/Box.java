package io.surety.postgres.engine;

import io.surety.postgres.link.Slice;
import io.surety.postgres.link.SqlTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The rows between two inclusive window_ends, or of those seconds, that have these values, by column. A filter lets through some boxes at most. */
record Box(long from, long until, Map<Integer, String> values) {
    static final Box ALL = new Box(Slice.OLDEST, Long.MAX_VALUE, Map.of());

    /** A start before any result. */
    static final long LONG_AGO = -(1L << 40);

    private static final long MAX_BOXES = 1024;

    /** For each key the node goes through the results again, so with more it is cheaper to read all rows once. */
    private static final int MAX_KEYS = 4;

    private static final int MAX_KEYS_READ_ALONE = 64;

    static Box between(long from, long until) {
        return new Box(from, until, Map.of());
    }

    boolean hasStart() {
        return from != ALL.from;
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
                        Box::hasStart,
                        box -> box,
                        (one, other) -> between(Math.min(one.from, other.from), Math.max(one.until, other.until))))
                .values());
    }

    private Box within(Box other) {
        Map<Integer, String> all = new HashMap<>(values);
        all.putAll(other.values);
        return new Box(Math.max(from, other.from), Math.min(until, other.until), all);
    }

    private List<String> key(SqlTable table, int length) {
        return table.key().stream()
                .limit(length)
                .map(table::placeOf)
                .takeWhile(values::containsKey)
                .map(column -> values.getOrDefault(column, ""))
                .toList();
    }

    /** Slices that have each row of the boxes once. */
    static List<Slice> cover(List<Box> boxes, SqlTable table, long newest) {
        int known = boxes.stream()
                .mapToInt(box -> box.key(table, Integer.MAX_VALUE).size())
                .min()
                .orElse(0);
        int length = IntStream.rangeClosed(0, known)
                .filter(tried -> boxes.stream()
                                .map(box -> box.key(table, tried))
                                .distinct()
                                .count()
                        <= (table.readByKey() ? MAX_KEYS_READ_ALONE : MAX_KEYS))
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
