package io.surety.platform.host;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the JVM's compilers and marker for a moment. They are busiest just when a result is made, since
 * that is what sets them off. Lowered for good, they would leave a full node cold: see journal/decisions/the-close-traced.md.
 */
final class JvmThreads {
    private static final Logger LOG = LoggerFactory.getLogger(JvmThreads.class);
    private static final Path THREADS = Path.of("/proc/self/task");
    private static final List<String> NAMES = List.of("C1 Compiler", "C2 Compiler", "G1 Conc");
    private static final int THIS_THREAD = 0;

    /** It leaves them a tenth of a contested core. A collection may have to wait until one of them has run. */
    private static final int NICER_BY = 10;

    private final ScheduledExecutorService own =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("surety-nice", true));
    private final AtomicBoolean ready = new AtomicBoolean(Files.isDirectory(THREADS));

    // Owned by its thread.
    private final Map<Path, Boolean> isTheJvms = new HashMap<>();
    private @Nullable Integer usual;

    /** Does nothing until they have had their usual priority for as long as they last went without. Safe on any thread. */
    void holdBackFor(long durationMs) {
        if (ready.getAndSet(false)) {
            own.execute(() -> holdBack(durationMs));
        }
    }

    private void holdBack(long durationMs) {
        if (usual == null) {
            usual = Libc.nicenessOf(THIS_THREAD);
            if (!Libc.setNiceness(THIS_THREAD, usual + NICER_BY) || !Libc.setNiceness(THIS_THREAD, usual)) {
                LOG.info(
                        "Results would come sooner after a start if this process could restore a thread's priority (ulimit -e 20)");
                return;
            }
        }
        int restored = usual;
        setNiceness(restored + NICER_BY);
        var _ = own.schedule(() -> setNiceness(restored), durationMs, TimeUnit.MILLISECONDS);
        var _ = own.schedule(() -> ready.set(true), 2 * durationMs, TimeUnit.MILLISECONDS);
    }

    /** Compilers come and go with their work, and a new one inherits the priority of the one that started it. */
    private void setNiceness(int niceness) {
        try (Stream<Path> listed = Files.list(THREADS)) {
            Set<Path> threads = listed.collect(Collectors.toSet());
            isTheJvms.keySet().retainAll(threads);
            threads.forEach(thread -> isTheJvms.computeIfAbsent(thread, JvmThreads::hasTheirName));
        } catch (IOException | UncheckedIOException e) {
            LOG.debug("Going by the threads that were last listed", e);
        }
        isTheJvms.forEach((thread, chosen) -> {
            var _ = chosen && Libc.setNiceness(Integer.parseInt(String.valueOf(thread.getFileName())), niceness);
        });
    }

    /** Null if it has ended. */
    private static @Nullable Boolean hasTheirName(Path thread) {
        try {
            return NAMES.stream().anyMatch(Files.readString(thread.resolve("comm"))::startsWith);
        } catch (IOException _) {
            return null;
        }
    }
}
