package io.surety.platform.host;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.surety.platform.Clock;
import io.surety.platform.Cpu;
import io.surety.platform.Disk;
import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's platform on this machine. Its threads are daemons, and sleep when they have nothing to do. */
public final class HostPlatform implements Platform, AutoCloseable {
    /** The exit status of a process that halted itself. */
    public static final int HALT_STATUS = 70;

    private static final Logger LOG = LoggerFactory.getLogger(HostPlatform.class);
    private static final int MAX_WORKERS = 8;

    private final Clock clock = new HostClock();
    private final Cpu cpu = new HostCpu();
    private final long heapBytes = Runtime.getRuntime().maxMemory();
    private final HeapBudget heap = new HeapBudget(heapBytes);
    private final RandomGenerator random = new SecureRandom();
    private final ExecutorService blockingCalls = Executors.newCachedThreadPool(threads("blocking"));
    private final Consumer<Throwable> halt;
    private final HostDisk disk;
    private final HostLoop mainLoop;
    private final List<HostLoop> diskLoops;
    private final HostLoop controlLoop;
    private final HostLoop controllerLoop;
    private final HostLoop documentLoop;
    private final List<HostLoop> workers;
    private final List<HostLoop> subscriberLoops;
    private final HostNetwork network;

    /** Locks the data directory, creating it if needed, and listens for peers. Throws if either is in use. */
    public HostPlatform(Path dataDirectory, InetSocketAddress peerBindAddress) {
        this(dataDirectory, peerBindAddress, null);
    }

    /** The same, with TLS between peers unless it is null. */
    public HostPlatform(Path dataDirectory, InetSocketAddress peerBindAddress, @Nullable PeerTls tls) {
        this(dataDirectory, peerBindAddress, tls, haltAfter(() -> {}));
    }

    public HostPlatform(
            Path dataDirectory, InetSocketAddress peerBindAddress, @Nullable PeerTls tls, Consumer<Throwable> halt) {
        this.halt = halt;
        this.disk = new HostDisk(dataDirectory, blockingCalls);
        EventLoop eventLoop = Transport.newEventLoop(threads("main"));
        this.mainLoop = new HostLoop(eventLoop, halt);
        this.diskLoops = loops("log", SMALL_FILES_LOOP + 1);
        this.controlLoop = new HostLoop(new DefaultEventExecutor(threads("control")), halt);
        this.controllerLoop = new HostLoop(new DefaultEventExecutor(threads("controller")), halt);
        this.documentLoop = new HostLoop(new DefaultEventExecutor(threads("documents")), halt);
        this.workers = loopPerCore("worker", 0);
        this.subscriberLoops = loopPerCore("results", 1);
        this.network = new HostNetwork(eventLoop, mainLoop, blockingCalls, tls, halt);
        try {
            network.bind(peerBindAddress);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private List<HostLoop> loopPerCore(String name, int more) {
        return loops(name, more + Math.min(MAX_WORKERS, Runtime.getRuntime().availableProcessors()));
    }

    /** A loop has no thread until it has had a task. */
    private List<HostLoop> loops(String name, int count) {
        DefaultThreadFactory factory = threads(name);
        return IntStream.range(0, count)
                .mapToObj(_ -> new HostLoop(new DefaultEventExecutor(factory), halt))
                .toList();
    }

    private static DefaultThreadFactory threads(String name) {
        return new DefaultThreadFactory("surety-" + name, true);
    }

    /** Ends the process, once {@code flushLog} has had its chance to write why. */
    public static Consumer<Throwable> haltAfter(Runnable flushLog) {
        return cause -> {
            try {
                LOG.error("Halting, because this node's state can no longer be trusted: {}", cause.toString(), cause);
                flushLog.run();
            } finally {
                Runtime.getRuntime().halt(HALT_STATUS);
            }
        };
    }

    @Override
    public Clock clock() {
        return clock;
    }

    @Override
    public Cpu cpu() {
        return cpu;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Loop mainLoop() {
        return mainLoop;
    }

    @Override
    public Loop workerLoop(int number) {
        return workers.get(Math.floorMod(number, workers.size()));
    }

    @Override
    public Loop subscriberLoop(int number) {
        return subscriberLoops.get(Math.floorMod(number, subscriberLoops.size()));
    }

    @Override
    public long heapBytes() {
        return heapBytes;
    }

    @Override
    public HeapBudget heap() {
        return heap;
    }

    @Override
    public Loop diskLoop(int number) {
        return diskLoops.get(number);
    }

    @Override
    public Loop controlLoop() {
        return controlLoop;
    }

    @Override
    public Loop controllerLoop() {
        return controllerLoop;
    }

    @Override
    public Loop documentLoop() {
        return documentLoop;
    }

    @Override
    public Disk disk() {
        return disk;
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public void reportDefect(String what, RuntimeException cause) {
        LOG.error("Carrying on after an {}", what, cause);
    }

    /** The last thing before the process exits, which lets the next start sooner. A hung disk may keep it from completing. */
    public CompletableFuture<Void> endForces(long patienceMs) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        disk.endForces(patienceMs);
                    } catch (IOException | InterruptedException e) {
                        LOG.info("The next start will read its files from the disk again: {}", e.toString());
                    }
                },
                blockingCalls);
    }

    /** Frees the threads, the port and the lock of an idle platform. A node has no need of this: it just exits. */
    @Override
    public void close() {
        mainLoop.stop();
        diskLoops.forEach(HostLoop::stop);
        controlLoop.stop();
        controllerLoop.stop();
        documentLoop.stop();
        workers.forEach(HostLoop::stop);
        subscriberLoops.forEach(HostLoop::stop);
        blockingCalls.close();
        disk.close();
    }
}
