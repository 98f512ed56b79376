package io.surety.control.patch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A list, told as runs of an earlier one and the entries that are new. */
public record ListPatch<T>(List<Run<T>> runs) {
    /** The earlier list's entries [from, to), followed by new ones. */
    public record Run<T>(int from, int to, List<T> added) {}

    static <T> ListPatch<T> between(List<T> before, List<T> after) {
        // Most lists still hold the very same entries, and comparing those is far quicker than hashing them.
        if (!before.isEmpty() && before.equals(after)) {
            return new ListPatch<>(List.of(new Run<>(0, before.size(), List.of())));
        }
        Map<T, Integer> places = new HashMap<>();
        for (int place = 0; place < before.size(); place++) {
            places.putIfAbsent(before.get(place), place);
        }
        List<Run<T>> runs = new ArrayList<>();
        int next = 0;
        while (next < after.size()) {
            int from = places.getOrDefault(after.get(next), before.size());
            int to = from;
            while (next < after.size() && to < before.size() && after.get(next).equals(before.get(to))) {
                next++;
                to++;
            }
            List<T> added = new ArrayList<>();
            while (next < after.size() && !places.containsKey(after.get(next))) {
                added.add(after.get(next++));
            }
            runs.add(new Run<>(from, to, added));
        }
        return new ListPatch<>(runs);
    }

    List<T> applyTo(List<T> before) {
        List<T> after = new ArrayList<>();
        for (Run<T> run : runs) {
            after.addAll(before.subList(run.from, run.to));
            after.addAll(run.added);
        }
        return List.copyOf(after);
    }
}
