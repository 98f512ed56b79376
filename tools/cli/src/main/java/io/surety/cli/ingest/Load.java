package io.surety.cli.ingest;

import io.surety.text.Chunk;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** Takes the rows of some files to a stream, and reports them. */
public interface Load extends Closeable {
    /** Takes a file's next rows. Files are numbered as in the {@link Report}. */
    void add(int file, Chunk chunk) throws IOException, InterruptedException;

    /** Uses a moment in which no rows come. Returns whether any still await their verdicts. */
    default boolean idle() throws IOException {
        return false;
    }

    /** Follows the last file, if all could be read. */
    default void finish() throws IOException, InterruptedException {}

    /** What to tell the user after the report of a finished load. */
    default List<String> conclusion() {
        return List.of();
    }

    /** Sends rows as they are read. If a text breaks off, closing still reports the rows that were sent. */
    static Load direct(Destination destination, Report report) {
        InFlight inFlight = new InFlight(report);
        return new Load() {
            @Override
            public void add(int file, Chunk chunk) throws IOException {
                report.addInvalid(file, chunk);
                inFlight.add(new Batch(file, chunk), destination.send(chunk.readings()), _ -> {});
            }

            @Override
            public boolean idle() throws IOException {
                return inFlight.reportSome();
            }

            @Override
            public void close() throws IOException {
                inFlight.drain();
            }
        };
    }
}
