package io.surety.text;

import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/** Reads readings from text, a chunk at a time. The caller closes the input. */
public interface TextReader {
    /** The formats of readings as text. */
    enum Format {
        CSV,
        NDJSON
    }

    /** For a text that is in memory. */
    static TextReader open(Format format, byte[] bytes, StreamSchema schema, TextOptions options) throws IOException {
        Text text = Text.inMemory(format, bytes, options);
        return new TextSeries(schema, List.of(text), OptionalLong::empty)
                .open(0, text.content().open());
    }

    /**
     * The next rows; none at the end. A row that cannot be read is invalid alone.
     *
     * @throws SuretyException if the text as a whole cannot be read, naming the cause and any option that reads it
     */
    Chunk read(int maxRows) throws IOException;

    /** The whole rows that {@link #read} has yet to return. Its input may call this, and so may its caller once it has failed. */
    Chunk takeFinished();

    /** The same, with a change to each chunk that keeps its number of rows. */
    default TextReader mapped(UnaryOperator<Chunk> change) {
        TextReader source = this;
        return new TextReader() {
            @Override
            public Chunk read(int maxRows) throws IOException {
                return change.apply(source.read(maxRows));
            }

            @Override
            public Chunk takeFinished() {
                return change.apply(source.takeFinished());
            }
        };
    }
}
