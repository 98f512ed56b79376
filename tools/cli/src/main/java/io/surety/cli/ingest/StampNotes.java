package io.surety.cli.ingest;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The times still to come that loads on this machine gave to one table's rows. Each is an empty file's name. */
record StampNotes(Path directory) {
    long newestMs() {
        return timesMs().max().orElse(Long.MIN_VALUE);
    }

    /** A load that cannot write here goes on, since it needs the note only if it is killed. */
    void add(long timeMs) {
        try {
            Files.write(Files.createDirectories(directory).resolve(Long.toString(timeMs)), new byte[0]);
            for (long olderMs : timesMs().filter(each -> each < timeMs).toArray()) {
                Files.deleteIfExists(directory.resolve(Long.toString(olderMs)));
            }
        } catch (IOException e) {
            System.err.println("Cannot write to " + directory
                    + ", so these rows can undo a change that is loaded before they take effect: " + e);
        }
    }

    private LongStream timesMs() {
        return Stream.ofNullable(directory.toFile().listFiles())
                .flatMap(Arrays::stream)
                .map(File::getName)
                .filter(name -> name.matches("\\d{1,18}"))
                .mapToLong(Long::parseLong);
    }
}
