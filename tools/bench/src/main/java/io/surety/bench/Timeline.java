package io.surety.bench;

import io.surety.client.Results;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** What a ramp's tasks and its controller did, second by second. Thread-safe. */
final class Timeline {
    static final String RISE = "began to raise the load";

    private static final int RECENT_RESULTS = 7;

    /** These stop reading at their field, long before the rows. */
    private static final ObjectReader QUALITY = fieldReader("/quality");

    private static final ObjectReader DECIDED_AT = fieldReader("/decided_at");

    /** A result's label, and how long after its slide's close it was decided. */
    record Point(double delaySeconds, boolean degraded, boolean delayed, boolean overload) {
        String label() {
            return degraded ? (delayed ? "degraded and delayed" : "degraded") : delayed ? "delayed" : "exact";
        }
    }

    /** A decision of the controller, or a step of the benchmark. */
    record Event(long atMs, String action) {}

    private final long startSecond;
    private final int latenessSeconds;
    private final LongToIntFunction plugs;
    private final Map<String, List<Point>> points = new LinkedHashMap<>();
    private final Set<Event> events = new LinkedHashSet<>();
    private boolean overloaded;
    private boolean onFallback;

    Timeline(long startSecond, int latenessSeconds, LongToIntFunction plugs) {
        this.startSecond = startSecond;
        this.latenessSeconds = latenessSeconds;
        this.plugs = plugs;
    }

    /** Takes a task's results, from the one that ends a second after the start. */
    synchronized Consumer<Results.Line> follow(String task) {
        List<Point> ofTask = points.computeIfAbsent(task, _ -> new ArrayList<>());
        return line -> {
            JsonNode quality = QUALITY.readValue(line.json());
            JsonNode decidedAt = DECIDED_AT.readValue(line.json());
            synchronized (this) {
                ofTask.add(new Point(
                        decidedAt.asDouble() - line.windowEnd() - latenessSeconds,
                        quality.required("degraded").asBoolean(),
                        quality.required("delayed").asBoolean(),
                        quality.path("cause").asString("").startsWith("overload")));
            }
        };
    }

    /** Records and shows an event, unless it is known. */
    synchronized void note(long atMs, String action, String cause, Consumer<String> progress) {
        if (events.add(new Event(atMs, action))) {
            overloaded = action.equals("declared an overload") || (overloaded && !action.equals("ended the overload"));
            onFallback = action.endsWith("to its fallback") || (onFallback && !action.endsWith("declared quality"));
            progress.accept("%4d s  %s (%s)".formatted(atMs / 1000 - startSecond, action, cause));
        }
    }

    synchronized boolean overloaded() {
        return overloaded;
    }

    synchronized boolean onFallback() {
        return onFallback;
    }

    /** Whether most of a task's last few results, up to this one, were exact and on time. */
    synchronized boolean keptUp(String task, long windowEnd) {
        long through = windowEnd - startSecond;
        long onTime = points.getOrDefault(task, List.of()).stream()
                .limit(through)
                .skip(Math.max(0, through - RECENT_RESULTS))
                .filter(point -> point.label().equals("exact"))
                .count();
        return 2 * onTime > RECENT_RESULTS;
    }

    synchronized String describe(long windowEnd) {
        StringBuilder line = new StringBuilder(String.format(
                Locale.ROOT, "%4d s  %,9d readings/s", windowEnd - startSecond, plugs.applyAsInt(windowEnd)));
        long index = windowEnd - startSecond - 1;
        points.forEach((task, ofTask) -> line.append("  ")
                .append(task)
                .append(": ")
                .append(
                        index < 0
                                ? "none yet"
                                : index >= ofTask.size()
                                        ? (index + 1 - ofTask.size()) + " s behind"
                                        : ofTask.get((int) index).label() + " in "
                                                + Math.round(1000 * ofTask.get((int) index).delaySeconds) + " ms"));
        return line.toString();
    }

    synchronized void addFigures(long addedAtSecond, long lastEnd, Report report) {
        points(lastEnd).forEach((task, all) -> {
            report.put(task + "_degraded", all.stream().filter(Point::degraded).count());
            report.put(task + "_delayed", all.stream().filter(Point::delayed).count());
            report.put(
                    task + "_naming_overload",
                    all.stream().filter(Point::overload).count());
            report.put(
                    task + "_max_ms",
                    1000 * all.stream().mapToDouble(Point::delaySeconds).max().orElse(0),
                    0);
            report.put(task + "_recovered_s", Math.max(0, lastShortfallSecond(all) - addedAtSecond), 0);
        });
        report.put("steps_taken_again", stepsTakenAgain());
    }

    /** The flaps: how often, once the rise had begun, the controller took a step against overload that it had undone. */
    private long stepsTakenAgain() {
        List<String> steps = events.stream()
                .map(Event::action)
                .dropWhile(action -> !action.equals(RISE))
                .filter(action -> action.matches("declared an overload|left .*|moved .* to its fallback"))
                .toList();
        return steps.size() - steps.stream().distinct().count();
    }

    /** When the last result that was degraded or delayed was decided. */
    private double lastShortfallSecond(List<Point> all) {
        return IntStream.range(0, all.size())
                .filter(index -> all.get(index).degraded || all.get(index).delayed)
                .mapToDouble(index -> startSecond + index + 1 + latenessSeconds + all.get(index).delaySeconds)
                .max()
                .orElse(0);
    }

    synchronized Map<String, List<Point>> points(long lastEnd) {
        Map<String, List<Point>> copy = new LinkedHashMap<>();
        points.forEach((task, all) ->
                copy.put(task, all.stream().limit(lastEnd - startSecond).toList()));
        return copy;
    }

    synchronized List<Event> events() {
        return List.copyOf(events);
    }

    long startSecond() {
        return startSecond;
    }

    int latenessSeconds() {
        return latenessSeconds;
    }

    int plugsAt(long second) {
        return plugs.applyAsInt(second);
    }

    private static ObjectReader fieldReader(String pointer) {
        return JsonMapper.shared()
                .readerFor(JsonNode.class)
                .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .at(pointer);
    }
}
