package io.surety.platform.host;

import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.surety.platform.Clock;
import io.surety.platform.Disk;
import io.surety.platform.Loop;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** What a command needs to run core code: one loop, and directories. An exception on the loop fails the command. */
public final class HostCommand implements AutoCloseable {
    private final ExecutorService blockingCalls =
            Executors.newCachedThreadPool(new DefaultThreadFactory("surety-blocking", true));
    private final CompletableFuture<Void> halted = new CompletableFuture<>();
    private final HostLoop loop = new HostLoop(
            new DefaultEventExecutor(new DefaultThreadFactory("surety-command", true)), halted::completeExceptionally);
    private final List<HostDisk> disks = new ArrayList<>();

    public Loop loop() {
        return loop;
    }

    public Clock clock() {
        return new HostClock();
    }

    /** Locks it until this is closed, and creates it if needed. */
    public Disk open(Path directory) {
        disks.add(new HostDisk(directory, blockingCalls));
        return disks.getLast();
    }

    public <T> T await(CompletableFuture<T> work) throws InterruptedException {
        try {
            CompletableFuture.anyOf(work, halted).get();
            return work.get();
        } catch (ExecutionException e) {
            Throwable cause = e.getCause();
            for (Throwable inner = cause; inner != null; inner = inner.getCause()) {
                cause = inner instanceof UncheckedIOException ? inner : cause;
            }
            throw cause instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(cause);
        }
    }

    /** The loop is left to end with the process, since late replies may still be handed to it. */
    @Override
    public void close() {
        blockingCalls.close();
        disks.forEach(HostDisk::close);
    }
}
