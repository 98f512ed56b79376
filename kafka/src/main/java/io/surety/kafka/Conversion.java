package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.server.text.TextReader;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Holds what a converter and transforms made of a record against the record's own bytes. */
final class Conversion {
    private Conversion() {}

    /** The record's readings, or null for a tombstone. Throws if its own bytes show that some were lost or changed. */
    static @Nullable RecordText textOf(
            SinkRecord record, RecordText.Form form, StreamSchema stream, Defaults defaults) {
        Object value = record.value();
        byte[] bytes = Originals.valueOf(record);
        if (value != null) {
            RecordText text = RecordText.of(value, record.valueSchema(), form.format(), defaults);
            return checked(text, value, record.valueSchema(), bytes, form.stages(), stream);
        }
        OwnJson own = OwnJson.of(bytes);
        if (own != null && (own.hasMore() || !form.stages().meantNull(own))) {
            throw refusal("the record is no tombstone, but its converter or a transform left it with no value. To"
                    + " delete a key, the field that is extracted must be there, and null");
        }
        return null;
    }

    /** The text of a converted key or value, or its own bytes if they were only parsed. */
    static RecordText checked(
            RecordText text,
            Object converted,
            @Nullable Schema schema,
            byte @Nullable [] bytes,
            Stages stages,
            StreamSchema stream) {
        OwnJson own = bytes == null || isVerbatim(converted, bytes) ? null : OwnJson.of(bytes);
        if (bytes == null || own == null) {
            return text;
        } else if (!stages.transforms()
                && schema == null
                && !own.isEnvelope()
                && !own.payload().isString()) {
            return new RecordText(TextReader.Format.NDJSON, bytes);
        } else if (own.hasMore()) {
            throw refusal("the converter reads only a record's first JSON value, and this has more: use"
                    + " ByteArrayConverter, or a record for each");
        }
        requireFit(own, text, stages, stream);
        return text;
    }

    private static boolean isVerbatim(Object value, byte[] bytes) {
        return value instanceof byte[] given
                ? Arrays.equals(given, bytes)
                : value instanceof String text && text.equals(new String(bytes, UTF_8));
    }

    /** A misfit in a field that the stream ignores does no harm. One that a transform moved is known by its value. */
    private static void requireFit(OwnJson own, RecordText text, Stages stages, StreamSchema stream) {
        List<OwnJson.Misfit> misfits = own.misfits();
        if (misfits.isEmpty()) {
            return;
        }
        Set<String> columns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        stream.columns().forEach(column -> columns.add(column.name()));
        Set<String> values = stages.transforms() ? valuesOf(text, columns) : Set.of();
        for (OwnJson.Misfit misfit : misfits) {
            if (misfit.field().isEmpty()
                    || columns.contains(misfit.field().strip())
                    || values.contains(String.valueOf(misfit.made()))) {
                throw refusal(
                        "the converter reads %.60s in the field %.60s as %s: use ByteArrayConverter, or a type that fits"
                                .formatted(misfit.sent(), misfit.field(), misfit.made()));
            }
        }
    }

    private static Set<String> valuesOf(RecordText text, Set<String> columns) {
        OwnJson json = OwnJson.of(text.bytes());
        if (json == null || json.hasMore()) {
            // Text that was extracted whole holds nothing that was converted.
            return Set.of();
        }
        JsonNode rows = JsonMapper.shared().readTree(text.bytes());
        return (rows.isArray() ? rows.valueStream() : Stream.of(rows))
                .flatMap(JsonNode::propertyStream)
                .filter(field -> columns.contains(field.getKey().strip()))
                .map(field -> field.getValue().isString()
                        ? field.getValue().asString()
                        : field.getValue().toString())
                .collect(Collectors.toSet());
    }

    private static SuretyException refusal(String reason) {
        return new SuretyException(ErrorCode.BAD_REQUEST, reason);
    }
}
