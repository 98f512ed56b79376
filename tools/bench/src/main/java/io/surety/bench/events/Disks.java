package io.surety.bench.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Slows the nodes' disks through a library that is preloaded into each, so that no other process is affected. */
final class Disks {
    // Offsets in slow-disk.c's struct.
    private static final int FORCE_NS = 0;
    private static final int BYTES_A_SECOND = 8;
    private static final int FORCES = 16;
    private static final int SIZE = 24;

    private final Path dir;
    private final Path library;
    private final List<ByteBuffer> disks = new ArrayList<>();

    /** A rate of 0 is no limit. */
    Disks(Path dir, int nodes, int mibASecond) throws IOException, InterruptedException {
        this.dir = dir;
        library = dir.resolve("slow-disk.so");
        try (InputStream source = Objects.requireNonNull(Disks.class.getResourceAsStream("slow-disk.c"))) {
            var _ = Tools.run(
                    List.of("cc", "-O2", "-shared", "-fPIC", "-o", library.toString(), "-xc", "-", "-ldl"),
                    new String(source.readAllBytes(), UTF_8));
        }
        for (int node = 0; node < nodes; node++) {
            try (FileChannel file = FileChannel.open(settingsOf(node), CREATE_NEW, READ, WRITE)) {
                disks.add(file.map(FileChannel.MapMode.READ_WRITE, 0, SIZE)
                        .order(ByteOrder.nativeOrder())
                        .putLong(BYTES_A_SECOND, (long) mibASecond << 20));
            }
        }
    }

    static boolean canBeMade() throws InterruptedException {
        return System.getProperty("os.name").equals("Linux") && Tools.works("cc", "--version");
    }

    /** What to put before a node's command. */
    List<String> prefix(int node) {
        return List.of("env", "LD_PRELOAD=" + library, "SURETY_BENCH_DISK=" + settingsOf(node));
    }

    /** For a time, each of the nodes' forces takes this much longer. */
    void slow(List<Integer> nodes, Duration eachForce, Duration time) throws IOException, InterruptedException {
        ByteBuffer first = disks.get(nodes.getFirst());
        long forcesBefore = first.getLong(FORCES);
        nodes.forEach(node -> disks.get(node).putLong(FORCE_NS, eachForce.toNanos()));
        Thread.sleep(time);
        nodes.forEach(node -> disks.get(node).putLong(FORCE_NS, 0));
        if (first.getLong(FORCES) == forcesBefore) {
            throw new IOException("the slow disk had no effect: no force went through " + library);
        }
    }

    private Path settingsOf(int node) {
        return dir.resolve("disk" + (node + 1));
    }
}
