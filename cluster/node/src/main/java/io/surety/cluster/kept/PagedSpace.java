package io.surety.cluster.kept;

import io.surety.api.KeptBatches.Batch;
import io.surety.mesh.Codec;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;

/** One space's batches, oldest first: full pages on disk, and the last page in memory. All replicas cut the same pages. */
final class PagedSpace {
    static final int PAGE_BYTES = 256 << 10;
    /** What a batch takes in the last page's heap, which is more than in a file. */
    private static final int BATCH_OVERHEAD_BYTES = 48;

    private static final Codec<SortedMap<Long, Long>> PAGES = Codec.LONG.mapTo(Codec.LONG);

    private final PageFiles files;
    private final NavigableMap<Long, Long> bytesByPage = new TreeMap<>();
    private final List<Batch> open = new ArrayList<>();
    private long pagedBytes;
    private long openBytes;

    PagedSpace(PageFiles files) {
        this.files = files;
    }

    static PagedSpace read(ByteReader in, PageFiles files) {
        PagedSpace space = new PagedSpace(files);
        space.bytesByPage.putAll(PAGES.read(in));
        space.pagedBytes =
                space.bytesByPage.values().stream().mapToLong(Long::longValue).sum();
        KeptCalls.BATCHES.read(in).forEach(space::add);
        return space;
    }

    void write(ByteWriter out) {
        PAGES.write(out, bytesByPage);
        KeptCalls.BATCHES.write(out, open);
    }

    long bytes() {
        return pagedBytes + openBytes;
    }

    static long bytesOf(byte[] content) {
        return (long) BATCH_OVERHEAD_BYTES + content.length;
    }

    /** Each is named for the time of its last batch. */
    NavigableSet<Long> pages() {
        return bytesByPage.navigableKeySet();
    }

    List<Batch> openPage() {
        return List.copyOf(open);
    }

    /** The earliest time through which {@link #dropThrough} would free something. */
    long oldestMs() {
        if (!bytesByPage.isEmpty()) {
            return bytesByPage.firstKey();
        }
        return open.isEmpty() ? Long.MAX_VALUE : open.getFirst().keptAtMs();
    }

    void add(Batch batch) {
        open.add(batch);
        openBytes += bytesOf(batch.content());
        if (openBytes >= PAGE_BYTES) {
            files.write(openPage());
            bytesByPage.put(batch.keptAtMs(), openBytes);
            pagedBytes += openBytes;
            open.clear();
            openBytes = 0;
        }
    }

    /** A full page stays until all of it may go. */
    void dropThrough(long timeMs) {
        while (!bytesByPage.isEmpty() && bytesByPage.firstKey() <= timeMs) {
            files.delete(bytesByPage.firstKey());
            pagedBytes -= bytesByPage.pollFirstEntry().getValue();
        }
        while (!open.isEmpty() && open.getFirst().keptAtMs() <= timeMs) {
            openBytes -= bytesOf(open.removeFirst().content());
        }
    }
}
