package io.surety.kernels;

import com.sun.management.ThreadMXBean;
import io.surety.kernels.Drills.Drill;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the vector kernels on once they are compiled. Until then they box every vector, and are many times slower than
 * plain loops, just when a restarted node must catch up. So are those that a processor has no instructions for. Either
 * shows as allocation. See journal/decisions/vector-kernels.md.
 */
public final class WarmUp {
    /**
     * A system property that keeps a node to the plain loops. That spares the second or two of compiling the vector ones, and
     * loads no incubator module. It is off because readings then cost more CPU for good. Turn it on to train an AOT cache, which
     * cannot hold that module, or to rule out a fault of the JVM's vector code. See journal/decisions/vector-kernels.md.
     */
    public static final String PLAIN = "surety.plainKernels";

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    private static final String MODULE = "jdk.incubator.vector";
    private static final int VALUES = 160;
    private static final int CALLS_A_ROUND = 250;
    private static final int MOST_ROUNDS = 400;

    private WarmUp() {}

    public static void inBackground() {
        inBackground(() -> {});
    }

    /** It takes some CPU-seconds, in rounds. Before each it calls {@code awaitTurn}, which may wait for a better time. */
    public static void inBackground(Runnable awaitTurn) {
        if (!Boolean.getBoolean(PLAIN)) {
            Thread.ofPlatform().daemon().name("kernels").start(() -> run(awaitTurn));
        }
    }

    static void run() {
        run(() -> {});
    }

    private static void run(Runnable awaitTurn) {
        awaitTurn.run();
        Kernels vectors = load();
        if (!(vectors instanceof VectorKernels)) {
            return;
        }
        List<Drill> cold = new ArrayList<>(new Drills(0, VALUES).all());
        for (int round = 0; round < MOST_ROUNDS && !cold.isEmpty(); round++) {
            cold.removeIf(drill -> !allocates(drill, vectors));
            // The compiler may have a long queue, and calling more often does not shorten it.
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(round));
            awaitTurn.run();
        }
        if (cold.isEmpty()) {
            Kernels.use(vectors);
            LOG.info("using vector instructions");
        } else {
            LOG.info(
                    "using no vector instructions, which costs some CPU: the JVM did not compile {}",
                    cold.stream().map(Drill::name).toList());
        }
    }

    /**
     * The vector kernels, or the plain ones if they cannot run here. With --add-modules the JVM would print a warning at each
     * start, and ignore most of its AOT cache.
     */
    static Kernels load() {
        try {
            Class.forName("jdk.internal.module.Modules")
                    .getMethod("loadModule", String.class)
                    .invoke(null, MODULE);
            return VectorKernels.ifSuited();
        } catch (ReflectiveOperationException e) {
            LOG.info("using no vector instructions, which costs some CPU: cannot load {}: {}", MODULE, e.toString());
            return Kernels.SCALAR;
        }
    }

    private static boolean allocates(Drill drill, Kernels kernels) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        for (int call = 0; call < CALLS_A_ROUND; call++) {
            var _ = drill.digest().applyAsLong(kernels);
        }
        return threads.getCurrentThreadAllocatedBytes() != before;
    }
}
