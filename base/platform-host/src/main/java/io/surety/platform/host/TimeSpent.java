package io.surety.platform.host;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs what the node's cores did, forty times a second, by Linux's accounts. It runs only while milestones are logged,
 * since it takes a thirtieth of a core. Log them to learn whether late results waited for cores, disks or the collector
 * (journal/measurements/where-the-time-goes.md). Times are microseconds since the line before.
 */
public final class TimeSpent {
    /** Threads, by how the kernel's names for them begin. */
    private enum Group {
        WORKERS("surety-worker"),
        RESULTS("surety-results"),
        CONTROL("surety-control"),
        NETWORK("surety-main", "binary-io", "http-io", "mqtt-io"),
        LOG("surety-log", "surety-blocking"),
        COMPILER("C1 Compiler", "C2 Compiler"),
        COLLECTOR("GC Thread", "G1 ", "VM Thread"),
        REST("");

        @SuppressWarnings("ImmutableEnumChecker")
        private final List<String> prefixes;

        Group(String... prefixes) {
            this.prefixes = List.of(prefixes);
        }

        static Group of(String name) {
            return Arrays.stream(values())
                    .filter(group -> group.prefixes.stream().anyMatch(name::startsWith))
                    .findFirst()
                    .orElseThrow();
        }

        /** Whether a result waits for such threads' turns. */
        boolean isLoop() {
            return compareTo(NETWORK) <= 0;
        }
    }

    /** Its files stay open, which makes reading them several times cheaper. */
    private static final class Watched {
        final RandomAccessFile times;
        final RandomAccessFile state;
        Group group = Group.REST;
        long ranNs;
        long queuedNs;
        int samples;

        Watched(File thread) throws IOException {
            times = new RandomAccessFile(new File(thread, "schedstat"), "r");
            try {
                state = new RandomAccessFile(new File(thread, "stat"), "r");
            } catch (IOException e) {
                times.close();
                throw e;
            }
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger("Milestone");
    private static final File THREADS = new File("/proc/self/task");
    private static final long EVERY_MS = 25;
    /** Listing the threads, reading their states, and timing those of no group would take longer than all the rest. */
    private static final int ALL_EVERY = 7;

    private static final long TICK_MICROS = 10_000;

    private final BitSet cores = new HostCpu().affinity();
    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    private final Map<String, Watched> threads = new HashMap<>();
    private final Map<String, Long> totals = new HashMap<>();
    private final byte[] buffer = new byte[1 << 16];

    private long samples;

    private TimeSpent() {}

    public static void logWithMilestones() {
        if (LOG.isDebugEnabled() && THREADS.isDirectory()) {
            Thread.ofPlatform().daemon().name("time-spent").start(() -> new TimeSpent().run());
        }
    }

    private void run() {
        try (RandomAccessFile kernel = new RandomAccessFile("/proc/stat", "r")) {
            var _ = sample(kernel);
            while (true) {
                Thread.sleep(EVERY_MS - System.currentTimeMillis() % EVERY_MS);
                LOG.debug("{}", sample(kernel));
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            LOG.warn("No longer logging how time is spent", e);
        }
    }

    private String sample(RandomAccessFile kernel) throws IOException {
        StringBuilder line = new StringBuilder("SPENT");
        addGrowth(line, "span", System.nanoTime() / 1000);
        addThreads(line);
        addCores(line, read(kernel));
        long pausedMs = 0;
        for (GarbageCollectorMXBean collector : collectors) {
            pausedMs += collector.getCollectionTime();
        }
        addGrowth(line, "paused", pausedMs * 1000);
        return line.toString();
    }

    private void addThreads(StringBuilder line) throws IOException {
        boolean all = samples++ % ALL_EVERY == 0;
        for (String id : Objects.requireNonNullElse(all ? THREADS.list() : null, new String[0])) {
            try {
                if (!threads.containsKey(id)) {
                    threads.put(id, new Watched(new File(THREADS, id)));
                }
            } catch (IOException _) {
                // It has ended already.
            }
        }
        Map<Group, Long> ranNs = new EnumMap<>(Group.class);
        long queuedNs = 0;
        long busiestNs = 0;
        int loopsOnDisk = 0;
        int logsOnDisk = 0;
        for (var each = threads.values().iterator(); each.hasNext(); ) {
            Watched thread = each.next();
            if (!all && thread.group == Group.REST && thread.samples > 1) {
                continue;
            }
            try {
                // A new thread has its parent's name for a moment.
                if (thread.samples++ < 2 || (all && (thread.group.isLoop() || thread.group == Group.LOG))) {
                    String state = read(thread.state);
                    thread.group =
                            thread.samples > 2 ? thread.group : Group.of(state.substring(state.indexOf('(') + 1));
                    boolean onDisk = state.charAt(state.lastIndexOf(')') + 2) == 'D';
                    loopsOnDisk += onDisk && thread.group.isLoop() ? ALL_EVERY : 0;
                    logsOnDisk += onDisk && thread.group == Group.LOG ? ALL_EVERY : 0;
                }
                String[] times = read(thread.times).split(" ", -1);
                long ran = Long.parseLong(times[0]) - thread.ranNs;
                long queued = Long.parseLong(times[1]) - thread.queuedNs;
                thread.ranNs += ran;
                thread.queuedNs += queued;
                ranNs.merge(thread.group, ran, Long::sum);
                if (thread.group.isLoop()) {
                    queuedNs += queued;
                    busiestNs = Math.max(busiestNs, ran + queued);
                }
            } catch (IOException _) {
                // It has ended.
                each.remove();
                thread.state.close();
                thread.times.close();
            }
        }
        for (Group group : Group.values()) {
            add(line, group.name().toLowerCase(Locale.ROOT), ranNs.getOrDefault(group, 0L) / 1000);
        }
        add(line, "queued", queuedNs / 1000);
        add(line, "busiest", busiestNs / 1000);
        add(line, "loops_on_disk", loopsOnDisk);
        add(line, "logs_on_disk", logsOnDisk);
    }

    private void addCores(StringBuilder line, String stat) {
        long idle = 0;
        long idleOnDisk = 0;
        long stolen = 0;
        for (String core : stat.split("\n", -1)) {
            if (core.startsWith("cpu") && !core.startsWith("cpu ")) {
                String[] fields = core.split(" ", -1);
                if (cores.get(Integer.parseInt(fields[0].substring("cpu".length())))) {
                    idle += Long.parseLong(fields[4]);
                    idleOnDisk += Long.parseLong(fields[5]);
                    stolen += Long.parseLong(fields[8]);
                }
            }
        }
        add(line, "cores", cores.cardinality());
        addGrowth(line, "idle", idle * TICK_MICROS);
        addGrowth(line, "idle_on_disk", idleOnDisk * TICK_MICROS);
        addGrowth(line, "stolen", stolen * TICK_MICROS);
    }

    private void addGrowth(StringBuilder line, String name, long total) {
        add(line, name, total - Objects.requireNonNullElse(totals.put(name, total), total));
    }

    private static void add(StringBuilder line, String name, long value) {
        line.append(' ').append(name).append('=').append(value);
    }

    private String read(RandomAccessFile file) throws IOException {
        file.seek(0);
        int length = file.read(buffer);
        if (length <= 0) {
            throw new IOException("the kernel gave nothing");
        }
        return new String(buffer, 0, length, StandardCharsets.ISO_8859_1);
    }
}
