package io.surety.consensus;

import io.surety.platform.host.HostPlatform;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Three nodes in one process, on real sockets and disks, under a steady load. Its arguments are an empty directory, the
 * first of three free ports, the number of groups, entries a second for each group, and bytes an entry.
 */
final class ReplicationBenchmark {
    private static final int WARM_UP_SECONDS = 15;
    private static final int SECONDS = 20;

    private ReplicationBenchmark() {}

    public static void main(String[] args) {
        int firstPort = Integer.parseInt(args[1]);
        int groupCount = Integer.parseInt(args[2]);
        int rate = Integer.parseInt(args[3]) * groupCount;
        byte[] command = new byte[Integer.parseInt(args[4])];
        List<String> nodes = IntStream.range(0, 3)
                .mapToObj(i -> "127.0.0.1:" + (firstPort + i))
                .toList();
        List<List<Group<Long>>> replicas = IntStream.range(0, 3)
                .mapToObj(i -> start(Path.of(args[0], "node" + i), firstPort + i, nodes.get(i), nodes, groupCount))
                .toList();
        load(replicas, rate, command, WARM_UP_SECONDS);

        long termsBefore = terms(replicas);
        Duration cpuBefore = cpu();
        long[] latenciesUs = load(replicas, rate, command, SECONDS);
        double cpuSeconds = cpu().minus(cpuBefore).toMillis() / 1e3;
        double megabytes = 1e-6 * command.length * latenciesUs.length;
        System.out.printf(
                "%.1f MB/s, %d of %d committed, %.3f cores a node, %.0f MB per CPU-second, %d elections%n",
                megabytes / SECONDS,
                latenciesUs.length,
                rate * SECONDS,
                cpuSeconds / SECONDS / 3,
                megabytes / cpuSeconds,
                terms(replicas) - termsBefore);
        if (latenciesUs.length > 0) {
            System.out.printf(
                    "commit median %.1f, p99 %.1f, worst %.1f ms%n",
                    latenciesUs[latenciesUs.length / 2] / 1e3,
                    latenciesUs[latenciesUs.length * 99 / 100] / 1e3,
                    latenciesUs[latenciesUs.length - 1] / 1e3);
        }
    }

    private static List<Group<Long>> start(Path directory, int port, String self, List<String> nodes, int groupCount) {
        HostPlatform platform =
                new HostPlatform(directory, new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        return CompletableFuture.supplyAsync(
                        () -> {
                            Consensus consensus = new Consensus(platform, self, (to, lane, message) -> {
                                ByteWriter out = new ByteWriter().putString(self);
                                message.accept(out);
                                platform.network().send(to, lane, out.toBytes());
                            });
                            platform.network().listen((bytes, length) -> {
                                ByteReader in = new ByteReader(bytes, 0, length);
                                consensus.receive(in.getString(), in);
                            });
                            List<Group<Long>> groups = new ArrayList<>();
                            for (int i = 0; i < groupCount; i++) {
                                groups.add(consensus.open(
                                        new GroupSpec("g" + i, nodes, true), new Counter(), platform.workerLoop(i)));
                                groups.getLast().steer(nodes, nodes.get(i % nodes.size()));
                            }
                            return groups;
                        },
                        platform.mainLoop())
                .join();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A command that fails is missing from the count.
    private static long[] load(List<List<Group<Long>>> replicas, int rate, byte[] command, int seconds) {
        Queue<Long> latenciesUs = new ConcurrentLinkedQueue<>();
        long startNs = System.nanoTime();
        for (long sent = 0; sent < (long) rate * seconds; sent++) {
            long dueNs = startNs + sent * 1_000_000_000 / rate;
            sleepUntil(dueNs);
            for (List<Group<Long>> groups : replicas) {
                Group<Long> group = groups.get((int) (sent % groups.size()));
                if (group.leads()) {
                    group.propose(command).thenRun(() -> latenciesUs.add((System.nanoTime() - dueNs) / 1000));
                    break;
                }
            }
        }
        sleepUntil(startNs + seconds * 1_000_000_000L + 100_000_000);
        return latenciesUs.stream().mapToLong(Long::longValue).sorted().toArray();
    }

    private static void sleepUntil(long dueNs) {
        while (System.nanoTime() < dueNs) {
            LockSupport.parkNanos(dueNs - System.nanoTime());
        }
    }

    private static long terms(List<List<Group<Long>>> replicas) {
        return replicas.getFirst().stream()
                .mapToLong(group -> group.status().term())
                .sum();
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
