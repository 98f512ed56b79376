package io.surety.cli.ingest;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.surety.protocol.SuretyException;
import io.surety.server.text.Chunk;
import io.surety.server.text.Gzip;
import io.surety.server.text.TextReader;
import io.surety.server.text.TextSeries;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.compress.utils.BoundedSeekableByteChannelInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/** Reads a load's sources. It can keep a copy of a pipe, which may then be read twice as a file can. */
public final class Inputs implements Closeable {
    private static final int CHUNK_ROWS = 1 << 15;
    private static final long READ_AHEAD_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);

    private final Map<Source, FileChannel> copies = new HashMap<>();
    private final Map<Source, Long> checkedBytes = new HashMap<>();
    private final Duration patience;

    /** @param patience how long a gzipped pipe's first rows may wait for its checksum */
    public Inputs(Duration patience) {
        this.patience = patience;
    }

    /** Reads a pipe to its end. The copy has no name, so not even a kill leaves it behind. */
    public void keep(Source source, Path directory) throws IOException {
        if (isLive(source)) {
            FileChannel copy =
                    FileChannel.open(Files.createTempFile(directory, "surety-", ".pipe"), READ, WRITE, DELETE_ON_CLOSE);
            copies.put(source, copy);
            try (InputStream in = source.openRaw()) {
                in.transferTo(Channels.newOutputStream(copy));
            }
        }
    }

    public boolean isLive(Source source) {
        return source.live() && !copies.containsKey(source);
    }

    /** Gives the load all the rows of one of the series' texts. A stamp dates those that have no time. */
    public void read(int file, Source source, TextSeries texts, @Nullable TableStamp stamp, Load load)
            throws IOException, InterruptedException {
        var _ = check(source);
        try (Pipe pipe = isLive(source) ? new Pipe(openPipe(source), stamp == null ? () -> {} : stamp::renew) : null;
                InputStream in = pipe != null ? pipe.text() : open(source)) {
            if (stamp != null) {
                texts.stampWith(() -> stamp.timeMs(pipe != null));
            }
            TextReader reader = texts.open(file, in);
            if (pipe != null) {
                pipe.idler = load::idle;
                pipe.passOn = () -> {
                    Chunk finished = reader.takeFinished();
                    if (finished.rows() > 0) {
                        load.add(file, finished);
                    }
                };
            }
            for (Chunk chunk = reader.read(CHUNK_ROWS); chunk.rows() > 0; chunk = reader.read(CHUNK_ROWS)) {
                load.add(file, chunk);
            }
        } catch (SuretyException e) {
            throw new SuretyException(e.code(), source.name() + ": " + e.detail());
        } catch (IOException e) {
            throw source.named(e);
        }
    }

    private InputStream open(Source source) throws IOException {
        return copies.containsKey(source) ? openAgain(source) : source.open();
    }

    /** Not for one that is live. */
    public InputStream openAgain(Source source) throws IOException {
        return Source.inflated(openRaw(source));
    }

    private InputStream openRaw(Source source) throws IOException {
        FileChannel copy = copies.get(source);
        return copy == null ? source.openRaw() : new BoundedSeekableByteChannelInputStream(0, copy.size(), copy);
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
        FileChannel copy = copies.get(source);
        return copy == null ? Files.size(Path.of(source.path())) : copy.size();
    }

    /** A pipe may never end, so only one that does so soon, or is really a file, is checked first. */
    private InputStream openPipe(Source source) throws IOException {
        FileChannel file = source.redirectedFile();
        if (file != null) {
            checkRestOf(file);
            return source.openRaw();
        }
        BufferedInputStream raw = new BufferedInputStream(source.openRaw());
        if (!Source.isGzipped(raw)) {
            return raw;
        }
        ReadAhead pipe = new ReadAhead(raw, patience, READ_AHEAD_BYTES);
        InputStream whole = pipe.whole();
        if (whole != null) {
            var _ = inflatedBytes(whole);
        }
        return pipe;
    }

    private static void checkRestOf(FileChannel file) throws IOException {
        long start = file.position();
        BufferedInputStream rest = new BufferedInputStream(CloseShieldInputStream.wrap(Channels.newInputStream(file)));
        if (Source.isGzipped(rest)) {
            var _ = inflatedBytes(rest);
        }
        file.position(start);
    }

    private static long inflatedBytes(InputStream gzipped) throws IOException {
        try (InputStream text = Gzip.inflate(gzipped)) {
            return text.transferTo(OutputStream.nullOutputStream());
        }
    }

    @Override
    public void close() throws IOException {
        for (FileChannel copy : copies.values()) {
            copy.close();
        }
    }
}
