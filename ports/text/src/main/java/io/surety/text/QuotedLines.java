package io.surety.text;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Spaces;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells whether the lines of one CSV record may be rows between two stray quotes, and not a user's text. */
final class QuotedLines {
    private final Function<String, TextReader> readerOf;

    /** @param readerOf reads lines as rows of the record's own text */
    QuotedLines(Function<String, TextReader> readerOf) {
        this.readerOf = readerOf;
    }

    /**
     * Whether the lines, without their quotes, have a reading besides the record's own.
     *
     * @param own that reading's values; empty if it is invalid, and null if the lines have none of their own
     */
    boolean hideReading(String lines, @Nullable List<Object> own) {
        TextReader reader = readerOf.apply(lines.replace("\"", ""));
        boolean ownSeen = false;
        try {
            for (Chunk line = reader.read(1); line.rows() > 0; line = reader.read(1)) {
                ReadingBatch reading = line.readings();
                boolean valid = reading.size() > 0;
                // The rest of the text may settle a doubt that one line cannot.
                if (valid || line.invalid().getFirst().detail().contains(Chunk.TWO_WAYS)) {
                    if (ownSeen || own == null || (valid && !isLineOf(own, reading))) {
                        return true;
                    }
                    ownSeen = true;
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return false;
    }

    /** A table's text is cut short where it begins or ends its record. */
    private static boolean isLineOf(List<Object> own, ReadingBatch line) {
        List<Object> values = line.valuesOf(0, IntStream.range(0, own.size()));
        return IntStream.range(0, own.size())
                .allMatch(column -> own.get(column).equals(values.get(column))
                        || (line.schema().mayBeNull(column)
                                && own.get(column) instanceof String text
                                && text.replace("\"", "")
                                        .lines()
                                        .map(Spaces::strip)
                                        .anyMatch(values.get(column)::equals)));
    }
}
