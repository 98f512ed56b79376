package io.surety.bench.times;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Where the time went between each second's close and its results, as Markdown tables. */
public final class TimeTable {
    private static final int SLOWEST_SHOWN = 12;

    /** Seconds that are this near to a slower one are likely to be late for the same reason. */
    private static final int SAME_SPELL_SECONDS = 5;

    private record End(Machine machine, long atMs) {}

    /**
     * One phase of one second.
     *
     * @param fromMs when the phase before could go on
     * @param ends each machine's, the earliest first
     * @param enough when every piece was done at some replica, so that the next phase could go on
     */
    private record Step(long closeMs, long fromMs, List<End> ends, End enough) {
        long afterCloseMs(double shareOfMachines) {
            return quantile(ends, shareOfMachines).atMs() - closeMs;
        }

        long enoughMs() {
            return enough.atMs() - closeMs;
        }

        String cause(End end) {
            return end.machine().isNode() && end.atMs() > fromMs
                    ? end.machine().spent(fromMs, end.atMs()).cause(end.atMs() - fromMs)
                    : "";
        }
    }

    private record Second(long windowEnd, long closeMs, Map<Phase, Step> steps) {
        long delayMs() {
            return steps.values().stream().mapToLong(Step::enoughMs).max().orElse(0);
        }
    }

    private final List<Machine> machines;
    private final List<Second> seconds;

    /** For the closes between two epoch seconds, as far as the machines know of them. */
    public TimeTable(List<Machine> machines, long firstClose, long lastClose, int latenessSeconds) {
        this.machines = machines;
        seconds = machines.stream()
                .flatMap(machine -> machine.slides(Phase.SECOND_CLOSED))
                .flatMap(closed -> LongStream.rangeClosed(closed - Machine.MOST_SLIDES_AT_ONCE, closed)
                        .boxed())
                .distinct()
                .sorted()
                .filter(end -> end + latenessSeconds >= firstClose && end + latenessSeconds <= lastClose)
                .map(end -> second(end, (end + latenessSeconds) * 1000))
                .filter(second -> second.steps().containsKey(Phase.SECOND_CLOSED))
                .toList();
        if (seconds.isEmpty()) {
            throw new IllegalArgumentException("no second closed in that time");
        }
    }

    public void print(Consumer<String> out) {
        printPhases(out);
        printCores(out);
        printSlowest(out);
    }

    private Second second(long windowEnd, long closeMs) {
        Map<Phase, Step> steps = new EnumMap<>(Phase.class);
        long fromMs = closeMs;
        for (Phase phase : Phase.values()) {
            List<End> ends = new ArrayList<>();
            Map<String, End> firstByPiece = new HashMap<>();
            for (Machine machine : machines) {
                Map<String, Long> pieces = machine.endsMs(phase, windowEnd);
                pieces.forEach((piece, atMs) -> firstByPiece.merge(
                        piece, new End(machine, atMs), BinaryOperator.minBy(comparingLong(End::atMs))));
                pieces.values().stream().max(Long::compare).ifPresent(atMs -> ends.add(new End(machine, atMs)));
            }
            if (!ends.isEmpty()) {
                End enough = firstByPiece.values().stream()
                        .max(comparingLong(End::atMs))
                        .orElseThrow();
                ends.sort(comparingLong(End::atMs));
                // One controller decides. Another only seems to, if it decided the seconds on either side.
                steps.put(
                        phase,
                        new Step(closeMs, fromMs, phase == Phase.RESULT_DECIDED ? List.of(enough) : ends, enough));
                fromMs = Math.max(fromMs, enough.atMs());
            }
        }
        return new Second(windowEnd, closeMs, steps);
    }

    private void printPhases(Consumer<String> out) {
        header(
                out,
                "ms after the close, in the median second | seconds | half of the machines | 90% | the last"
                        + " | enough replicas | the same, p99 | worst | who was last | why");
        for (Phase phase : Phase.values()) {
            List<Step> steps = steps(phase);
            if (!steps.isEmpty()) {
                row(
                        out,
                        phase,
                        steps.size(),
                        quantileOf(steps, step -> step.afterCloseMs(0.5), 0.5),
                        quantileOf(steps, step -> step.afterCloseMs(0.9), 0.5),
                        quantileOf(steps, step -> step.afterCloseMs(1), 0.5),
                        quantileOf(steps, Step::enoughMs, 0.5),
                        quantileOf(steps, Step::enoughMs, 0.99),
                        quantileOf(steps, Step::enoughMs, 1),
                        commonest(steps.stream()
                                .map(step -> step.ends().getLast().machine().name())),
                        commonest(steps.stream()
                                .map(step -> step.cause(step.ends().getLast()))));
            }
        }
    }

