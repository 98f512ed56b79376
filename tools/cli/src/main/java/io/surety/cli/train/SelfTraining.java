package io.surety.cli.train;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import io.surety.cli.local.NodeJvm;
import io.surety.platform.Cpu;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node that has no cache makes one for its next start, with time and memory that it does not need. */
public final class SelfTraining {
    /** The option of {@code surety train} that says that a node has called it. */
    public static final String FOR_A_NODE = "--for-a-node";

    /** A system property: how many seconds a node must have been quiet for. With 0 it never trains. */
    private static final String AFTER_SECONDS = "surety.trainAfter";

    private static final Logger LOG = LoggerFactory.getLogger(SelfTraining.class);
    private static final int USUAL_SECONDS = 600;
    private static final double MOST_BUSY = 0.5;
    private static final long MEMORY_BYTES = 3L << 30;

    private SelfTraining() {}

    public static void inBackground(Cpu cpu) {
        Path cache = NodeJvm.aotCache().filter(Files::notExists).orElse(null);
        Duration wait = Duration.ofSeconds(Integer.getInteger(AFTER_SECONDS, USUAL_SECONDS));
        if (cache != null && wait.isPositive()) {
            Thread.ofPlatform().daemon().name("training").start(() -> {
                try {
                    trainWhenQuiet(cache, cpu, wait);
                } catch (IOException | InterruptedException e) {
                    LOG.info("Could not train for a quicker start: {}", e.toString());
                }
            });
        }
    }

    private static void trainWhenQuiet(Path cache, Cpu cpu, Duration wait) throws IOException, InterruptedException {
        long usedNanos;
        do {
            usedNanos = cpu.processNanos();
            Thread.sleep(wait);
        } while (cpu.processNanos() - usedNanos > MOST_BUSY * (double) wait.toNanos() * cpu.cores());
        if (Files.exists(cache)) {
            return;
        }
        String obstacle = obstacle(cpu);
        if (obstacle != null) {
            LOG.info("This node would start sooner after `surety train`, which it leaves to you, since {}", obstacle);
            return;
        }
        List<String> command = new ArrayList<>(List.of("nice", "-n", "19"));
        command.addAll(NodeJvm.plainCommand());
        command.addAll(List.of("train", FOR_A_NODE));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        // This node's own options may ask for a large heap, or for a port.
        builder.environment().put("SURETY_JAVA_OPTS", "-Xmx512m -D" + AFTER_SECONDS + "=0");
        LOG.info("Training for a quicker start, at the lowest priority");
        Process trainer = builder.start();
        List<String> said = new String(trainer.getInputStream().readAllBytes(), UTF_8)
                .lines()
                .toList();
        LOG.info("Training ended with status {}: {}", trainer.waitFor(), said.isEmpty() ? "" : said.getLast());
    }

    private static @Nullable String obstacle(Cpu cpu) {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        if (memoryBytes - Runtime.getRuntime().maxMemory() < MEMORY_BYTES) {
            return "its machine has under 3 GB beside the heap";
        }
        // Under a quota even the lowest priority would use up the node's share.
        if (cpu.cores() < cpu.affinity().cardinality()) {
            return "its CPU is rationed";
        }
        String compressed = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("UseCompressedOops")
                .getValue();
        return Boolean.parseBoolean(compressed) ? null : "the cache must be made with its SURETY_JAVA_OPTS";
    }
}
