package io.surety.cli.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.surety.protocol.ReadingBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Base64;
import java.util.HashSet;
import java.util.Set;

/** Reads notes of version 1: a file for each day, with the verdicts of each batch that began in it, by its digest. */
final class BatchNotes {
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    private final Path directory;
    private final Set<String> entries = new HashSet<>();
    private long day = Long.MIN_VALUE;

    BatchNotes(Path directory) {
        this.directory = directory;
    }

    boolean has(Batch batch) throws IOException {
        turnTo(Math.floorDiv(batch.timeMs(0), DAY_MS));
        return !entries.isEmpty() && entries.contains(digestOf(batch.readings));
    }

    private void turnTo(long wanted) throws IOException {
        if (wanted != day) {
            day = wanted;
            entries.clear();
            Path file = directory.resolve(day + ".v1");
            if (Files.exists(file)) {
                Files.readAllLines(file, ISO_8859_1).stream()
                        .map(line -> line.split(" ", 2))
                        .filter(parts -> parts.length == 2)
                        .forEach(parts -> entries.add(parts[0]));
            }
        }
    }

    private static String digestOf(ReadingBatch readings) {
        try {
            return Base64.getEncoder()
                    .encodeToString(MessageDigest.getInstance("SHA-256").digest(readings.encode()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
