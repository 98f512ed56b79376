package io.surety.control.history;

import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.CheckedFile;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node's counts of refusals on its disk, so that its next run can report them, and its neighbours' too. Used on the main loop. */
final class RefusalFile {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalFile.class);
    private static final String PATH = "refusals";
    private static final int FORMAT_VERSION = 2;

    /** It has no copies. */
    private static final int OLDEST_VERSION = 1;

    /** Leaves the disk to the logs, however much is refused. */
    private static final long MS_BETWEEN_WRITES = 10;

    /** A sender's answer matters more than its count, and must not wait for a disk that hangs. */
    static final long PATIENCE_MS = 250;

    private final Platform platform;
    private final Loop loop;
    private final Supplier<NodeRun.Ended> counts;
    private final SortedMap<String, NodeRun.Copy> copies = new TreeMap<>();
    private List<NodeRun.Ended> earlier = List.of();
    private byte[] written = {};
    private @Nullable CompletableFuture<Boolean> next;
    private boolean writing;

    RefusalFile(Platform platform, Supplier<NodeRun.Ended> counts) {
        this.platform = platform;
        this.loop = platform.mainLoop();
        this.counts = counts;
        read();
    }

    /** Those that the record may lack, oldest first. */
    List<NodeRun.Ended> earlier() {
        return earlier;
    }

    List<NodeRun.Copy> copies() {
        return List.copyOf(copies.values());
    }

    /** Stores a neighbour's counts in place of its last. */
    CompletableFuture<Boolean> keep(NodeRun.Copy copy) {
        copies.put(copy.node(), copy);
        return save();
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
        ByteWriter out = new ByteWriter();
        NodeRun.ENDED.write(
                out, Stream.concat(earlier.stream(), Stream.of(counts.get())).toList());
        NodeRun.Copy.CODEC.list().write(out, copies());
        byte[] content = out.toBytes();
        if (Arrays.equals(content, written)) {
            waiting.complete(true);
            return;
        }
        writing = true;
        loop.when(
                CheckedFile.write(platform.disk(), PATH, FORMAT_VERSION, content),
                _ -> {
                    written = content;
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

    private void read() {
        try {
            CheckedFile.Versioned stored = CheckedFile.read(platform.disk(), PATH, OLDEST_VERSION, FORMAT_VERSION);
            if (stored != null) {
                ByteReader in = new ByteReader(stored.content());
                earlier = NodeRun.ENDED.read(in);
                if (stored.version() > OLDEST_VERSION) {
                    NodeRun.Copy.CODEC.list().read(in).forEach(copy -> copies.put(copy.node(), copy));
                }
            }
        } catch (UncheckedIOException unreadable) {
            LOG.warn("{} cannot be read: {}", PATH, unreadable.getMessage());
        }
    }
}
