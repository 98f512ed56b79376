package io.surety.storage.block;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The packed pages of a store's open slides that have gone to disk. Spills are numbered from 1, and each is one value of a
 * log, with the same bytes at every replica. Pages come back as {@link Returned}, so a damaged copy delays no close.
 * Whatever else reads them throws {@link MissingSlidesException} if this replica's copy is damaged.
 */
public final class Spills {
    private static final int MOST_BYTES_A_SPILL = 2 << 20;
    private static final int MOST_BYTES_A_RETURN = 1 << 20;

    /** One entry closes no more slides than this. */
    private static final int MOST_PAGES_A_RETURN = 1 << 10;

    /** A stub and its place in the list. */
    private static final int STUB_BYTES = 48;

    /** Where a page is. */
    private record Stub(int rows, int firstId, int lastId, long spill, int offset, int length) {}

    /** A page's bytes, on their way back to the heap. */
    public record Returned(long slide, long spill, int offset, byte[] bytes) {
        public void write(ByteWriter out) {
            out.putSigned(slide).putVarint(spill).putVarint(offset).putBytes(bytes);
        }

        public static Returned read(ByteReader in) {
            return new Returned(in.getSigned(), in.getVarint(), in.getCount(Integer.MAX_VALUE), in.getBytes());
        }
    }

    /** The spills in (after, through] are those that may still be needed. */
    public record Range(long after, long through) {
        public static final Range NONE = new Range(0, 0);

        public ByteWriter write(ByteWriter out) {
            return out.putVarint(after).putVarint(through);
        }

        public static Range read(ByteReader in) {
            return new Range(in.getVarint(), in.getVarint());
        }
    }

    private final BlockStore store;
    private final Supplier<SlideLog> log;

    /** Each slide's pages are in the order that they were packed, and come before those on the heap. */
    private final NavigableMap<Long, List<Stub>> bySlide = new TreeMap<>();

    private final NavigableMap<Long, Integer> pagesBySpill = new TreeMap<>();
    private long pages;
    private long last;

    /** The log is asked for only once there has been a spill. */
    public Spills(BlockStore store, Supplier<SlideLog> log) {
        this.store = store;
        this.log = log;
    }

    public Range needed() {
        return new Range(pagesBySpill.isEmpty() ? last : pagesBySpill.firstKey() - 1, last);
    }

    /** The oldest slide that has spilled pages, and so cannot close; Long.MAX_VALUE if there is none. */
    public long oldestSlide() {
        return bySlide.isEmpty() ? Long.MAX_VALUE : bySlide.firstKey();
    }

    public boolean hasAnyOf(long slide) {
        return bySlide.containsKey(slide);
    }

    /** The same at every replica. */
    public long heapBytes() {
        return pages * STUB_BYTES;
    }

    /** What spilling the slides past this one would move. */
    public long bytesPast(long slide) {
        return store.pageBytesPast(slide);
    }

    /** No less than the heap would gain if a slide's pages came back. */
    public long bytesOf(long slide) {
        return bySlide.getOrDefault(slide, List.of()).stream()
                .mapToLong(stub -> (long) STUB_BYTES + stub.length)
                .sum();
    }

    /** Makes one spill, from the newest of the slides past this one. */
    public void spillPast(long slide) {
        ByteWriter out = new ByteWriter();
        for (long each : List.copyOf(store.openPast(slide).keySet()).reversed()) {
            SlideReadings readings = readingsOf(each);
            while (readings.packed().pageBytes() > 0 && out.size() < MOST_BYTES_A_SPILL) {
                PackedRows.Page page = readings.packedToChange().spillOldest();
                add(
                        each,
                        new Stub(
                                page.rows(), page.firstId(), page.lastId(), last + 1, out.size(), page.bytes().length));
                out.putRaw(page.bytes(), 0, page.bytes().length);
            }
        }
        if (out.size() > 0) {
            // A replay finds it already there, but a restored disk may have that of another history.
            log.get().overrule(new Span(last, last + 1, List.of(new Span.Item(last + 1, out.toBytes()))));
            last++;
        }
    }

    /** Reads some pages of the oldest slides, up to this one, in the order that {@link #takeBack} needs. */
    public List<Returned> readThrough(long slide, long mostBytes) {
        List<Returned> read = new ArrayList<>();
        long bytes = 0;
        for (Map.Entry<Long, List<Stub>> each : bySlide.headMap(slide, true).entrySet()) {
            for (Stub stub : each.getValue().reversed()) {
                if (bytes >= Math.min(mostBytes, MOST_BYTES_A_RETURN) || read.size() == MOST_PAGES_A_RETURN) {
                    return read;
                }
                read.add(new Returned(
                        each.getKey(), stub.spill, stub.offset, load(stub).bytes()));
                bytes += stub.length;
            }
        }
        return read;
    }

