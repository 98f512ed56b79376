package io.surety.bench;

import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Searches for the largest fleet at which every ceiling holds through faults. Each trial is a whole run, on a new cluster. */
public final class Peak {
    /** The search ends when the largest fleet that held and the smallest that did not are this close. */
    private static final double PRECISION = 1.1;

    private static final int STEP_PLUGS = 1_000;

    /** One run of the scenario. It throws if the cluster cannot keep up at all. */
    public interface Trial {
        Report run(int plugs) throws IOException, InterruptedException;
    }

    private Peak() {}

    /** The report of the largest fleet that held. A wrong answer ends the search, with that trial's report. */
    public static Report find(int firstPlugs, double limitMs, Trial trial, Consumer<String> progress)
            throws IOException, InterruptedException {
        Report best = null;
        long held = 0;
        long failed = Long.MAX_VALUE;
        for (long plugs = firstPlugs;
                plugs > held && plugs < failed && (double) failed > PRECISION * (double) held;
                plugs = next(held, failed)) {
            String problem;
            try {
                Report report = trial.run(Math.toIntExact(plugs));
                if (!report.right()) {
                    return report;
                }
                progress.accept(report.toString());
                problem = problemOf(report.figures(), limitMs);
                best = problem == null ? report : best;
            } catch (IOException | SuretyException e) {
                problem = String.valueOf(e.getMessage());
            }
            progress.accept("peak: " + plugs + " plugs " + (problem == null ? "held" : "did not hold: " + problem));
            held = problem == null ? plugs : held;
            failed = problem == null ? failed : plugs;
        }
        if (best == null) {
            throw new IOException("not even " + failed + " plugs held");
        }
        best.put("peak_plugs", held);
        best.put("failed_plugs", failed);
        return best;
    }

    private static long next(long held, long failed) {
        double plugs = failed == Long.MAX_VALUE
                ? 2.0 * (double) held
                : held == 0 ? (double) failed / 2 : Math.sqrt((double) held * (double) failed);
        return Math.round(plugs / STEP_PLUGS) * STEP_PLUGS;
    }

    private static @Nullable String problemOf(Map<String, String> figures, double limitMs) {
        Map<String, Double> limits = new TreeMap<>(
                Map.of("refused_on_time", 0.0, "delayed", 0.0, "not_exact", 0.0, "result_max_ms", limitMs));
        return limits.entrySet().stream()
                .filter(limit ->
                        Double.parseDouble(figures.getOrDefault(limit.getKey(), "Infinity")) > limit.getValue())
                .map(limit -> limit.getKey() + "=" + figures.get(limit.getKey()))
                .findFirst()
                .orElse(null);
    }
}
