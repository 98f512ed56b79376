package io.surety.cluster.kept;

import io.surety.api.KeptBatches.Batch;
import io.surety.api.KeptBatches.Space;
import io.surety.consensus.ReplicatedMachine;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/** The kept batches as replicated state. A snapshot only names the full pages, which replicas copy from each other. */
final class KeptMachine implements ReplicatedMachine<Boolean> {
    private static final int FORMAT_VERSION = 2;

    /** It lacks the last shelf. */
    private static final int FIRST_VERSION = 1;

    private static final int KEEP = 0;
    private static final int DISCARD = 1;

    private final Loop loop;
    private final PageFiles files;
    private final LongUnaryOperator restMsAfterBytes;
    private final Function<Long, CompletableFuture<List<Batch>>> askPeers;
    private List<PagedSpace> spaces;
    private long newestMs;
    private long discardedThroughMs;
    private boolean deleted;

    KeptMachine(
            Loop loop,
            PageFiles files,
            LongUnaryOperator restMsAfterBytes,
            Function<Long, CompletableFuture<List<Batch>>> askPeers) {
        this.loop = loop;
        this.files = files;
        this.restMsAfterBytes = restMsAfterBytes;
        this.askPeers = askPeers;
        spaces = List.of(new PagedSpace(files), new PagedSpace(files), new PagedSpace(files));
    }

    static byte[] keep(long nowMs, KeptCalls.Keep keep) {
        ByteWriter out = new ByteWriter().putByte(FORMAT_VERSION).putByte(KEEP).putSigned(nowMs);
        KeptCalls.KEEP.request().write(out, keep);
        return out.finish();
    }

    static byte[] discard(long throughMs) {
        return new ByteWriter()
                .putByte(FORMAT_VERSION)
                .putByte(DISCARD)
                .putSigned(throughMs)
                .finish();
    }

    @Override
    public Boolean apply(long index, byte[] command) {
        ByteReader in = open(command);
        int kind = in.getByte();
        long timeMs = in.getSigned();
        if (deleted) {
            return false;
        } else if (kind == KEEP) {
            return add(timeMs, KeptCalls.KEEP.request().read(in));
        }
        discardedThroughMs = Math.max(discardedThroughMs, Math.min(timeMs, newestMs));
        spaces.forEach(space -> space.dropThrough(discardedThroughMs));
        return true;
    }

    private boolean add(long timeMs, KeptCalls.Keep keep) {
        PagedSpace space = of(keep.space());
        while (keep.space().displacing() && space.bytes() > 0 && !hasRoom(keep)) {
            space.dropThrough(space.oldestMs());
        }
        if (!hasRoom(keep)) {
            return false;
        }
        newestMs = Math.max(timeMs, newestMs + 1);
        space.add(new Batch(newestMs, keep.content()));
        return true;
    }

    boolean hasRoom(KeptCalls.Keep keep) {
        return of(keep.space()).bytes() + PagedSpace.bytesOf(keep.content())
                <= keep.space().maxBytes();
    }

    List<Long> pages() {
        return List.copyOf(pagesOf(spaces));
    }

    long newestMs() {
        return newestMs;
    }

    boolean holdsAnyThrough(long timeMs) {
        return spaces.stream().anyMatch(space -> space.oldestMs() <= timeMs);
    }

    /** Takes the next page of each space, and merges them as far as the one that ends first. */
    CompletableFuture<List<Batch>> read(long afterMs, long throughMs) {
        long fromMs = Math.max(afterMs, discardedThroughMs);
        long endMs = spaces.stream()
                .map(space -> space.pages().higher(fromMs))
                .filter(Objects::nonNull)
                .reduce(throughMs, Math::min);
        List<CompletableFuture<List<Batch>>> pages = spaces.stream()
                .map(space -> {
                    Long page = space.pages().higher(fromMs);
                    return page == null ? CompletableFuture.completedFuture(space.openPage()) : load(page);
                })
                .toList();
        return Async.then(loop, Async.all(loop, pages), loaded -> {
            List<Batch> batches = loaded.stream()
                    .flatMap(List::stream)
                    .filter(batch -> batch.keptAtMs() > fromMs && batch.keptAtMs() <= endMs)
                    .sorted(Comparator.comparingLong(Batch::keptAtMs))
                    .toList();
            return batches.isEmpty() && endMs < throughMs
                    ? read(endMs, throughMs)
                    : CompletableFuture.completedFuture(batches);
        });
    }

