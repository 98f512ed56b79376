package io.surety.bench.events;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.locks.LockSupport;

/** A network device that gives back each packet a fixed time later. Many kernels lack netem, but all have TUN. */
@SuppressWarnings("restricted")
final class DelayLine {
    private interface Pump {
        void turn() throws Throwable;
    }

    private record Packet(MemorySegment buffer, long bytes, long dueNs) {}

    private static final int PACKETS_UNDER_WAY = 2048;
    private static final int O_RDWR = 2;
    private static final long TUNSETIFF = 0x400454caL;
    private static final short TUN_WITH_NO_HEADER = 0x1001;
    private static final int REQUEST_BYTES = 40;
    private static final int FLAGS_OFFSET = 16;

    private static final MethodHandle OPEN =
            link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle IOCTL = link(
            "ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle READ =
            link("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
    private static final MethodHandle WRITE =
            link("write", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));

    private DelayLine() {}

    /** Makes the device, which lasts as long as this process. */
    static void start(String name, int mtu, Duration delay) throws IOException {
        int device = open(name);
        BlockingQueue<MemorySegment> free = new ArrayBlockingQueue<>(PACKETS_UNDER_WAY);
        BlockingQueue<Packet> underWay = new ArrayBlockingQueue<>(PACKETS_UNDER_WAY);
        for (int packet = 0; packet < PACKETS_UNDER_WAY; packet++) {
            free.add(Arena.global().allocate(mtu));
        }
        pump(() -> {
            MemorySegment buffer = free.take();
            long bytes = (long) READ.invokeExact(device, buffer, buffer.byteSize());
            underWay.put(new Packet(buffer, Math.max(0, bytes), System.nanoTime() + delay.toNanos()));
        });
        pump(() -> {
            Packet packet = underWay.take();
            while (packet.dueNs - System.nanoTime() > 0) {
                LockSupport.parkNanos(packet.dueNs - System.nanoTime());
            }
            var _ = (long) WRITE.invokeExact(device, packet.buffer, packet.bytes);
            free.put(packet.buffer);
        });
    }

    private static int open(String name) throws IOException {
        int device;
        int outcome;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment request = arena.allocate(REQUEST_BYTES, Long.BYTES);
            request.setString(0, name);
            request.set(JAVA_SHORT, FLAGS_OFFSET, TUN_WITH_NO_HEADER);
            device = (int) OPEN.invokeExact(arena.allocateFrom("/dev/net/tun"), O_RDWR);
            outcome = device < 0 ? device : (int) IOCTL.invokeExact(device, TUNSETIFF, request);
        } catch (Throwable e) {
            throw new IOException("cannot call the C library", e);
        }
        if (outcome < 0) {
            throw new IOException("a round trip between zones needs /dev/net/tun");
        }
        return device;
    }

    private static void pump(Pump pump) {
        Thread.ofPlatform().daemon().name("delay-line").start(() -> {
            try {
                while (true) {
                    pump.turn();
                }
            } catch (Throwable e) {
                throw new IllegalStateException("the zones have lost each other", e);
            }
        });
    }

    private static MethodHandle link(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