    /**
     * Does nothing unless the page is its slide's newest spilled one, so a repeat is harmless. Nor are the given bytes used
     * unless this replica's are damaged: if its spills differ from the leader's, another page may lie in the same place.
     */
    public void takeBack(Returned page) {
        List<Stub> stubs = bySlide.get(page.slide);
        Stub stub = stubs == null ? null : stubs.getLast();
        if (stub != null
                && stub.spill == page.spill
                && stub.offset == page.offset
                && stub.length == page.bytes.length) {
            PackedRows.Page own;
            try {
                own = load(stub);
            } catch (MissingSlidesException _) {
                own = pageOf(stub, page.bytes);
            }
            replaceNewestStub(page.slide, own);
        }
    }

    /** Brings back all of a slide's pages from this replica's disk. */
    public void takeBackOwn(long slide) {
        for (Stub stub : List.copyOf(bySlide.getOrDefault(slide, List.of())).reversed()) {
            replaceNewestStub(slide, load(stub));
        }
    }

    private void replaceNewestStub(long slide, PackedRows.Page page) {
        List<Stub> stubs = Objects.requireNonNull(bySlide.get(slide));
        Stub stub = stubs.removeLast();
        readingsOf(slide).packedToChange().takeBack(page);
        pagesBySpill.compute(stub.spill, (_, count) -> count > 1 ? count - 1 : null);
        pages--;
        if (stubs.isEmpty()) {
            bySlide.remove(slide);
        }
    }

    /** Whether a spill past some number may have a key's readings of a slide. Reads no file. */
    public boolean mayHold(long slide, int keyId, long afterSpill) {
        List<Stub> stubs = afterSpill >= last ? null : bySlide.get(slide);
        if (stubs == null || !readingsOf(slide).packed().hasKey(keyId)) {
            return false;
        }
        for (int index = stubs.size() - 1; index >= 0 && stubs.get(index).spill > afterSpill; index--) {
            if (stubs.get(index).firstId <= keyId && keyId <= stubs.get(index).lastId) {
                return true;
            }
        }
        return false;
    }

    /** The spilled readings of these keys in a slide, for looking up identities. The slide must be open and have readings. */
    public PickedRows search(long slide, BitSet keyIds) {
        List<PackedRows.Page> wanted = bySlide.getOrDefault(slide, List.of()).stream()
                .filter(stub -> PackedRows.hasAnyIn(keyIds, stub.firstId, stub.lastId))
                .map(this::load)
                .toList();
        return readingsOf(slide).pick(wanted, keyIds::get);
    }

    /** What an open slide would be if it closed now, or null if it has no readings. */
    public @Nullable Block preview(long slide) {
        List<Stub> stubs = bySlide.get(slide);
        return stubs == null
                ? store.preview(slide)
                : readingsOf(slide).seal(stubs.stream().map(this::load).toList(), store.buffers());
    }

    /** Completes once a snapshot may name the spills so far. */
    public CompletableFuture<Void> force() {
        return pages == 0 ? CompletableFuture.completedFuture(null) : log.get().force();
    }

    public void write(ByteWriter out) {
        out.putVarint(last).putVarint(bySlide.size());
        bySlide.forEach((slide, stubs) -> {
            out.putSigned(slide).putVarint(stubs.size());
            stubs.forEach(stub -> out.putVarint(stub.rows)
                    .putVarint(stub.firstId)
                    .putVarint(stub.lastId)
                    .putVarint(stub.spill)
                    .putVarint(stub.offset)
                    .putVarint(stub.length));
        });
    }

    /** As a snapshot from before there were any has them. */
    public void clear() {
        bySlide.clear();
        pagesBySpill.clear();
        pages = 0;
        last = 0;
    }

    /** Call it after the store has been restored. */
    public void restore(ByteReader in) {
        clear();
        last = in.getVarint();
        for (int slides = in.getCount(in.remaining()); slides > 0; slides--) {
            long slide = in.getSigned();
            SlideReadings readings = store.open(slide);
            if (readings == null) {
                throw new MalformedBytesException("slide " + slide + " has spills, but is not open");
            }
            for (int left = in.getCount(in.remaining()); left > 0; left--) {
                Stub stub = new Stub(
                        in.getCount(Integer.MAX_VALUE),
                        in.getCount(HashKeyTable.MAX_IDS),
                        in.getCount(HashKeyTable.MAX_IDS),
                        in.getVarint(),
                        in.getCount(Integer.MAX_VALUE),
                        in.getCount(Integer.MAX_VALUE));
                add(slide, stub);
                readings.packedToChange().countSpilled(stub.rows);
            }
        }
    }

    private void add(long slide, Stub stub) {
        bySlide.computeIfAbsent(slide, _ -> new ArrayList<>(1)).add(stub);
        pagesBySpill.merge(stub.spill, 1, Integer::sum);
        pages++;
    }

    private PackedRows.Page load(Stub stub) {
        byte[] bytes = log.get().getPart(stub.spill, stub.offset, stub.length);
        if (bytes.length != stub.length) {
            throw new MissingSlidesException("spill " + stub.spill + " is too short");
        }
        return pageOf(stub, bytes);
    }

    private static PackedRows.Page pageOf(Stub stub, byte[] bytes) {
        return new PackedRows.Page(stub.rows, stub.firstId, stub.lastId, bytes);
    }

    private SlideReadings readingsOf(long slide) {
        return Objects.requireNonNull(store.open(slide));
    }
}
