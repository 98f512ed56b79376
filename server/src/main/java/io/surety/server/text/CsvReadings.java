package io.surety.server.text;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads CSV. Fields go from the parser's buffer straight into columns, with no string in between. */
final class CsvReadings implements TextReader {
    private static final int MAX_FIELD_CHARS = 1 << 20;
    private static final int MAX_HEADER_FIELDS = 1 << 14;

    private final RowBuilder rows;
    private final TextOptions options;
    private final CsvReader<Boolean> reader;
    private @Nullable Iterator<Boolean> records;
    private @Nullable CsvHeader header;
    private long line = 1;

    CsvReadings(InputStream in, RowBuilder rows, TextOptions options) {
        this.rows = rows;
        this.options = options;
        header = options.columns().isEmpty() ? null : CsvHeader.of(options.columns(), rows, true);
        reader = parser(options).build(new Fields(), in, options.charset());
    }

    CsvReadings(String text, RowBuilder rows) {
        this.rows = rows;
        options = TextOptions.DEFAULTS;
        reader = parser(options).build(new Fields(), text.startsWith("\uFEFF") ? text.substring(1) : text);
    }

    // Without the deprecated option, one stray quote would fail the whole text instead of its row.
    @SuppressWarnings("removal")
    private static CsvReader.CsvReaderBuilder parser(TextOptions options) {
        return CsvReader.builder()
                .fieldSeparator(options.separator())
                .detectBomHeader(true)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowExtraCharsAfterClosingQuote(true)
                .allowUnclosedQuote(false)
                .maxBufferSize(MAX_FIELD_CHARS);
    }

    @Override
    public Chunk read(int maxRows) throws IOException {
        try {
            if (records == null) {
                reader.skipLines(options.skipLines());
                records = reader.iterator();
            }
            while (rows.rows() < maxRows && records.hasNext()) {
                records.next();
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } catch (CsvParseException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            throw cause instanceof SuretyException refusal
                    ? refusal
                    : new SuretyException(
                            ErrorCode.BAD_REQUEST, "cannot read on from line " + line + ": " + cause.getMessage());
        }
        if (header == null) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "the CSV is empty: it needs at least a header");
        }
        return rows.takeChunk();
    }

    /** Takes each record's fields from the parser. */
    private final class Fields extends CsvCallbackHandler<Boolean> {
        private final List<String> names = new ArrayList<>();
        private int count;
        private int lastFilled;

        @Override
        protected void beginRecord(long startingLine) {
            line = startingLine;
            count = 0;
            lastFilled = -1;
        }

        @Override
        protected void addField(char[] text, int offset, int length, boolean quoted) {
            int from = offset;
            int to = offset + length;
            while (from < to && isSpace(text[from])) {
                from++;
            }
            while (from < to && isSpace(text[to - 1])) {
                to--;
            }
            if (from == to && !quoted && options.separator() == ' ') {
                return;
            }
            // After a space, the parser takes quotes for part of the field.
            if (!quoted && to - from > 1 && text[from] == '"' && text[to - 1] == '"') {
                from++;
                to--;
            }
            if (from < to) {
                lastFilled = count;
            }
            if (header == null) {
                addName(new String(text, from, to - from));
            } else {
                addValue(header.columnOfField(), text, from, to);
            }
            count++;
        }

        private void addName(String name) {
            if (count == MAX_HEADER_FIELDS) {
                throw new SuretyException(ErrorCode.TOO_LARGE, "the header has over " + MAX_HEADER_FIELDS + " fields");
            }
            names.add(name);
        }

        private void addValue(int[] columnOfField, char[] text, int from, int to) {
            if (count == 0) {
                rows.begin(line);
            }
            if (count < columnOfField.length && columnOfField[count] != RowBuilder.IGNORED) {
                rows.set(columnOfField[count], text, from, to);
            }
        }

        @Override
        protected Boolean buildRecord() {
            if (header == null) {
                header = lastFilled < 0 ? null : CsvHeader.of(names, rows, false);
                names.clear();
            } else if (lastFilled >= 0) {
                if (count < header.namedFields() || lastFilled >= header.columnOfField().length) {
                    refuseShape(header.namedFields());
                }
                rows.end();
            } else if (count > 0) {
                rows.cancel();
            }
            return true;
        }

        private void refuseShape(int expected) {
            List<String> unfilled = rows.unfilled();
            rows.refuseRow("the row has " + count + (count == 1 ? " field" : " fields") + ", not " + expected
                    + (unfilled.isEmpty() ? "" : ", so it lacks column " + String.join(", ", unfilled))
                    + (count > expected ? ": does a value hold the separator, as a decimal comma does?" : "")
                    + (count == 1 ? ": does it need the option separator?" : ""));
        }

        @Override
        protected RecordType getRecordType() {
            return RecordType.DATA;
        }

        @Override
        protected int getFieldCount() {
            return count;
        }

        @Override
        protected void setComment(char[] text, int offset, int length) {}

        @Override
        protected void setEmpty() {}

        private static boolean isSpace(char character) {
            return character <= ' ' || character == 0xA0;
        }
    }
}
