package io.surety.control.history;

import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.CheckedFile;
import io.surety.storage.TwinFile;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node's counts of refusals on its disk, so that its next run can report them, and its neighbours' too. Used on the main loop. */
final class RefusalFile {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalFile.class);
    private static final String PATH = "refusals";
    private static final int FORMAT_VERSION = 2;

    /** It has no copies. */
    private static final int OLDEST_VERSION = 1;

    private final Loop diskLoop;
    private final TwinFile file;
    private final SharedSave saves;
    private final Supplier<NodeRun.Ended> counts;
    private final SortedMap<String, NodeRun.Copy> copies = new TreeMap<>();
    private List<NodeRun.Ended> earlier = List.of();
    private volatile byte[] written = {};

    RefusalFile(Platform platform, Supplier<NodeRun.Ended> counts) {
        this.diskLoop = platform.diskLoop(Platform.SMALL_FILES_LOOP);
        this.file = new TwinFile(platform.disk(), PATH, FORMAT_VERSION);
        this.saves = new SharedSave(platform.mainLoop(), this::write);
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

    /** The record takes no more from a node that has been removed. */
    void keepCopiesOnlyOf(Predicate<String> isMember) {
        copies.keySet().removeIf(isMember.negate());
    }

    /** Called once the record has them all. The next save leaves them out. */
    void forgetEarlier() {
        earlier = List.of();
    }

    /** Completes once all that has been counted so far is on disk, or the disk has had its chance. It never fails. */
    CompletableFuture<Boolean> save() {
        return saves.ask();
    }

    private CompletableFuture<Boolean> write() {
        ByteWriter out = new ByteWriter();
        NodeRun.ENDED.write(
                out, Stream.concat(earlier.stream(), Stream.of(counts.get())).toList());
        NodeRun.Copy.CODEC.list().write(out, copies());
        byte[] content = out.toBytes();
        if (Arrays.equals(content, written)) {
            return CompletableFuture.completedFuture(true);
        }
        return Async.call(
                diskLoop,
                () -> file.write(content).handle((_, failure) -> {
                    written = failure == null ? content : new byte[0];
                    return failure == null;
                }));
    }

    private void read() {
        try {
            CheckedFile.Versioned stored = file.read(OLDEST_VERSION);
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
