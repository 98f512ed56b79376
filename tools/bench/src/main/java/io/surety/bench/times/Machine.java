package io.surety.bench.times;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** When one node or sender ended each phase of each slide, and how it spent its time. Times are the cluster's. */
public final class Machine {
    private static final Pattern MILESTONE =
            Pattern.compile("(\\S+) DEBUG \\S+ Milestone: (\\w+ (\\S+)) slide (\\d+) at (\\d+)");

    /** It asks for the last figure, since a kill may have cut a line short. */
    private static final Pattern SPENT =
            Pattern.compile("(\\S+) DEBUG \\S+ Milestone: SPENT ((?:\\w+=-?\\d+ )+paused=\\d+)");

    /** A milestone covers every slide since the last. After more than so many, the work was elsewhere meanwhile. */
    static final int MOST_SLIDES_AT_ONCE = 120;

    private final String name;
    private final Map<Phase, Map<String, NavigableMap<Long, Long>>> endsMs = new EnumMap<>(Phase.class);
    private final NavigableMap<Long, Spending> spentUntilMs = new TreeMap<>();

    public Machine(String name) {
        this.name = name;
    }

    /** Reads a node's log, which may be gzipped, and names the node after the file. */
    public static Machine ofLog(Path file) throws IOException {
        String fileName = String.valueOf(file.getFileName());
        Machine node = new Machine(fileName.replaceFirst("(\\.log)?(\\.gz)?$", ""));
        try (InputStream bytes = Files.newInputStream(file);
                BufferedReader lines = new BufferedReader(new InputStreamReader(
                        fileName.endsWith(".gz") ? new GZIPInputStream(bytes) : bytes, StandardCharsets.UTF_8))) {
            node.read(lines);
        }
        if (node.spentUntilMs.isEmpty() && node.endsMs.isEmpty()) {
            throw new IOException(file + " has no milestones. Start nodes with -Dsurety.log.milestones=DEBUG.");
        }
        return node;
    }

    /** Notes that a phase has ended for one piece of work, such as a partition, through a slide. */
    public void ended(Phase phase, String piece, long slide, long atMs) {
        endsMs.computeIfAbsent(phase, _ -> new HashMap<>())
                .computeIfAbsent(piece, _ -> new TreeMap<>())
                .merge(slide, atMs, Math::min);
    }

    String name() {
        return name;
    }

    /** By piece of work. */
    Map<String, Long> endsMs(Phase phase, long slide) {
        Map<String, Long> ends = new HashMap<>();
        endsMs.getOrDefault(phase, Map.of()).forEach((piece, bySlide) -> {
            Map.Entry<Long, Long> covering = bySlide.ceilingEntry(slide);
            Long before = bySlide.lowerKey(slide);
            if (covering != null
                    && (covering.getKey() == slide
                            || (before != null && covering.getKey() - before <= MOST_SLIDES_AT_ONCE))) {
                ends.put(piece, covering.getValue());
            }
        });
        return ends;
    }

    /** Those at which the phase ended. */
    Stream<Long> slides(Phase phase) {
        return endsMs.getOrDefault(phase, Map.of()).values().stream().flatMap(bySlide -> bySlide.keySet().stream());
    }

    boolean isNode() {
        return !spentUntilMs.isEmpty();
    }

    Spending spent(long fromMs, long toMs) {
        Spending sum = new Spending();
        for (Map.Entry<Long, Spending> line :
                spentUntilMs.tailMap(fromMs, false).entrySet()) {
            double spanMs = line.getValue().span() / 1000;
            double overlapMs = Math.min(toMs, line.getKey()) - Math.max((double) fromMs, line.getKey() - spanMs);
            if (overlapMs > 0) {
                sum.add(line.getValue(), overlapMs / spanMs);
            }
            if (line.getKey() >= toMs) {
                break;
            }
        }
        return sum;
    }

    private void read(BufferedReader lines) throws IOException {
        long clockBehindMs = 0;
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            Matcher milestone = MILESTONE.matcher(line);
            Matcher spent = SPENT.matcher(line);
            if (milestone.matches()) {
                long atMs = Long.parseLong(milestone.group(5));
                clockBehindMs = atMs - stampMs(milestone);
                Phase.endedBy(milestone.group(2))
                        .ifPresent(phase -> ended(phase, milestone.group(3), Long.parseLong(milestone.group(4)), atMs));
            } else if (spent.matches()) {
                spentUntilMs.put(stampMs(spent) + clockBehindMs, Spending.parse(spent.group(2)));
            }
        }
    }

    private static long stampMs(Matcher line) {
        return OffsetDateTime.parse(line.group(1)).toInstant().toEpochMilli();
    }
}
