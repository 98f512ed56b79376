package io.surety.consensus.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import io.surety.platform.sim.SingleMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SegmentFilesTest {
    private static final int PADDING_BYTES = 256;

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

    @Test
    void smallFramesSeldomGrowTheFileAndAreAllReplayed() {
        SegmentFiles files = new SegmentFiles(machine.disk(), PADDING_BYTES);
        List<LogRecord> written = new ArrayList<>();
        Set<Integer> sizes = new HashSet<>();
        for (int frame = 0; frame < 100; frame++) {
            written.add(new LogRecord.Deleted(frame == 50 ? "large".repeat(200) : "group" + frame));
            machine.await(files.write(1, List.of(written.getLast())));
            sizes.add(machine.disk().read("raft/log/000000000001").length);
        }

        assertThat(sizes).hasSizeLessThan(12);
        List<LogRecord> replayed = new ArrayList<>();
        machine.await(new SegmentFiles(machine.disk(), PADDING_BYTES).replay(1, replayed::add));
        assertThat(replayed).isEqualTo(written);
    }

    @Test
    void aWriteWhoseForceFailedIsNotReplayed() {
        SegmentFiles files = new SegmentFiles(failingDisk(), PADDING_BYTES);
        LogRecord durable = new LogRecord.Deleted("a");
        machine.await(files.write(1, List.of(durable)));
        forcesFail = true;
        CompletableFuture<Void> failed = files.write(1, List.of(new LogRecord.Deleted("b")));
        assertThatThrownBy(failed::join).hasRootCauseMessage("Input/output error");

        List<LogRecord> replayed = new ArrayList<>();
        machine.await(new SegmentFiles(machine.disk(), PADDING_BYTES).replay(1, replayed::add));
        assertThat(replayed).containsExactly(durable);
    }
}