    private void printCores(Consumer<String> out) {
        header(out, "% of the nodes' time | " + Spending.COLUMNS);
        for (Phase phase : Phase.values()) {
            if (phase != Phase.READINGS_SAVED) {
                row(
                        out,
                        "until " + phase,
                        spent(steps(phase), Step::fromMs, step -> step.enough().atMs()));
            }
        }
        row(
                out,
                "from the close until 90% delivered",
                spent(steps(Phase.DELIVERED), Step::closeMs, step -> step.closeMs() + step.afterCloseMs(0.9)));
        for (Machine node : machines) {
            if (node.isNode()) {
                Spending spent = node.spent(
                        seconds.getFirst().closeMs(), seconds.getLast().closeMs() + 1000);
                row(out, node.name() + ", all the time", spent.cells());
            }
        }
    }

    private void printSlowest(Consumer<String> out) {
        header(
                out,
                "slowest seconds | "
                        + Stream.of(Phase.values()).map(Phase::toString).collect(joining(" | "))
                        + " | longest phase | at | why");
        List<Second> shown = new ArrayList<>();
        for (Second second : seconds.stream()
                .sorted(comparingLong(Second::delayMs).reversed())
                .toList()) {
            if (shown.size() < SLOWEST_SHOWN
                    && shown.stream()
                            .allMatch(other -> Math.abs(other.windowEnd() - second.windowEnd()) > SAME_SPELL_SECONDS)) {
                shown.add(second);
            }
        }
        shown.sort(comparingLong(Second::windowEnd));
        for (Second second : shown) {
            Map.Entry<Phase, Step> longest = second.steps().entrySet().stream()
                    .max(comparingLong(entry ->
                            entry.getValue().enough().atMs() - entry.getValue().fromMs()))
                    .orElseThrow();
            End gate = longest.getValue().enough();
            row(
                    out,
                    "closed at " + second.closeMs() / 1000,
                    Stream.of(Phase.values())
                            .map(phase -> second.steps().get(phase))
                            .map(step -> step == null ? "" : Long.toString(step.enoughMs()))
                            .collect(joining(" | ")),
                    longest.getKey(),
                    gate.machine().name(),
                    longest.getValue().cause(gate));
        }
    }

    private List<Step> steps(Phase phase) {
        return seconds.stream()
                .map(second -> second.steps().get(phase))
                .filter(Objects::nonNull)
                .toList();
    }

    private String spent(List<Step> steps, ToLongFunction<Step> fromMs, ToLongFunction<Step> toMs) {
        Spending sum = new Spending();
        for (Step step : steps) {
            machines.forEach(machine -> sum.add(machine.spent(fromMs.applyAsLong(step), toMs.applyAsLong(step)), 1));
        }
        return sum.cells();
    }

    private static String commonest(Stream<String> all) {
        Map<String, Long> counts =
                all.filter(name -> !name.isEmpty()).collect(groupingBy(name -> name, TreeMap::new, counting()));
        long total = counts.values().stream().reduce(0L, Long::sum);
        return counts.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(2)
                .map(count -> count.getKey() + " " + 100 * count.getValue() / total + "%")
                .collect(joining(", "));
    }

    private static long quantileOf(List<Step> steps, ToLongFunction<Step> figure, double share) {
        return quantile(steps.stream().map(figure::applyAsLong).sorted().toList(), share);
    }

    private static <T> T quantile(List<T> sorted, double share) {
        return sorted.get((int) Math.ceil(share * sorted.size()) - 1);
    }

    private static void header(Consumer<String> out, String cells) {
        out.accept("");
        row(out, cells);
        row(out, cells.replaceAll("[^|]+", " --- ").strip());
    }

    private static void row(Consumer<String> out, Object... cells) {
        out.accept(Stream.of(cells).map(Object::toString).collect(joining(" | ", "| ", " |")));
    }
}
