package io.surety.cli.ingest;

import io.surety.protocol.SuretyException;
import io.surety.text.Chunk;
import io.surety.text.Gzip;
import io.surety.text.TextReader;
import io.surety.text.TextSeries;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.commons.compress.utils.BoundedSeekableByteChannelInputStream;
import org.jspecify.annotations.Nullable;

/** Reads a load's sources. It can keep a copy of a pipe, which may then be read twice as a file can. */
public final class Inputs implements Closeable {
    private static final int CHUNK_ROWS = 1 << 15;

    /** The part of an open file that a source stands for. */
    private record Copy(FileChannel file, long start, long bytes) {
        static Copy ofRest(FileChannel file) throws IOException {
            return new Copy(file, file.position(), Math.max(0, file.size() - file.position()));
        }
    }

    private final Map<Source, Copy> copies = new HashMap<>();
    private final Map<Source, Long> checkedBytes = new HashMap<>();
    private final Map<Source, Relay> relays = new HashMap<>();
    private final Set<Source> spooled = new HashSet<>();
    private final Set<Source> unended = new HashSet<>();
    private final Path scratch;
    private final LiveGzip.Overdue overdue;

    /** @param scratch the directory for copies */
    public Inputs(Path scratch, LiveGzip.Overdue overdue) {
        this.scratch = scratch;
        this.overdue = overdue;
    }

    /** Makes a file of standard input if it is one, and of any pipe if that is to be read to its end first. */
    public void keep(Source source, boolean anyPipe) throws IOException {
        FileChannel redirected = isLive(source) ? source.redirectedFile() : null;
        if (redirected != null) {
            copies.put(source, Copy.ofRest(redirected));
        } else if (anyPipe && isLive(source)) {
            try (InputStream in = source.openRaw()) {
                copies.put(source, Copy.ofRest(Spool.of(in, scratch)));
                spooled.add(source);
            }
        }
    }

    /** Has a live source tell its progress. */
    public void follow(Source source, Relay relay) {
        relays.put(source, relay);
    }

    /** Whether it was a pipe whose last line had no line end, as when its writer dies within a line. */
    public boolean mayHaveBeenCut(Source source) {
        return unended.contains(source);
    }

    public boolean isLive(Source source) {
        return source.live() && !copies.containsKey(source);
    }

    /** Gives the load all the rows of one of the series' texts. A stamp dates those that have no time. */
    public void read(int file, Source source, TextSeries texts, @Nullable TableStamp stamp, Load load)
            throws IOException, InterruptedException {
        var _ = check(source);
        boolean live = isLive(source);
        Relay relay = relays.get(source);
        try (Pipe pipe = live ? new Pipe(textOfPipe(source, relay)) : null;
                LastByte in = new LastByte(pipe != null ? pipe : open(source))) {
            if (stamp != null) {
                texts.takeUndated();
            }
            TextReader reader = texts.open(file, in);
            if (pipe != null) {
                pipe.idler = () -> {
                    if (relay != null) {
                        relay.noteEmpty();
                    }
                    return load.idle();
                };
                pipe.passOn = () -> {
                    Chunk finished = reader.takeFinished();
                    if (finished.rows() > 0) {
                        add(load, file, dated(finished, stamp, true), relay);
                    }
                };
            }
            int rows = live && stamp != null ? TableStamp.PIPED_ROWS : CHUNK_ROWS;
            for (Chunk chunk = reader.read(rows); chunk.rows() > 0; chunk = reader.read(rows)) {
                add(load, file, dated(chunk, stamp, live), relay);
            }
            if (!in.endsLine() && (live || spooled.contains(source))) {
                unended.add(source);
            }
        } catch (SuretyException e) {
            throw new SuretyException(e.code(), source.name() + ": " + e.detail());
        } catch (IOException e) {
            throw source.named(e);
        }
    }

    private InputStream textOfPipe(Source source, @Nullable Relay relay) throws IOException {
        return relay == null
                ? LiveGzip.textOf(source.openRaw(), scratch, overdue)
                : relay.textOf(source.openUnbuffered());
    }

    private static void add(Load load, int file, Chunk chunk, @Nullable Relay relay)
            throws IOException, InterruptedException {
        load.add(file, chunk);
        if (relay != null) {
            relay.noteSent(chunk.readings());
        }
    }

    private static Chunk dated(Chunk chunk, @Nullable TableStamp stamp, boolean live) throws InterruptedException {
        if (stamp != null && live) {
            stamp.datePipedRows(chunk.readings());
        } else if (stamp != null) {
            stamp.dateFileRows(chunk.readings());
        }
        return chunk;
    }

    private InputStream open(Source source) throws IOException {
        return copies.containsKey(source) ? openAgain(source) : source.open();
    }

    /** Not for one that is live. */
    public InputStream openAgain(Source source) throws IOException {
        return Source.inflated(openRaw(source));
    }

    private InputStream openRaw(Source source) throws IOException {
        Copy copy = copies.get(source);
        return copy == null
                ? source.openRaw()
                : new BoundedSeekableByteChannelInputStream(copy.start, copy.bytes, copy.file);
    }

    /**
     * Returns the length of a file's text, or 0 for a live one. Gzip is inflated to its end, since its checksum comes last
     * and a row that was saved with a wrong value cannot be taken back.
     */
    long check(Source source) throws IOException {
        if (!isLive(source) && !checkedBytes.containsKey(source)) {
            try (BufferedInputStream raw = new BufferedInputStream(openRaw(source))) {
                checkedBytes.put(source, Source.isGzipped(raw) ? inflatedBytes(raw) : rawBytes(source));
            } catch (IOException e) {
                throw source.named(e);
            }
        }
        return checkedBytes.getOrDefault(source, 0L);
    }

    private long rawBytes(Source source) throws IOException {
        Copy copy = copies.get(source);
        return copy == null ? Files.size(Path.of(source.path())) : copy.bytes;
    }

    private static long inflatedBytes(InputStream gzipped) throws IOException {
        try (InputStream text = Gzip.inflate(gzipped)) {
            return text.transferTo(OutputStream.nullOutputStream());
        }
    }

    @Override
    public void close() throws IOException {
        for (Copy copy : copies.values()) {
            copy.file.close();
        }
    }
}
