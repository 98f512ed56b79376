package io.surety.bench.shard;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** What befalls one node in a run. Every machine reads the same text, and takes its own node's lines. */
public record NodeSchedule(List<Step> steps) {
    /** What is done to a node's process. WIPE kills it and empties its directory. */
    public enum Action {
        START,
        PAUSE,
        RESUME,
        KILL,
        WIPE
    }

    /** An action, so many milliseconds after the run's start. */
    public record Step(long atMs, Action action) {}

    /** Takes lines of the form {@code SECONDS NODE ACTION}. All are checked, so a mistake stops every machine alike. */
    public static NodeSchedule parse(List<String> lines, String node) {
        List<Step> steps = new ArrayList<>();
        for (String line : lines.stream()
                .map(String::strip)
                .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                .toList()) {
            String[] words = line.split("\\s+", -1);
            if (words.length != 3
                    || !words[0].matches("-?\\d{1,9}(\\.\\d{1,3})?")
                    || !words[2].matches("start|pause|resume|kill|wipe")) {
                throw new IllegalArgumentException(
                        "a schedule's line is SECONDS NODE start|pause|resume|kill|wipe, not: " + line);
            }
            if (words[1].equals(node)) {
                steps.add(new Step(
                        new BigDecimal(words[0]).movePointRight(3).longValueExact(),
                        Action.valueOf(words[2].toUpperCase(Locale.ROOT))));
            }
        }
        steps.sort(Comparator.comparingLong(Step::atMs));
        boolean running = new NodeSchedule(steps).startsAtOnce();
        for (Step step : steps) {
            if (step.action != Action.WIPE && running == (step.action == Action.START)) {
                throw new IllegalArgumentException(
                        node + " is " + (running ? "already" : "not") + " running at " + step);
            }
            running = step.action != Action.KILL && step.action != Action.WIPE;
        }
        return new NodeSchedule(List.copyOf(steps));
    }

    /** A node whose first step is its start joins then. */
    public boolean startsAtOnce() {
        return steps.isEmpty() || steps.getFirst().action != Action.START;
    }
}
