package io.surety.bench;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Delays in microseconds. One below zero is kept as it is, since it shows that a clock is wrong. */
public final class Delays {
    private final LongArrayList micros = new LongArrayList();

    public void add(long delayMicros) {
        micros.add(delayMicros);
    }

    /** In milliseconds. Not a number if there are none. */
    public double percentile(double percent) {
        micros.sort(null);
        return micros.isEmpty()
                ? Double.NaN
                : (double) micros.getLong(Math.max(0, (int) Math.ceil(percent * micros.size() / 100) - 1)) / 1e3;
    }

    /** Adds NAME_p50_ms, NAME_p99_ms and NAME_max_ms. */
    public void addTo(Report report, String name) {
        report.put(name + "_p50_ms", percentile(50), 1);
        report.put(name + "_p99_ms", percentile(99), 1);
        report.put(name + "_max_ms", percentile(100), 1);
    }
}
