package io.surety.control.history;

import io.surety.api.Refusals;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.storage.CheckedFile;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node's counts of refusals on its disk, so that its next run can report them. Used on the main loop. */
final class RefusalFile {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalFile.class);
    private static final String PATH = "refusals";
    private static final int FORMAT_VERSION = 1;

    /** Leaves the disk to the logs, however much is refused. */
    private static final long MS_BETWEEN_WRITES = 10;

    /** A sender's answer matters more than its count, and must not wait for a disk that hangs. */
    private static final long PATIENCE_MS = 250;

    private final Platform platform;
    private final Loop loop;
    private final Refusals refusals;
    private final LongSupplier generation;
    private List<NodeRun.Ended> earlier;
    private List<NodeRun.Ended> written = List.of();
    private @Nullable CompletableFuture<Boolean> next;
    private boolean writing;

    RefusalFile(Platform platform, Refusals refusals, LongSupplier generation) {
        this.platform = platform;
        this.loop = platform.mainLoop();
        this.refusals = refusals;
        this.generation = generation;
        this.earlier = read();
    }

    /** Those that the record may lack, oldest first. */
    List<NodeRun.Ended> earlier() {
        return earlier;
    }

    /** Called once the record has them all. The next save leaves them out. */
    void forgetEarlier() {
        earlier = List.of();
    }

    /** Completes once all that has been counted so far is on disk, or the disk has had its chance. It never fails. */
    CompletableFuture<Boolean> save() {
        if (next == null) {
            next = new CompletableFuture<>();
            CompletableFuture<Boolean> waiting = next;
            loop.schedule(PATIENCE_MS, () -> waiting.complete(false));
        }
        CompletableFuture<Boolean> saved = next;
        write();
        return saved;
    }

    private void write() {
        CompletableFuture<Boolean> waiting = next;
        if (writing || waiting == null) {
            return;
        }
        next = null;
        NodeRun.Ended run = new NodeRun.Ended(generation.getAsLong(), refusals.countsToRecord());
        List<NodeRun.Ended> runs =
                Stream.concat(earlier.stream(), Stream.of(run)).toList();
        if (runs.equals(written)) {
            waiting.complete(true);
            return;
        }
        writing = true;
        byte[] content = NodeRun.ENDED.encode(runs);
        loop.when(
                CheckedFile.write(platform.disk(), PATH, FORMAT_VERSION, content),
                _ -> {
                    written = runs;
                    finish(waiting, true);
                },
                _ -> finish(waiting, false));
    }

    private void finish(CompletableFuture<Boolean> waiting, boolean saved) {
        waiting.complete(saved);
        loop.schedule(MS_BETWEEN_WRITES, () -> {
            writing = false;
            write();
        });
    }

    private List<NodeRun.Ended> read() {
        try {
            byte[] stored = CheckedFile.read(platform.disk(), PATH, FORMAT_VERSION);
            return stored == null ? List.of() : NodeRun.ENDED.decode(stored);
        } catch (UncheckedIOException unreadable) {
            LOG.warn("{} cannot be read: {}", PATH, unreadable.getMessage());
            return List.of();
        }
    }
}
