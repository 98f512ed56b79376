package io.surety.cli.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.bytes.MalformedBytesException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads notes of version 1: a file for each day, with the verdicts of each batch that began in it, by its digest. */
final class BatchNotes {
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    private final Path directory;
    private final Map<String, String> entries = new HashMap<>();
    private long day = Long.MIN_VALUE;

    BatchNotes(Path directory) {
        this.directory = directory;
    }

    /** What sending the batch again would give, if the stream remembered it; null if it is not noted. */
    @Nullable
    Verdicts find(Batch batch) throws IOException {
        turnTo(Math.floorDiv(batch.timeMs(0), DAY_MS));
        String entry = entries.isEmpty() ? null : entries.get(digestOf(batch.readings));
        try {
            return entry == null
                    ? null
                    : repeated(Verdicts.decode(Base64.getDecoder().decode(entry)));
        } catch (IllegalArgumentException | MalformedBytesException _) {
            // The load was ended as it wrote this entry, so the stream still knows the batch.
            return null;
        }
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
                        .forEach(parts -> entries.put(parts[0], parts[1]));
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

    private static Verdicts repeated(Verdicts first) {
        Verdicts.Builder again = new Verdicts.Builder().add(0, first.rows() - 1, Verdict.DUPLICATE, "");
        first.runs().forEach(run -> again.add(run.first(), run.last(), run.verdict(), run.detail()));
        return again.build(first.rows());
    }
}
