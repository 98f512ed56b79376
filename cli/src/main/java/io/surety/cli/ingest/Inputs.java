package io.surety.cli.ingest;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.compress.utils.BoundedSeekableByteChannelInputStream;

/** Opens a load's sources. It can keep a copy of a pipe, which may then be read twice as a file can. */
public final class Inputs implements Closeable {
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

    public InputStream open(Source source) throws IOException {
        return copies.containsKey(source) ? openAgain(source) : source.open();
    }

    /** Not for one that is live. */
    public InputStream openAgain(Source source) throws IOException {
        FileChannel copy = copies.get(source);
        return Source.inflated(
                copy == null ? source.openRaw() : new BoundedSeekableByteChannelInputStream(0, copy.size(), copy));
    }

    @Override
    public void close() throws IOException {
        for (FileChannel copy : copies.values()) {
            copy.close();
        }
    }
}
