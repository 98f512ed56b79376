package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.Column;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.server.text.TextReader;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Holds what a converter and transforms made of a record against the record's own bytes. */
final class Conversion {
    private static final int MAX_NAMED = 4;

    private Conversion() {}

    /** The record's readings, or null for a tombstone. Throws if its own bytes show that some were lost or changed. */
    static @Nullable RecordText textOf(
            SinkRecord record, RecordText.Form form, StreamSchema stream, Defaults defaults) {
        Object value = record.value();
        byte[] bytes = Originals.valueOf(record);
        if (value != null) {
            RecordText text = RecordText.of(value, record.valueSchema(), form.format(), defaults);
            return checked(
                    text,
                    value,
                    record.valueSchema(),
                    bytes,
                    form.stages().value(),
                    form.stages(),
                    stream,
                    new Trial(record, form.rerun()));
        }
        OwnJson own = OwnJson.of(bytes, form.stages().value().parsing());
        if (own != null && (own.hasMore() || !form.stages().meantNull(own))) {
            throw refusal("the record is no tombstone, but its converter or a transform left it with no value. To"
                    + " delete a key, the field that is extracted must be there, and null");
        } else if (own != null && form.stages().takesKeyFromValue()) {
            requireFit(
                    own,
                    own.misfits(),
                    null,
                    stream.keyColumns().stream().map(stream.columns()::get).toList(),
                    form.stages(),
                    stream,
                    new Trial(record, Rerun.NONE));
        }
        return null;
    }

    /** The text of a converted key or value, or its own bytes if they were only parsed. */
    static RecordText checked(
            RecordText text,
            Object converted,
            @Nullable Schema schema,
            byte @Nullable [] bytes,
            Stages.Side side,
            Stages stages,
            StreamSchema stream,
            Trial trial) {
        OwnJson own = bytes == null || side.parsing().kind() == Parsing.Kind.PLAIN || isVerbatim(converted, bytes)
                ? null
                : OwnJson.of(bytes, side.parsing());
        if (bytes == null || own == null) {
            return isObjectOverLines(text)
                    ? new RecordText(text.format(), JsonText.firstOnOneLine(text.bytes()))
                    : text;
        }
        // Another maker's converter may read JSON as JsonConverter does, or in a way of its own.
        boolean known = side.parsing().kind() == Parsing.Kind.JSON;
        OwnJson made = known ? null : OwnJson.of(text.bytes(), Parsing.PLAIN);
        boolean onlyParsed =
                known || (side.transformed() ? !(converted instanceof List) : made != null && own.isParsedAs(made));
        if (onlyParsed
                && !side.transformed()
                && schema == null
                && !own.hasSchema()
                && !own.payload().isString()) {
            return new RecordText(TextReader.Format.NDJSON, own.hasMore() ? bytes : JsonText.firstOnOneLine(bytes));
        } else if (own.hasMore() && (onlyParsed || converted instanceof Map || converted instanceof Struct)) {
            throw refusal("the converter reads only a record's first JSON value, and this has more: use"
                    + " ByteArrayConverter, or a record for each");
        }
        requireFit(own, misfitsNotKeptIn(made, own), text.bytes(), stream.columns(), stages, stream, trial);
        return text;
    }

    /** Another maker's converter may keep a number that JsonConverter would cast. */
    private static List<OwnJson.Value> misfitsNotKeptIn(@Nullable OwnJson made, OwnJson own) {
        if (made == null || own.hasSchema()) {
            return own.misfits();
        }
        Set<String> kept = made.values().stream().map(OwnJson.Value::sentText).collect(Collectors.toSet());
        return own.misfits().stream()
                .filter(misfit -> !kept.contains(misfit.sentText()))
                .toList();
    }

    /** A reader of lines cannot look ahead, and takes an unindented object inside another for the next row. */
    private static boolean isObjectOverLines(RecordText text) {
        byte[] bytes = text.bytes();
        for (int at = 0; text.format() == TextReader.Format.NDJSON && at < bytes.length - 1; at++) {
            if (bytes[at] == '\n') {
                OwnJson json = OwnJson.of(bytes, Parsing.PLAIN);
                return json != null && !json.hasMore() && json.payload().isObject();
            }
        }
        return false;
    }

    private static boolean isVerbatim(Object value, byte[] bytes) {
        return value instanceof byte[] given
                ? Arrays.equals(given, bytes)
                : value instanceof String text && text.equals(new String(bytes, UTF_8));
    }

    /** A misfit in a field that the stream ignores does no harm. */
    private static void requireFit(
            OwnJson own,
            List<OwnJson.Value> misfits,
            byte @Nullable [] result,
            List<Column> columns,
            Stages stages,
            StreamSchema stream,
            Trial trial) {
        if (misfits.isEmpty()) {
            return;
        }
        Origins origins = new Origins(own, result, stages);
        for (Column column : columns) {
            List<OwnJson.Value> suspects = misfits.stream()
                    .filter(origins.of(column.name()))
                    .filter(misfit -> wouldHarm(misfit, column, stream))
                    .toList();
            for (List<OwnJson.Value> group : Trial.groupsOf(suspects)) {
                if (!trial.leaves(own, group, column.name(), origins)) {
                    throw misread(group, "");
                }
            }
        }
        List<String> computed = columns.stream()
                .map(Column::name)
                .filter(column -> !origins.untracedIn(column).isEmpty())
                .toList();
        // Nothing tells whether a float's last digits matter once a transform has worked on it.
        List<OwnJson.Value> cast =
                misfits.stream().filter(misfit -> misfit.rounding() == null).toList();
        for (List<OwnJson.Value> group : Trial.groupsOf(cast)) {
            switch (trial.effectOf(own, group, computed, origins)) {
                case HARMLESS -> {}
                case MOVES_A_COLUMN -> throw misread(group, "");
                case UNKNOWN -> throw misread(group, ". A column may depend on that, and " + Rerun.FAILURE);
            }
        }
    }

    private static SuretyException misread(List<OwnJson.Value> group, String remark) {
        String named = group.stream()
                .limit(MAX_NAMED)
                .map(misfit -> "%.60s in the field %.60s as %s"
                        .formatted(misfit.sent(), misfit.place().field(), misfit.made()))
                .collect(Collectors.joining(", ", "", group.size() > MAX_NAMED ? ", and so on" : ""));
        return refusal("the converter reads " + named + remark + ": use ByteArrayConverter, or a type that fits");
    }

    /** The loss of digits that the column would drop does no harm. */
    private static boolean wouldHarm(OwnJson.Value misfit, Column column, StreamSchema stream) {
        BigDecimal rounding = misfit.rounding();
        double resolution = switch (column.type().kind()) {
            case VARCHAR -> 0;
            case TIMESTAMP -> 1e6 / stream.timeUnitNanos();
            default -> Math.pow(10, -column.type().scale());
        };
        return rounding == null || rounding.doubleValue() >= resolution / 2;
    }

    private static SuretyException refusal(String reason) {
        return new SuretyException(ErrorCode.BAD_REQUEST, reason);
    }
}
