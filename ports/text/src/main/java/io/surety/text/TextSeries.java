package io.surety.text;

import io.surety.protocol.StreamSchema;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Texts that belong together, such as an export's files. An hour that occurs twice may span them. */
public final class TextSeries {
    private final StreamSchema schema;
    private final List<Text> texts;
    private final Supplier<OptionalLong> wallClockMs;
    private @Nullable RepeatedTimes repeatedTimes;
    private boolean takesUndated;

    /** @param wallClockMs empty unless the stream follows the wall clock */
    public TextSeries(StreamSchema schema, List<Text> texts, Supplier<OptionalLong> wallClockMs) {
        this.schema = schema;
        this.texts = texts;
        this.wallClockMs = wallClockMs;
    }

    /** Gives {@link Chunk#UNDATED} to rows that have no time, in the texts that are opened from now on. */
    public void takeUndated() {
        takesUndated = true;
    }

    /** Reads one of the texts from an input, which the caller closes. */
    public TextReader open(int index, InputStream in) throws IOException {
        Text text = texts.get(index);
        DecimalMarks marks = new DecimalMarks(text.options().decimalMark(), text.live() ? null : text, schema);
        RowBuilder rows = new RowBuilder(schema, text.options(), text.bytes(), marks, placerOf(index))
                .takingUndated(takesUndated);
        return text.read(in, text.live() ? rows.ofPipe() : rows);
    }

    private RepeatedTimes.@Nullable Placer placerOf(int index) {
        if (!texts.get(index).options().placesRepeatedTimes()) {
            return null;
        } else if (repeatedTimes == null) {
            repeatedTimes = new RepeatedTimes(schema, texts, wallClockMs);
        }
        return repeatedTimes.placerOf(index);
    }
}
