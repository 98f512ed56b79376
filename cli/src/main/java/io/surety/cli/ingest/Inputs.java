package io.surety.cli.ingest;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.surety.protocol.SuretyException;
import io.surety.server.text.Chunk;
import io.surety.server.text.Gzip;
import io.surety.server.text.TextReader;
import io.surety.server.text.TextSeries;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.compress.utils.BoundedSeekableByteChannelInputStream;

/** Reads a load's sources. It can keep a copy of a pipe, which may then be read twice as a file can. */
public final class Inputs implements Closeable {
    private static final int CHUNK_ROWS = 1 << 15;

    private final Map<Source, FileChannel> copies = new HashMap<>();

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

    /** Gives the load all the rows of one of the series' texts. */
    public void read(int file, Source source, TextSeries texts, Load load) throws IOException, InterruptedException {
        try (Pipe pipe = isLive(source) ? new Pipe(source.openRaw()) : null;
                InputStream in = pipe != null ? Source.inflated(pipe) : open(source)) {
            if (pipe == null) {
                checkGzip(source);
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

    /** Its checksum comes last, and a row that was saved with a wrong value cannot be taken back. */
    private void checkGzip(Source source) throws IOException {
        try (InputStream raw = openRaw(source)) {
            if (Gzip.beginsWith(raw.read(), raw.read())) {
                try (InputStream in = openAgain(source)) {
                    in.transferTo(OutputStream.nullOutputStream());
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (FileChannel copy : copies.values()) {
            copy.close();
        }
    }
}
