package io.surety.bench.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedFrame;
import jdk.jfr.consumer.RecordedStackTrace;
import jdk.jfr.consumer.RecordingFile;

/**
 * Where local nodes spend CPU from now on, kernel time included. Linux says what the JVM's own threads take, and the
 * rest is shared out by Flight Recorder's samples.
 */
public final class StageMeter {
    /** The innermost of Surety's methods in a sample. */
    public record Place(Stage stage, String method) {}

    private static final String SAMPLE = "+jdk.CPUTimeSample#";

    private final List<Long> pids;
    private final Map<Stage, Long> nanosBefore;

    public StageMeter(List<Long> pids) throws IOException, InterruptedException {
        this.pids = pids;
        for (long pid : pids) {
            jcmd(
                    pid,
                    "JFR.start name=stages settings=none %senabled=true %<sthrottle=4ms %<sstackTrace=true"
                            .formatted(SAMPLE));
        }
        nanosBefore = nanosByThread();
    }

    /** The recorder's first start discards compiled code, so it must come before the nodes warm up. */
    public static void prepare(List<Long> pids) throws IOException, InterruptedException {
        var _ = new StageMeter(pids).stop();
    }

    /** Returns nanoseconds, summed over the nodes. */
    public Map<Place, Double> stop() throws IOException, InterruptedException {
        Map<Stage, Long> nanos = nanosByThread();
        nanosBefore.forEach((stage, before) -> nanos.merge(stage, -before, Long::sum));
        Map<Place, Double> places = new HashMap<>();
        for (long pid : pids) {
            addSamples(pid, places);
        }
        double nanosPerSample = nanos.getOrDefault(Stage.OTHER, 0L)
                / places.values().stream().mapToDouble(count -> count).sum();
        places.replaceAll((_, samples) -> samples * nanosPerSample);
        nanos.remove(Stage.OTHER);
        nanos.forEach((stage, used) -> places.put(new Place(stage, "the JVM"), (double) used));
        return places;
    }

    /** OTHER stands for every thread that runs Java. */
    private Map<Stage, Long> nanosByThread() throws IOException {
        Map<Stage, Long> nanos = new EnumMap<>(Stage.class);
        for (long pid : pids) {
            Duration total = ProcessHandle.of(pid)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .orElseThrow(() -> new IOException("a node ended while its stages were timed"));
            nanos.merge(Stage.OTHER, total.toNanos(), Long::sum);
            try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + pid + "/task"))) {
                for (Path thread : threads) {
                    addIfOfJvm(thread, nanos);
                }
            }
        }
        return nanos;
    }

    private static void addIfOfJvm(Path thread, Map<Stage, Long> nanos) {
        try {
            long used =
                    Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[0]);
            Stage.of(Stream.of(Files.readString(thread.resolve("comm")))).ifPresent(stage -> {
                nanos.merge(stage, used, Long::sum);
                nanos.merge(Stage.OTHER, -used, Long::sum);
            });
        } catch (IOException _) {
            // The thread has just ended. The process's total still has its time.
        }
    }

    private static void addSamples(long pid, Map<Place, Double> samples) throws IOException, InterruptedException {
        Path file = Files.createTempFile("surety-stages-", ".jfr");
        try {
            jcmd(pid, "JFR.stop name=stages filename=\"" + file + "\"");
            try (RecordingFile recording = new RecordingFile(file)) {
                while (recording.hasMoreEvents()) {
                    RecordedEvent event = recording.readEvent();
                    if (event.getStackTrace() != null) {
                        samples.merge(placeOf(event.getStackTrace()), 1.0, Double::sum);
                    }
                }
            }
        } finally {
            Files.delete(file);
        }
    }

    private static Place placeOf(RecordedStackTrace stack) {
        List<String> methods = stack.getFrames().stream()
                .map(RecordedFrame::getMethod)
                .map(method -> method.getType().getName() + "." + method.getName())
                .toList();
        return new Place(
                Stage.of(methods.stream()).orElse(Stage.OTHER),
                Stream.concat(methods.stream().filter(method -> method.startsWith("io.surety.")), methods.stream())
                        .findFirst()
                        .orElse("unknown"));
    }

    private static void jcmd(long pid, String command) throws IOException, InterruptedException {
        Process jcmd = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(), Long.toString(pid), command)
                .redirectErrorStream(true)
                .start();
        String output = new String(jcmd.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (jcmd.waitFor() != 0) {
            throw new IOException("cannot profile a node: " + output.strip());
        }
    }
}
