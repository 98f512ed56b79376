package io.surety.server;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The clients' share of the process's open files. A node that cannot open a data file waits, and then halts, so they get only what it
 * leaves, with room for its own files to double. Thread-safe.
 */
final class ClientFiles {
    private static final int MAX_CONNECTIONS = 112_500;
    /** So that operators can reach a node that is short of files. */
    private static final int LEAST_CONNECTIONS = 32;

    private static final int LEAST_SPARE_FILES = 256;
    private static final long LEAST_PERIOD_MS = 100;

    /** Counting takes time for every open file, so with many connections it is done less often. */
    private static final int CONNECTIONS_PER_MS = 20;

    private final long maxFiles;
    private final LongSupplier openFiles;
    private final SequencedSet<Channel> connections = new LinkedHashSet<>();
    private long admitted;
    private long limit;

    ClientFiles(long maxFiles, LongSupplier openFiles) {
        this.maxFiles = maxFiles;
        this.openFiles = openFiles;
        measure();
    }

    static ClientFiles ofThisProcess() {
        UnixOperatingSystemMXBean system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        return new ClientFiles(system.getMaxFileDescriptorCount(), system::getOpenFileDescriptorCount);
    }

    /** Takes a connection unless clients hold so many percent of their share. */
    synchronized boolean admit(Channel connection, int percent) {
        if (connections.size() >= limit * percent / 100) {
            return false;
        }
        admitted++;
        connections.add(connection);
        var _ = connection.closeFuture().addListener(_ -> forget(connection));
        return true;
    }

    private synchronized void forget(Channel connection) {
        connections.remove(connection);
    }

    synchronized int held() {
        return connections.size();
    }

    void keepMeasuring(ScheduledExecutorService timer) {
        measure();
        var _ = timer.schedule(
                () -> keepMeasuring(timer), LEAST_PERIOD_MS + held() / CONNECTIONS_PER_MS, TimeUnit.MILLISECONDS);
    }

    /** Counting needs a file of its own, and the JDK throws an error if there is none. */
    private long countOpenFiles() {
        try {
            return openFiles.getAsLong();
        } catch (InternalError noneLeft) {
            return maxFiles;
        }
    }

    /** Closes the newest connections if the node's own files have used up half of their room. */
    void measure() {
        long heldLessAdmitted;
        synchronized (this) {
            heldLessAdmitted = connections.size() - admitted;
        }
        long open = countOpenFiles();
        synchronized (this) {
            // Connections that come or go during the count must not pass for the node's files.
            long own = Math.max(0, open - (heldLessAdmitted + admitted));
            long spare = Math.max(Math.max(LEAST_SPARE_FILES, maxFiles / 10), own);
            limit = Math.clamp(maxFiles - own - spare, LEAST_CONNECTIONS, MAX_CONNECTIONS);
            long excess = own + connections.size() + spare / 2 - maxFiles;
            connections.reversed().stream()
                    .filter(Channel::isRegistered)
                    .limit(Math.clamp(excess, 0, Math.max(0, connections.size() - limit)))
                    .toList()
                    .forEach(connection -> {
                        var _ = connection.close();
                    });
        }
    }
}
