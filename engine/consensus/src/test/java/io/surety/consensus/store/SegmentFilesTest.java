package io.surety.consensus.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.THROWABLE;

import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import io.surety.platform.Loop;
import io.surety.platform.sim.SingleMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SegmentFilesTest {
    private final SingleMachine machine = new SingleMachine(1);
    private boolean forcesFail;

    /** As on Linux, what a failed force did not write can still be read. */
    private Disk failingDisk() {
        return proxy(Disk.class, (_, method, arguments) -> {
            Object result = method.invoke(machine.disk(), arguments);
            return result instanceof DiskFile file ? failing(file) : result;
        });
    }

    private DiskFile failing(DiskFile file) {
        return proxy(
                DiskFile.class,
                (_, method, arguments) -> forcesFail && method.getName().equals("forceHere")
                        ? CompletableFuture.failedFuture(
                                new UncheckedIOException(new IOException("Input/output error")))
                        : method.invoke(file, arguments));
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private final SegmentFiles files = new SegmentFiles(failingDisk());
    private final List<Throwable> failures = new ArrayList<>();

    private long write(LogFrames.Stamp stamp, long position, LogRecord record) {
        Loop loop = machine.loop();
        Loop outliving = loop.wrapping(task -> {
            try {
                task.run();
            } catch (IllegalStateException halting) {
                failures.add(halting);
            }
        });
        SegmentWriter writer = new SegmentWriter(files, outliving, loop, 1_000);
        long end = writer.write(stamp, position, List.of(record), () -> {});
        CompletableFuture<Boolean> later = new CompletableFuture<>();
        loop.schedule(50, () -> later.complete(true));
        machine.await(later);
        return end;
    }

    private List<LogRecord> replay(long segment) {
        List<LogRecord> replayed = new ArrayList<>();
        machine.await(files.replay(segment, replayed::add).durable());
        return replayed;
    }

    @Test
    void framesInARenumberedFileDoNotGrowItAndOnlyTheyAreReplayed() {
        machine.await(files.create(1));
        long position = 0;
        List<LogRecord> written = new ArrayList<>();
        for (int frame = 0; frame < 100; frame++) {
            written.add(new LogRecord.Deleted(frame == 50 ? "large".repeat(200) : "group" + frame));
            position = write(new LogFrames.Stamp(7, 1, 64), position, written.getLast());
        }
        assertThat(replay(1)).isEqualTo(written);

        files.renumber(1, 2);
        assertThat(replay(2)).isEmpty();
        write(new LogFrames.Stamp(8, 2, 64), 0, new LogRecord.Deleted("new"));

        assertThat(replay(2)).containsExactly(new LogRecord.Deleted("new"));
        assertThat(machine.disk().read("raft/log/000000000002")).hasSize((int) position);
    }

    @Test
    void olderBytesThatPassForAFrameOfTheSegmentAreNotReplayed() {
        machine.await(files.create(1));
        long position = write(new LogFrames.Stamp(7, 1, 64), 0, new LogRecord.Deleted("a"));
        write(new LogFrames.Stamp(8, 1, 64), position, new LogRecord.Deleted("b"));

        assertThat(replay(1)).containsExactly(new LogRecord.Deleted("a"));
    }

    @Test
    void aWriteWhoseForceFailedIsNotReplayed() {
        machine.await(files.create(1));
        LogFrames.Stamp stamp = new LogFrames.Stamp(7, 1, 64);
        LogRecord durable = new LogRecord.Deleted("a");
        long position = write(stamp, 0, durable);
        forcesFail = true;
        write(stamp, position, new LogRecord.Deleted("b"));
        assertThat(failures).singleElement(THROWABLE).hasRootCauseMessage("Input/output error");

        assertThat(replay(1)).containsExactly(durable);
    }
}
