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
                (_, method, arguments) -> forcesFail && method.getName().equals("force")
                        ? CompletableFuture.failedFuture(
                                new UncheckedIOException(new IOException("Input/output error")))
                        : method.invoke(file, arguments));
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    @Test
    void aWriteWhoseForceFailedIsNotReplayed() {
        SegmentFiles files = new SegmentFiles(failingDisk());
        LogRecord durable = new LogRecord.Deleted("a");
        machine.await(files.write(1, List.of(durable)));
        forcesFail = true;
        CompletableFuture<Void> failed = files.write(1, List.of(new LogRecord.Deleted("b")));
        assertThatThrownBy(failed::join).hasRootCauseMessage("Input/output error");

        List<LogRecord> replayed = new ArrayList<>();
        machine.await(new SegmentFiles(machine.disk()).replay(1, replayed::add));
        assertThat(replayed).containsExactly(durable);
    }
}
