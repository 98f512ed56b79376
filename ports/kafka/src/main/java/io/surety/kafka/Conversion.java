package io.surety.kafka;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import io.surety.text.Decoding;
import io.surety.text.TextReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** What the converters and transforms made of one record, with the few checks that only its columns allow. */
final class Conversion {
    private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+(E-?\\d+)?)?");

    private final SinkRecord record;
    private final RecordText.Form form;
    private @Nullable Set<String> respelt;

    Conversion(SinkRecord record, RecordText.Form form) {
        this.record = record;
        this.form = form;
    }

    /** The record's readings, or null for a tombstone. Throws if it only looks like one. */
    @Nullable
    RecordText text() {
        if (record.value() != null) {
            RecordText text = RecordText.of(
                    record.value(),
                    record.valueSchema(),
                    form.format(),
                    parsesFloats() ? new SentDigits(this::ownValue) : RecordText.StandIns.NONE);
            return isObjectOverLines(text)
                    ? new RecordText(text.format(), JsonText.firstOnOneLine(text.bytes()))
                    : text;
        }
        OwnJson own = ownValue();
        if (own != null && (own.hasMore() || !form.stages().meantNull(own))) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    "the record is no tombstone, but its converter or a transform left it with no value. To delete a"
                            + " key, the field that is extracted must be there, and null");
        }
        return null;
    }

    /** Why one of its rows may have another text than was sent, or null. */
    @Nullable
    String problemWith(ReadingBatch rows, int row) {
        for (int column : rows.schema().textColumns()) {
            String text = rows.strings(column)[row];
            String problem = text == null ? null : problemWith(text);
            if (problem != null) {
                return "column %s: %s, or use ByteArrayConverter"
                        .formatted(rows.schema().columns().get(column).name(), problem);
            }
        }
        return null;
    }

    private @Nullable String problemWith(String text) {
        if (!(record.value() instanceof byte[]) && Decoding.mayHaveLostBytes(text)) {
            return "has U+FFFD, which the converter may have put for bytes that are not text: send UTF-8";
        }
        return parsesFloats() && NUMBER.matcher(text).matches() && respelt().contains(text)
                ? "has " + text + ", which is the converter's spelling of a number that was sent otherwise: quote it"
                : null;
    }

    private boolean parsesFloats() {
        Parsing.Kind kind = form.stages().value().kind();
        return kind == Parsing.Kind.UNKNOWN
                || (kind == Parsing.Kind.JSON && form.stages().transformed());
    }

    /** The converter's spellings of numbers that were sent with another, as 2.1 is of 2.10. */
    private Set<String> respelt() {
        if (respelt == null) {
            respelt = new HashSet<>();
            OwnJson own = ownValue();
            for (Leaf leaf : own == null ? List.<Leaf>of() : own.leaves()) {
                if (leaf.fits() && !leaf.isKept()) {
                    respelt.add(String.valueOf(leaf.made()));
                }
            }
        }
        return respelt;
    }

    private @Nullable OwnJson ownValue() {
        return OwnJson.of(Originals.valueOf(record), form.stages().value());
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
}
