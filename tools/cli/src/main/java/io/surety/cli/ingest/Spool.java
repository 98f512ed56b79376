package io.surety.cli.ingest;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps on disk what can be read only once. */
final class Spool {
    private Spool() {}

    /** A copy of all that is left, at its start. It has no name, so not even a kill leaves it behind. */
    static FileChannel of(InputStream in, Path directory) throws IOException {
        FileChannel copy =
                FileChannel.open(Files.createTempFile(directory, "surety-", ".pipe"), READ, WRITE, DELETE_ON_CLOSE);
        try {
            in.transferTo(Channels.newOutputStream(copy));
            return copy.position(0);
        } catch (IOException e) {
            copy.close();
            throw e;
        }
    }
}
