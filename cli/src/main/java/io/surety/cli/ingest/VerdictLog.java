package io.surety.cli.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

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
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts that one stream gave to earlier replays on this machine, by the digest of each batch. A stream recognizes a
 * reading only for its {@code remember}, which a replay passes in moments. Losing this log loses no data.
 */
public final class VerdictLog {
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    /** Where a batch is filed: under its first reading's day, so that only one day's entries are held. */
    record Key(long day, String digest) {
        static Key of(ReadingBatch readings) {
            try {
                return new Key(
                        Math.floorDiv(readings.longs(readings.schema().timeColumn())[0], DAY_MS),
                        Base64.getEncoder()
                                .encodeToString(
                                        MessageDigest.getInstance("SHA-256").digest(readings.encode())));
            } catch (NoSuchAlgorithmException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private final Path directory;
    private final Consumer<String> warnings;
    private final Map<String, String> entries = new HashMap<>();
    private long day = Long.MIN_VALUE;
    private boolean broken;

    public VerdictLog(Path directory, Consumer<String> warnings) {
        this.directory = directory;
        this.warnings = warnings;
    }

    /** What sending the batch again would give, if the stream remembered it; null if it has not been sent. */
    @Nullable
    Verdicts find(Key key) {
        if (key.day != day) {
            day = key.day;
            entries.clear();
            read(fileOf(day), entries::put);
        }
        String entry = entries.get(key.digest);
        try {
            return entry == null
                    ? null
                    : repeated(Verdicts.decode(Base64.getDecoder().decode(entry)));
        } catch (IllegalArgumentException | MalformedBytesException _) {
            // The load was ended as it wrote this entry, so the stream still knows the batch.
            return null;
        }
    }

    void add(Key key, Verdicts verdicts) {
        append(fileOf(key.day), key.digest, Base64.getEncoder().encodeToString(verdicts.encode()));
    }

    /** Notes how much time each batch spans from now on, and returns every such step by the time from which it holds. */
    NavigableMap<Long, Long> steps(long fromMs, long stepMs) {
        Path file = directory.resolve("steps.v1");
        NavigableMap<Long, Long> steps = new TreeMap<>();
        read(file, (from, step) -> {
            // The unit shows that the entry was written whole.
            if (step.endsWith("ms")) {
                steps.put(Long.valueOf(from), Long.valueOf(step.replace("ms", "")));
            }
        });
        if (steps.isEmpty() || steps.lastEntry().getValue() != stepMs) {
            long startMs = steps.isEmpty() ? Long.MIN_VALUE : fromMs;
            steps.put(startMs, stepMs);
            append(file, Long.toString(startMs), stepMs + "ms");
        }
        return steps;
    }

    private void append(Path file, String name, String value) {
        if (broken) {
            return;
        }
        try {
            Files.createDirectories(directory);
            Files.writeString(file, "\n" + name + " " + value, ISO_8859_1, CREATE, APPEND);
        } catch (IOException e) {
            giveUp(e);
        }
    }

    private void read(Path file, BiConsumer<String, String> entry) {
        if (!broken && Files.exists(file)) {
            try (Stream<String> lines = Files.lines(file, ISO_8859_1)) {
                lines.map(line -> line.split(" ", 2))
                        .filter(parts -> parts.length == 2)
                        .forEach(parts -> entry.accept(parts[0], parts[1]));
            } catch (IOException e) {
                giveUp(e);
            }
        }
    }

    private static Verdicts repeated(Verdicts first) {
        Verdicts.Builder again = new Verdicts.Builder().add(0, first.rows() - 1, Verdict.DUPLICATE, "");
        first.runs().forEach(run -> again.add(run.first(), run.last(), run.verdict(), run.detail()));
        return again.build(first.rows());
    }

    private Path fileOf(long day) {
        return directory.resolve(day + ".v1");
    }

    private void giveUp(IOException cause) {
        broken = true;
        warnings.accept("Cannot note the load's progress in " + directory + " (" + cause
                + "). A repeat would report saved rows as late. XDG_STATE_HOME names another place.");
    }
}
