package io.surety.mesh;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.query.Json;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/** How one type of message is written and read. */
public record Codec<T>(BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader) {
    public static final Codec<byte[]> BYTES = new Codec<>(ByteWriter::putBytes, ByteReader::getBytes);

    /** The rest of a message, for passing on what is already encoded. */
    public static final Codec<byte[]> AS_IT_IS =
            new Codec<>((out, bytes) -> out.putRaw(bytes, 0, bytes.length), in -> in.getRaw(in.remaining()));

    public static final Codec<Long> LONG = new Codec<>(ByteWriter::putSigned, ByteReader::getSigned);
    public static final Codec<Double> DOUBLE = new Codec<>(
            (out, value) -> out.putLong(Double.doubleToLongBits(value)), in -> Double.longBitsToDouble(in.getLong()));
    public static final Codec<String> STRING = new Codec<>(ByteWriter::putString, ByteReader::getString);
    public static final Codec<Boolean> BOOLEAN = new Codec<>(ByteWriter::putBoolean, ByteReader::getBoolean);
    public static final Codec<Span> SPAN = new Codec<>((out, span) -> span.write(out), Span::read);

    /**
     * For small records. Readings, counts and rows have binary forms of their own. An unknown field is refused: this node
     * would act without it, and erase it.
     */
    public static <T> Codec<T> json(Class<T> type) {
        return json(type, Json.MAPPER.reader().with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES));
    }

    /** For what a release before 0.4.0 stored, whose unknown fields are those that have been given up since. */
    public static <T> Codec<T> jsonBeforeLevels(Class<T> type) {
        return json(type, Json.MAPPER.reader());
    }

    private static <T> Codec<T> json(Class<T> type, ObjectReader reader) {
        return new Codec<>(
                (out, value) -> out.putBytes(Json.MAPPER.writeValueAsBytes(value)),
                in -> readJson(reader, in.getBytes(), type));
    }

    private static <T> T readJson(ObjectReader reader, byte[] json, Class<T> type) {
        try {
            return Optional.ofNullable(reader.forType(type).<T>readValue(json))
                    .orElseThrow(() -> new MalformedBytesException("null is no " + type.getSimpleName()));
        } catch (UnrecognizedPropertyException e) {
            throw new MalformedBytesException("a " + type.getSimpleName() + " has the field '" + e.getPropertyName()
                    + "', which this release does not know; a later one wrote it");
        } catch (JacksonException e) {
            throw new MalformedBytesException("not a " + type.getSimpleName() + ": " + e.getOriginalMessage());
        }
    }

    public void write(ByteWriter out, T value) {
        writer.accept(out, value);
    }

    public T read(ByteReader in) {
        try {
            return reader.apply(in);
        } catch (IllegalArgumentException | ArithmeticException e) {
            // Records check their own fields.
            throw new MalformedBytesException(e.toString());
        }
    }

    /** Reads a whole message. Bytes that are left over are a later release's, and must not be passed over. */
    public T readAll(ByteReader in) {
        T value = read(in);
        if (in.remaining() > 0) {
            throw new MalformedBytesException(
                    "a message ends in " + in.remaining() + " bytes that this release does not know");
        }
        return value;
    }

    public Codec<List<T>> list() {
        return new Codec<>(
                (out, values) -> {
                    out.putVarint(values.size());
                    values.forEach(value -> write(out, value));
                },
                in -> {
                    List<T> values = new ArrayList<>();
                    for (int left = in.getCount(in.remaining()); left > 0; left--) {
                        values.add(read(in));
                    }
                    return values;
                });
    }

    /** For maps with keys of this type, in their natural order. */
    public <V> Codec<SortedMap<T, V>> mapTo(Codec<V> values) {
        return new Codec<>(
                (out, map) -> {
                    out.putVarint(map.size());
                    map.forEach((key, value) -> {
                        write(out, key);
                        values.write(out, value);
                    });
                },
                in -> {
                    SortedMap<T, V> map = new TreeMap<>();
                    for (int left = in.getCount(in.remaining()); left > 0; left--) {
                        map.put(read(in), values.read(in));
                    }
                    return map;
                });
    }

    public byte[] encode(T value) {
        ByteWriter out = new ByteWriter();
        write(out, value);
        return out.finish();
    }

    public T decode(byte[] bytes) {
        return readAll(new ByteReader(bytes));
    }
}
