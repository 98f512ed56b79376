package io.surety.storage;

import io.surety.platform.Loop;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One file of a slide log: an unbroken run of slides that grows only at its end. */
final class Segment {
    private static final Logger LOG = LoggerFactory.getLogger(Segment.class);
    private static final int READ_BATCH_BYTES = 256 << 10;
    private static final int WRITE_PIECE_BYTES = 60 * Records.CHUNK_BYTES;

    private final long sequence;
    private final String path;
    private final OpenFiles files;
    private final Loop loop;
    private final SegmentIndex index;
    private final LoadedIndexes loaded;
    private int sizeBytes;
    private boolean sealed;
    private long cutAfter = Long.MAX_VALUE;

    Segment(
            long sequence,
            String path,
            OpenFiles files,
            Loop loop,
            LoadedIndexes loaded,
            SegmentFormat.Contents contents) {
        this.sequence = sequence;
        this.path = path;
        this.files = files;
        this.loop = loop;
        this.loaded = loaded;
        this.index = contents.index();
        this.sizeBytes = contents.usableBytes();
        this.sealed = contents.sealed();
    }

    /** Orders a log's segments by age. */
    long sequence() {
        return sequence;
    }

    String path() {
        return path;
    }

    /** Its items are there only after {@link #load}. */
    SegmentIndex index() {
        return index;
    }

    /** Brings the index's items to the heap, until another segment is loaded. False if the file has lost them. */
    boolean load() {
        if (!index.isLoaded()) {
            index.reload(
                    SegmentFormat.inspect(path, files.get(path), index.after()).index());
        }
        if (sealed && index.isLoaded()) {
            loaded.used(index);
        }
        return index.isLoaded();
    }

    /** Its slides past this one no longer count, and it takes no more. */
    void cutAfter(long slide) {
        cutAfter = Math.min(cutAfter, slide);
    }

    boolean isCut() {
        return cutAfter != Long.MAX_VALUE;
    }

    /** The last slide that counts. */
    long through() {
        return Math.min(index.through(), cutAfter);
    }

    /** A sealed file is opened unchecked, so its footer must tell of the damage. Returns whether it wrote to the file. */
    boolean markDamaged(long slide) {
        index.markDamaged(slide);
        if (sealed) {
            // The mark is one bit, so the footer keeps its length. If it is torn, the next start checks every record.
            byte[] footer = SegmentFormat.footer(index);
            files.get(path).write(sizeBytes - footer.length, footer, 0, footer.length);
        }
        return sealed;
    }

    int sizeBytes() {
        return sizeBytes;
    }

    boolean isFull(SegmentLimits limits) {
        return limits.reached(sizeBytes, index.after(), index.through());
    }

    /** Writes a span that starts where this segment ends, or as much as the limits allow, but at least one record. */
    void append(Span span, SegmentLimits limits) {
        ByteWriter out = Scratch.writer(loop.buffers(), 0);
        if (sizeBytes == 0) {
            SegmentFormat.writeHeader(out);
        }
        IntArrayList positions = new IntArrayList();
        long through = span.after();
        do {
            if (positions.size() < span.items().size()) {
                Span.Item item = span.items().get(positions.size());

                Records.writeHeader(out, through, item.slide(), item.value().length);
                positions.add(sizeBytes + out.size());
                writeValue(out, item);
                through = item.slide();
            } else {
                Records.writeHeader(out, through, span.through(), Records.NO_VALUE);
                through = span.through();
            }
        } while (through < span.through() && !limits.reached(sizeBytes + out.size(), index.after(), through));

        // The index changes only once the write has succeeded.
        write(out.reserve(0), out.size());
        for (int i = 0; i < positions.size(); i++) {
            Span.Item item = span.items().get(i);
            index.add(item.slide(), positions.getInt(i), item.value().length);
        }
        index.endAt(through);
    }

    /** A large one goes to the file in pieces that stay in the processor's cache. The last piece is left in the buffer. */
    private void writeValue(ByteWriter out, Span.Item item) {
        for (int from = 0; from < item.value().length; from += WRITE_PIECE_BYTES) {
            if (from > 0) {
                write(out.reserve(0), out.size());
                out.resize(0);
            }
            int length = Math.min(WRITE_PIECE_BYTES, item.value().length - from);
            out.reserve(Records.storedBytes(length));
            Records.writeChunks(out, item.slide(), item.value(), from, from + length);
        }
    }

    CompletableFuture<Void> force() {
        return files.get(path).force();
    }

    /** Call this only once the records are durable: a file with a footer is opened without checking them. */
    void writeFooter() {
        byte[] footer = SegmentFormat.footer(index);
        write(footer, footer.length);
        index.trim();
        sealed = true;
        loaded.used(index);
    }

    /** Reads the items numbered [first, end), and returns the number of the first that is damaged, or else the end. */
    int readItems(int first, int end, List<Span.Item> into) {
        int item = first;
        int batchBytes = READ_BATCH_BYTES;
        while (item < end) {
            int start = index.position(item);
            int last = item;
            while (last + 1 < end && index.endPosition(last + 1) - start <= batchBytes) {
                last++;
            }
            int length = index.endPosition(last) - start;
            ByteReader in = read(start, length, Scratch.writer(loop.buffers(), length));
            if (in == null && last == item) {
                return item;
            } else if (in == null) {
                // Go on an item at a time, to find which one cannot be read.
                batchBytes = 0;
                continue;
            }
            for (; item <= last; item++) {
                in.skip(index.position(item) - start - in.skip(0));
                byte[] value = Records.readChunks(in, index.slide(item), 0, index.length(item));
                if (value == null) {
                    return item;
                }
                into.add(new Span.Item(index.slide(item), value));
            }
        }
        return end;
    }

    /** Replaces a buffer's bytes by the whole chunks around bytes [from, to) of an item's value. False if they are damaged. */
    boolean readChunks(int item, int from, int to, ByteWriter into) {
        int firstChunk = from / Records.CHUNK_BYTES;
        int start = firstChunk * Records.CHUNK_BYTES;
        int end = Math.min(index.length(item), Math.ceilDiv(to, Records.CHUNK_BYTES) * Records.CHUNK_BYTES);
        int position = index.position(item) + firstChunk * Records.STORED_CHUNK_BYTES;
        ByteReader in = read(position, Records.storedBytes(end - start), into);
        into.resize(end - start);
        return in != null && Records.joinChunks(in, index.slide(item), firstChunk, end - start, in.array());
    }

    void readAhead(int item) {
        files.get(path).readAhead(index.position(item), index.endPosition(item) - index.position(item));
    }

    private void write(byte[] bytes, int length) {
        files.get(path).write(sizeBytes, bytes, 0, length);
        sizeBytes += length;
    }

    /** A bad sector is damage like any other. Failing to open the file is not, and throws. */
    private @Nullable ByteReader read(int position, int length, ByteWriter buffer) {
        var file = files.get(path);
        buffer.resize(0);
        byte[] bytes = buffer.reserve(length);
        try {
            file.read(position, bytes, 0, length);
            return new ByteReader(bytes, 0, length);
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot read {}: {}", path, e.getMessage());
            return null;
        }
    }
}
