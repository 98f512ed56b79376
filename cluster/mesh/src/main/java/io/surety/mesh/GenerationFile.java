package io.surety.mesh;

import io.surety.platform.Platform;
import io.surety.storage.CheckedFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The generations that this node must not forget at a restart, by node id. Used on the main loop. */
final class GenerationFile {
    private static final String FILE = "generations";
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_WAITING = 64;

    private final Platform platform;
    private final SortedMap<String, Long> wanted = new TreeMap<>();
    private SortedMap<String, Long> forced = new TreeMap<>();
    private List<Runnable> waiting = new ArrayList<>();
    private boolean writing;

    GenerationFile(Platform platform) {
        this.platform = platform;
    }

    /** Called once, before any {@link #store}. What a damaged file held is told again by the other nodes. */
    SortedMap<String, Long> read() {
        byte[] stored = CheckedFile.read(platform.disk(), FILE, FORMAT_VERSION);
        if (stored != null) {
            wanted.putAll(Envelope.GENERATIONS.decode(stored));
        }
        return Collections.unmodifiableSortedMap(wanted);
    }

    /** Whether this generation, or a later one, has been forced to disk. If not, it soon will be. */
    boolean store(String node, long generation) {
        if (Math.min(forced.getOrDefault(node, 0L), wanted.getOrDefault(node, 0L)) >= generation) {
            return true;
        }
        wanted.merge(node, generation, Math::max);
        write();
        return false;
    }

    void forgetAllBut(String node) {
        wanted.keySet().removeIf(other -> !other.equals(node));
        write();
    }

    /** Runs a task once the write that is under way has ended, or never if too many are waiting. */
    void afterWrite(Runnable task) {
        if (waiting.size() < MAX_WAITING) {
            waiting.add(task);
        }
    }

    private void write() {
        if (!writing && !forced.equals(wanted)) {
            writing = true;
            SortedMap<String, Long> written = new TreeMap<>(wanted);
            byte[] content = Envelope.GENERATIONS.encode(written);
            platform.mainLoop().when(CheckedFile.write(platform.disk(), FILE, FORMAT_VERSION, content), _ -> {
                writing = false;
                forced = written;
                write();
                List<Runnable> due = waiting;
                waiting = new ArrayList<>();
                due.forEach(Runnable::run);
            });
        }
    }
}
