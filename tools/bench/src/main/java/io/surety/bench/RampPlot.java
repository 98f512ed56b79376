package io.surety.bench;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Draws a ramp as SVG: the load, each task's result delay and label, and the controller's decisions. */
final class RampPlot {
    private static final int WIDTH = 900;
    private static final int LEFT = 70;
    private static final int RIGHT = WIDTH - 20;
    private static final int TOP = 60;
    private static final int PANEL = 95;
    private static final int GAP = 35;
    private static final int LINE = 17;
    private static final double LEAST_DELAY_SECONDS = 0.01;
    private static final int DECADES = 4;
    private static final List<String> LABELS = List.of("exact", "degraded", "delayed", "degraded and delayed");
    private static final List<String> COLOURS = List.of("#0072b2", "#e69f00", "#cc3311", "#882255");

    private final Timeline timeline;
    private final long seconds;
    private final StringBuilder body = new StringBuilder();

    RampPlot(Timeline timeline, long lastEnd) {
        this.timeline = timeline;
        this.seconds = lastEnd - timeline.startSecond();
    }

    String svg() {
        legend();
        load();
        int top = TOP + PANEL + GAP;
        for (var task : timeline.points(timeline.startSecond() + seconds).entrySet()) {
            task(top, task.getKey(), task.getValue());
            top += PANEL + GAP;
        }
        int bottom = top - GAP;
        for (long second = 0; second <= seconds; second += 30) {
            text(x((double) second), bottom + LINE, "middle", second + " s");
        }
        int height = events(bottom);
        return """
                <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">
                <rect width="100%%" height="100%%" fill="white"/>
                %s</svg>
                """.formatted(WIDTH, height, body);
    }

    private void legend() {
        for (int index = 0; index < LABELS.size(); index++) {
            add("<circle cx='%d' cy='14' r='4' fill='%s'/>", LEFT + 110 * index, COLOURS.get(index));
            text(LEFT + 110 * index + 9, 18, "start", LABELS.get(index));
        }
    }

    private void load() {
        int peak = timeline.plugsAt(timeline.startSecond() + seconds);
        text(LEFT, TOP - 7, "start", "readings a second");
        grid(TOP, String.format(Locale.ROOT, "%,d", peak));
        grid(TOP + PANEL, "0");
        String line = LongStream.rangeClosed(0, seconds)
                .mapToObj(second -> String.format(
                        Locale.ROOT,
                        "%.1f,%.1f",
                        x((double) second + timeline.latenessSeconds()),
                        TOP + PANEL * (1 - (double) timeline.plugsAt(timeline.startSecond() + second) / peak)))
                .collect(Collectors.joining(" "));
        add("<polyline points='%s' fill='none' stroke='#333' stroke-width='1.5'/>", line);
    }

    /** A result is drawn at its slide's close. */
    private void task(int top, String name, List<Timeline.Point> points) {
        text(LEFT, top - 7, "start", name + ": delay after the close");
        List<String> marks = List.of("100 s", "10 s", "ceiling, 1 s", "100 ms", "10 ms");
        for (int decade = 0; decade <= DECADES; decade++) {
            grid(top + (double) PANEL * decade / DECADES, marks.get(decade));
        }
        for (int index = 0; index < points.size(); index++) {
            Timeline.Point point = points.get(index);
            double decades = Math.log10(Math.max(1, point.delaySeconds() / LEAST_DELAY_SECONDS));
            add(
                    "<circle cx='%.1f' cy='%.1f' r='2' fill='%s'/>",
                    x(index + 1.0 + timeline.latenessSeconds()),
                    top + PANEL * (1 - Math.min(1, decades / DECADES)),
                    COLOURS.get(LABELS.indexOf(point.label())));
        }
    }

    /** Numbers the events on the panels and lists them below. Returns the height that is then needed. */
    private int events(int bottom) {
        List<Timeline.Event> shown = timeline.events().stream()
                .filter(event ->
                        event.action().matches("(declared|ended|left|restored|returned|started) .*|.* fallback"))
                .toList();
        for (int index = 0; index < shown.size(); index++) {
            double second = shown.get(index).atMs() / 1000.0 - timeline.startSecond();
            int top = TOP - 30 + 11 * (index % 2);
            add("<path d='M%.1f %dV%d' stroke='#888' stroke-dasharray='3 3'/>", x(second), top + 2, bottom);
            text(x(second), top, "middle", String.valueOf(index + 1));
            text(
                    LEFT,
                    bottom + LINE * (index + 3.0),
                    "start",
                    (index + 1) + ". At " + Math.round(second) + " s: "
                            + shown.get(index).action());
        }
        return bottom + LINE * (shown.size() + 3);
    }

    private double x(double second) {
        return LEFT + (RIGHT - LEFT) * second / (seconds + timeline.latenessSeconds());
    }

    private void grid(double y, String mark) {
        add("<path d='M%d %.1fH%d' stroke='%s'/>", LEFT, y, RIGHT, mark.startsWith("ceiling") ? "#666" : "#e4e4e4");
        text(LEFT - 5, y + 4, "end", mark);
    }

    private void text(double x, double y, String anchor, String text) {
        add("<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>", x, y, anchor, text);
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be this module's only use of its library.
    private void add(String format, Object... values) {
        body.append(String.format(Locale.ROOT, format, values)).append('\n');
    }
}
