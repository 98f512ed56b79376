package io.surety.server;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The clients' share of the process's open files. A node that cannot open a data file waits, and then halts, so they get only what it
 * leaves, with room for its own files to double. Thread-safe.
 */
final class ClientFiles {
    enum Kind {
        DEVICE,
        OTHER
    }

    /** Of the clients' files. The rest keeps a fleet from locking its operators out. */
    private static final int DEVICES_PERCENT = 89;

    /**
     * Neither that reserve nor the node's spare files grow with the limit past this. A lost node's devices would find the warm
     * nodes full, and all go to the one that has just started. See journal/decisions/unhurried-devices.md.
     */
    private static final int AMPLE_RESERVE = 512;

    private static final int MAX_DEVICES = 100_000;
    private static final int MAX_CONNECTIONS = 112_500;
    /** So that operators can reach a node that is short of files. */
    private static final int LEAST_CONNECTIONS = 32;

    private static final int LEAST_SPARE_FILES = 256;
    private static final long LEAST_PERIOD_MS = 100;

    /** Counting takes time for every open file, so with many connections it is done less often. */
    private static final int CONNECTIONS_PER_MS = 20;

    /** While thousands of files are free, the node's own cannot use them up for a while. */
    private static final long AMPLE_PERIOD_MS = 2_000;

    private static final long AMPLE_FILES = 4_096;

    private final long maxFiles;
    private final LongSupplier openFiles;
    private final SequencedSet<Channel> devices = new LinkedHashSet<>();
    private final SequencedSet<Channel> others = new LinkedHashSet<>();
    private long admitted;
    /** Connections are taken up to this many. */
    private long limit;
    /** Past this many they are closed: the node's own files have used up half of their room. */
    private long ceiling;

    ClientFiles(long maxFiles, LongSupplier openFiles) {
        this.maxFiles = maxFiles;
        this.openFiles = openFiles;
        measure();
    }

    static ClientFiles ofThisProcess() {
        UnixOperatingSystemMXBean system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        return new ClientFiles(system.getMaxFileDescriptorCount(), () -> {
            // Since Linux 6.2 this size is the count. The JDK lists every file: 2% of a core with a fleet.
            long count = new File("/proc/self/fd").length();
            return count > 0 ? count : system.getOpenFileDescriptorCount();
        });
    }

    /** Takes a connection if there is room. Devices that came while the limit was higher cannot use up the reserve. */
    synchronized boolean admit(Channel connection, Kind kind) {
        boolean fits = kind == Kind.DEVICE ? held() < devicesShare() : (held() < limit || others.size() < reserve());
        if (!fits) {
            return false;
        }
        admitted++;
        SequencedSet<Channel> connections = kind == Kind.DEVICE ? devices : others;
        connections.add(connection);
        var _ = connection.closeFuture().addListener(_ -> forget(connections, connection));
        shed();
        return true;
    }

    private long devicesShare() {
        return Math.min(MAX_DEVICES, Math.max(limit * DEVICES_PERCENT / 100, limit - AMPLE_RESERVE));
    }

    private long reserve() {
        return Math.max(LEAST_CONNECTIONS, limit - devicesShare());
    }

    private synchronized void forget(SequencedSet<Channel> connections, Channel connection) {
        connections.remove(connection);
    }

    synchronized int held() {
        return devices.size() + others.size();
    }

    void keepMeasuring(ScheduledExecutorService timer) {
        measure();
        var _ = timer.schedule(() -> keepMeasuring(timer), periodMs(), TimeUnit.MILLISECONDS);
    }

    private synchronized long periodMs() {
        return (ceiling - held() >= AMPLE_FILES ? AMPLE_PERIOD_MS : LEAST_PERIOD_MS) + held() / CONNECTIONS_PER_MS;
    }

    /** Counting needs a file of its own, and the JDK throws an error if there is none. */
    private long countOpenFiles() {
        try {
            return openFiles.getAsLong();
        } catch (InternalError noneLeft) {
            return maxFiles;
        }
    }

    void measure() {
        long heldLessAdmitted;
        synchronized (this) {
            heldLessAdmitted = held() - admitted;
        }
        long open = countOpenFiles();
        synchronized (this) {
            // Connections that come or go during the count must not pass for the node's files.
            long own = Math.max(0, open - (heldLessAdmitted + admitted));
            long spare = Math.max(Math.clamp(maxFiles / 10, LEAST_SPARE_FILES, AMPLE_RESERVE), own);
            limit = Math.clamp(maxFiles - own - spare, LEAST_CONNECTIONS, MAX_CONNECTIONS);
            ceiling = Math.max(limit, maxFiles - own - spare / 2);
            shed();
        }
    }

    /** Closes what is past the ceiling, from each kind only what is past its share. */
    private void shed() {
        long excess = held() - ceiling;
        if (excess > 0) {
            Stream.concat(newestPast(devicesShare(), devices), newestPast(reserve(), others))
                    .limit(excess)
                    .toList()
                    .forEach(connection -> {
                        var _ = connection.close();
                    });
        }
    }

    private static Stream<Channel> newestPast(long share, SequencedSet<Channel> connections) {
        return connections.reversed().stream()
                .filter(Channel::isRegistered)
                .limit(Math.max(0, connections.size() - share));
    }
}