    /** For another replica. A page that this one has got past and does not list was dropped by a committed command. */
    CompletableFuture<List<Batch>> supply(long page) {
        if (!deleted && page <= newestMs && !pagesOf(spaces).contains(page)) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<Batch> batches = deleted ? null : files.read(page);
        return batches == null
                ? Async.unavailable("this replica lacks a page of the kept messages")
                : CompletableFuture.completedFuture(batches);
    }

    /** Checks the page that follows the one given, and copies it again if it is damaged. Returns its name. */
    long scrubAfter(long previous) {
        Long page = pagesOf(spaces).higher(previous);
        if (page == null) {
            return Long.MIN_VALUE;
        }
        Async.when(loop, load(page), _ -> {}, _ -> {});
        return page;
    }

    void delete() {
        deleted = true;
        files.names().forEach(files::delete);
    }

    @Override
    public CompletableFuture<byte[]> snapshot() {
        ByteWriter out =
                new ByteWriter().putByte(FORMAT_VERSION).putSigned(newestMs).putSigned(discardedThroughMs);
        spaces.forEach(space -> space.write(out));
        return Async.map(loop, files.forced(), _ -> out.finish());
    }

    @Override
    public CompletableFuture<Boolean> prepareFor(byte[] snapshot, String sender) {
        KeptMachine offered = new KeptMachine(loop, files, restMsAfterBytes, askPeers);
        offered.adopt(snapshot);
        NavigableSet<Long> missing = pagesOf(offered.spaces);
        missing.removeAll(files.names());
        CompletableFuture<Boolean> ready = new CompletableFuture<>();
        copy(missing, ready);
        return ready;
    }

    private void copy(NavigableSet<Long> missing, CompletableFuture<Boolean> ready) {
        Long page = missing.pollFirst();
        if (page == null || deleted) {
            loop.when(files.forced(), _ -> ready.complete(!deleted));
            return;
        }
        Async.when(
                loop,
                Async.then(loop, load(page), _ -> files.forced()),
                _ -> loop.schedule(restMsAfterBytes.applyAsLong(PagedSpace.PAGE_BYTES), () -> copy(missing, ready)),
                _ -> ready.complete(false));
    }

    @Override
    public void restore(byte[] snapshot) {
        if (!deleted) {
            adopt(snapshot);
            Set<Long> unwanted = files.names();
            unwanted.removeAll(pagesOf(spaces));
            unwanted.forEach(files::delete);
        }
    }

    private void adopt(byte[] snapshot) {
        ByteReader in = open(snapshot);
        newestMs = in.getSigned();
        discardedThroughMs = in.getSigned();
        spaces = List.of(
                PagedSpace.read(in, files),
                PagedSpace.read(in, files),
                snapshot[0] == FIRST_VERSION ? new PagedSpace(files) : PagedSpace.read(in, files));
    }

    private CompletableFuture<List<Batch>> load(long page) {
        List<Batch> stored = files.read(page);
        if (stored != null) {
            return CompletableFuture.completedFuture(stored);
        }
        return Async.map(loop, askPeers.apply(page), copied -> {
            if (!copied.isEmpty() && !deleted) {
                files.write(copied);
            }
            return copied;
        });
    }

    private PagedSpace of(Space space) {
        return spaces.get(space.shelf().ordinal());
    }

    private static NavigableSet<Long> pagesOf(List<PagedSpace> spaces) {
        NavigableSet<Long> pages = new TreeSet<>();
        spaces.forEach(space -> pages.addAll(space.pages()));
        return pages;
    }

    private static ByteReader open(byte[] stored) {
        ByteReader in = new ByteReader(stored);
        int version = in.getByte();
        if (version < FIRST_VERSION || version > FORMAT_VERSION) {
            throw new IllegalStateException(
                    "the kept messages have format version " + version + ", which this release cannot read");
        }
        return in;
    }
}
