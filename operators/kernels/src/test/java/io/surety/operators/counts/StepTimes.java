package io.surety.operators.counts;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** How long each step of a benchmark took, the last 200 times. */
final class StepTimes {
    static final int KEPT = 200;

    private final Map<String, List<Long>> nanosByStep = new LinkedHashMap<>();

    <T> T time(String step, Supplier<T> work) {
        long start = System.nanoTime();
        T result = work.get();
        long nanos = System.nanoTime() - start;
        nanosByStep.computeIfAbsent(step, _ -> new ArrayList<>()).add(nanos);
        return result;
    }

    void print() {
        nanosByStep.forEach((step, all) -> {
            List<Long> sorted =
                    all.stream().skip(Math.max(0, all.size() - KEPT)).sorted().toList();
            double mean = sorted.stream().mapToLong(nanos -> nanos).average().orElseThrow();
            System.out.printf(
                    "%-14s %9.3f ms (mean %.3f, most %.3f)%n",
                    step, sorted.get(sorted.size() / 2) / 1e6, mean / 1e6, sorted.getLast() / 1e6);
        });
    }
}
