package io.surety.cluster.kept;

import io.surety.api.KeptBatches.Batch;
import io.surety.mesh.Async;
import io.surety.platform.Disk;
import io.surety.platform.Loop;
import io.surety.storage.CheckedFile;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A replica's full pages of batches, each a file that is named for the time of its last batch. Used on its loop. */
final class PageFiles {
    static final String DIRECTORY = "kept";
    private static final int FORMAT_VERSION = 1;

    private record Writing(List<Batch> batches, CompletableFuture<Boolean> done) {}

    private final Disk disk;
    private final Loop loop;
    private final Map<Long, Writing> writing = new TreeMap<>();

    PageFiles(Disk disk, Loop loop) {
        this.disk = disk;
        this.loop = loop;
    }

    void write(List<Batch> batches) {
        long name = batches.getLast().keptAtMs();
        Writing page = new Writing(batches, new CompletableFuture<>());
        if (writing.putIfAbsent(name, page) == null) {
            loop.when(disk.replace(pathOf(name), fileOf(batches)), _ -> {
                if (!writing.remove(name, page)) {
                    disk.delete(pathOf(name));
                }
                page.done.complete(true);
            });
        }
    }

    static byte[] fileOf(List<Batch> batches) {
        return CheckedFile.wrap(FORMAT_VERSION, KeptCalls.BATCHES.encode(batches));
    }

    /** Completes once every page that has been written is durable. */
    CompletableFuture<List<Boolean>> forced() {
        return Async.all(loop, writing.values().stream().map(Writing::done).toList());
    }

    /** Null if the page is absent or damaged. */
    @Nullable
    List<Batch> read(long name) {
        Writing page = writing.get(name);
        if (page != null) {
            return page.batches;
        }
        byte[] stored = CheckedFile.read(disk, pathOf(name), FORMAT_VERSION);
        return stored == null ? null : KeptCalls.BATCHES.decode(stored);
    }

    Set<Long> names() {
        Set<Long> names =
                disk.list(DIRECTORY).stream().map(Long::valueOf).collect(Collectors.toCollection(TreeSet::new));
        names.addAll(writing.keySet());
        return names;
    }

    /** A page that is being written is deleted when that is done. */
    void delete(long name) {
        if (writing.remove(name) == null) {
            disk.delete(pathOf(name));
        }
    }

    static String pathOf(long name) {
        return DIRECTORY + "/" + name;
    }
}
