package io.surety.simulation;

import io.surety.platform.Buffers;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Proxy;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Times the tasks of each node's loops in real CPU, which the simulation gives no cost, and counts them. */
final class CpuMeter {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int SHOWN = 4;

    private record Longest(long nanos, String loop) {}

    private final Map<String, long[]> nanosByLoop = new HashMap<>();
    private final Map<String, Longest> longest = new HashMap<>();
    private final Map<String, Long> stepsByKind = new TreeMap<>();

    /** The same platform, with those loops timed. */
    Platform watch(String node, Platform platform) {
        Map<String, Loop> loopsByMethod = Map.of(
                "mainLoop", timed(node + " main", platform.mainLoop()),
                "diskLoop", timed(node + " log", platform.diskLoop(0)),
                "controlLoop", timed(node + " control", platform.controlLoop()),
                "controllerLoop", timed(node + " controller", platform.controllerLoop()));
        Map<Loop, Loop> workers = new HashMap<>();
        Network network = new Network() {
            @Override
            public void send(String address, Lane lane, byte[] bytes, int length) {
                platform.network().send(address, lane, bytes, length);
            }

            @Override
            public void listen(Receiver receiver) {
                platform.network()
                        .listen((bytes, length) -> time(node + " main", () -> receiver.accept(bytes, length)));
            }
        };
        return (Platform) Proxy.newProxyInstance(
                Platform.class.getClassLoader(),
                new Class<?>[] {Platform.class},
                (_, method, args) -> switch (method.getName()) {
                    case "network" -> network;
                    case "workerLoop" ->
                        workers.computeIfAbsent(
                                platform.workerLoop((int) args[0]), loop -> timed(node + " worker", loop));
                    case String name when loopsByMethod.containsKey(name) -> loopsByMethod.get(name);
                    default -> method.invoke(platform, args);
                });
    }

    void reset() {
        nanosByLoop.clear();
        longest.clear();
        stepsByKind.clear();
    }

    void print(int slides) {
        List<Map.Entry<String, long[]>> sums = nanosByLoop.entrySet().stream()
                .sorted(Comparator.comparingLong(sum -> -sum.getValue()[0]))
                .toList();
        System.out.print("CPU ms:");
        sums.stream()
                .limit(SHOWN)
                .forEach(sum -> System.out.printf(" %s %.1f,", sum.getKey(), sum.getValue()[0] / 1e6 / slides));
        List<Map.Entry<String, long[]>> mains =
                sums.stream().filter(sum -> sum.getKey().endsWith(" main")).toList();
        System.out.printf(
                " the median main loop %.1f%nlongest task:",
                mains.get(mains.size() / 2).getValue()[0] / 1e6 / slides);
        longest.values().stream()
                .sorted(Comparator.comparingLong(task -> -task.nanos))
                .limit(SHOWN)
                .forEach(task -> System.out.printf(" %s %.1f", task.loop, task.nanos / 1e6));
        System.out.printf("%nsteps at all nodes:");
        stepsByKind.forEach((kind, steps) -> System.out.printf(" %s %d", kind, steps / slides));
        System.out.println();
    }

    private Loop timed(String name, Loop loop) {
        return new Loop() {
            @Override
            public Buffers buffers() {
                return loop.buffers();
            }

            @Override
            public void execute(Runnable task) {
                loop.execute(() -> time(name, task));
            }

            @Override
            public Timer schedule(long delayMs, Runnable task) {
                return loop.schedule(delayMs, () -> time(name, task));
            }
        };
    }

    private void time(String loop, Runnable task) {
        long before = THREADS.getCurrentThreadCpuTime();
        task.run();
        long nanos = THREADS.getCurrentThreadCpuTime() - before;
        nanosByLoop.computeIfAbsent(loop, _ -> new long[1])[0] += nanos;
        stepsByKind.merge(loop.substring(loop.indexOf(' ') + 1), 1L, Long::sum);
        longest.merge(loop, new Longest(nanos, loop), (one, other) -> one.nanos > other.nanos ? one : other);
    }
}
