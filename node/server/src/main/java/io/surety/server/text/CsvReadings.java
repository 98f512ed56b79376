package io.surety.server.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV. Fields go from the text straight into columns, with no string in between. A line with a stray quote is
 * invalid alone: reading goes on from the next.
 */
final class CsvReadings implements TextReader {
    private static final int MAX_HEADER_FIELDS = 1 << 14;
    private static final String USUAL_SEPARATORS = ",;\t| ";
    private static final String STRAY_QUOTE =
            "the row has a stray quote: a quoted field ends at its closing quote, and a quote inside it is doubled";

    private final Lines lines;
    private final RowBuilder rows;
    private final TextOptions options;
    private final CsvFields field;
    private final StringBuilder timeParts = new StringBuilder();
    private final List<String> names = new ArrayList<>();
    private boolean started;
    private char separator;
    private @Nullable CsvHeader header;
    /** The header as it was written, if it was the text's first line. The next text often has the same. */
    private char @Nullable [] headerLine;
    /** The columns of the leading fields that each fill one, unless a number could run on past the separator. */
    private int[] plainFields = {};

    // Of the current record.
    private int count;
    private int lastFilled;

    CsvReadings(Lines lines, RowBuilder rows, TextOptions options) {
        this.lines = lines;
        this.rows = rows;
        this.options = options;
        field = new CsvFields(lines);
        header = options.columns().isEmpty() ? null : CsvHeader.of(options.columns(), rows, true);
    }

    /** Starts afresh on a short text in UTF-8. */
    CsvReadings load(byte[] message) {
        lines.load(message);
        started = false;
        return this;
    }

    @Override
    public Chunk read(int maxRows) throws IOException {
        if (!started) {
            started = true;
            start();
        }
        while (rows.rows() < maxRows && lines.hasLine()) {
            rows.begin(lines.number);
            endRow(readRecord());
        }
        return rows.takeChunk();
    }

    private void start() throws IOException {
        if (headerLine != null && lines.is(headerLine)) {
            lines.pass(lines.start + headerLine.length, 1);
        } else {
            headerLine = null;
            plainFields = new int[0];
            findSeparator();
            header = options.columns().isEmpty() ? readHeader() : Objects.requireNonNull(header);
            boolean commaIsMark = separator == ',' && options.decimalMark() == TextOptions.DecimalMark.COMMA;
            if (USUAL_SEPARATORS.indexOf(separator) >= 0 && !commaIsMark) {
                plainFields = Arrays.stream(header.columnOfField())
                        .takeWhile(column -> column >= 0)
                        .toArray();
            }
        }
        if (separator != ',') {
            rows.allowDecimalCommas(separator == ';' && options.separator() == null);
        }
    }

    private void findSeparator() throws IOException {
        while (lines.hasLine()
                && (lines.number <= options.skipLines() || lines.get().isBlank())) {
            lines.skip();
        }
        String first = lines.hasLine() ? lines.get() : "";
        Character stated = options.separator();
        if (first.length() == "sep=;".length() && first.startsWith("sep=")) {
            // A note for spreadsheets.
            stated = Objects.requireNonNullElse(stated, TextOptions.separator(first.substring("sep=".length())));
            lines.skip();
        }
        separator = stated != null ? stated : CsvHeader.separatorOf(first, options.columns(), rows);
    }

    private CsvHeader readHeader() throws IOException {
        header = null;
        while (lines.hasLine()) {
            names.clear();
            int end = readRecord();
            if (end == CsvFields.STRAY_QUOTE) {
                throw new SuretyException(
                        ErrorCode.BAD_REQUEST, "cannot read the header on line " + lines.number + ": " + STRAY_QUOTE);
            }
            CsvHeader found = lastFilled < 0 ? null : CsvHeader.of(names, rows, false);
            if (found != null && lines.number == 1 && field.lineEnds == 0) {
                headerLine = Arrays.copyOfRange(lines.text, lines.start, end);
            }
            lines.pass(end, 1 + field.lineEnds);
            if (found != null) {
                return found;
            }
        }
        throw new SuretyException(ErrorCode.BAD_REQUEST, "the CSV is empty: it needs at least a header");
    }

    /** Returns the index of its line end, or {@link CsvFields#STRAY_QUOTE}. */
    private int readRecord() throws IOException {
        count = 0;
        lastFilled = -1;
        timeParts.setLength(0);
        field.beginRecord();
        int end = lines.start - 1;
        do {
            long plain = rows.setPlain(plainFields, count, lines.text, end, separator);
            if (plain >> Integer.SIZE > count) {
                count = (int) (plain >> Integer.SIZE);
                lastFilled = count - 1;
                end = (int) plain;
                if (lines.text[end] != separator) {
                    break;
                }
            }
            end = readField(end + 1);
        } while (end != CsvFields.STRAY_QUOTE && lines.text[end] == separator);
        return end;
    }

    private int readField(int start) throws IOException {
        int end = field.read(start, separator);
        if (end == CsvFields.STRAY_QUOTE || (field.from == field.to && !field.quoted && separator == ' ')) {
            return end;
        }
        lastFilled = field.from < field.to ? count : lastFilled;
        if (count < plainFields.length) {
            rows.set(plainFields[count], field.text, field.from, field.to);
        } else if (header == null) {
            addName();
        } else if (count < header.columnOfField().length) {
            addValue(header.columnOfField()[count]);
        }
        count++;
        return end;
    }

    private void addName() {
        if (count == MAX_HEADER_FIELDS) {
            throw new SuretyException(ErrorCode.TOO_LARGE, "the header has over " + MAX_HEADER_FIELDS + " fields");
        }
        names.add(new String(field.text, field.from, field.to - field.from));
    }

    private void addValue(int column) {
        int length = field.to - field.from;
        if (column == CsvHeader.PART_OF_TIME) {
            timeParts.append(field.text, field.from, length).append(' ');
        } else if (column == rows.timeColumn() && !timeParts.isEmpty()) {
            char[] whole =
                    timeParts.append(field.text, field.from, length).toString().toCharArray();
            rows.set(column, whole, 0, whole.length);
        } else if (column != RowBuilder.IGNORED) {
            rows.set(column, field.text, field.from, field.to);
        }
    }

    private void endRow(int end) {
        CsvHeader known = Objects.requireNonNull(header);
        if (end == CsvFields.STRAY_QUOTE) {
            refuseStrayQuote();
        } else if (lastFilled < 0) {
            rows.cancel();
            lines.pass(end, 1 + field.lineEnds);
        } else if (count >= known.namedFields() && lastFilled < known.columnOfField().length && !holdsRows(known)) {
            rows.end();
            lines.pass(end, 1 + field.lineEnds);
        } else if (field.filledLineEnds > 0) {
            refuseStrayQuote();
        } else {
            refuseLine(shapeProblem(known.namedFields()));
        }
    }

    /** Whether two stray quotes in one column have made a field of the rows between them. */
    private boolean holdsRows(CsvHeader known) {
        return field.filledLineEnds > 0
                && field.separatorsAmongLines >= field.filledLineEnds * (known.namedFields() - 1);
    }

    private void refuseStrayQuote() {
        rows.countRestart(lines.number, field.searchedTo - lines.start, STRAY_QUOTE);
        refuseLine(STRAY_QUOTE);
    }

    private void refuseLine(String cause) {
        rows.refuseRow(cause, options.keepText() ? lines.get() : "");
        rows.end();
        lines.skip();
    }

    private String shapeProblem(int expected) {
        String unfilled = rows.unfilled();
        return "the row has " + count + (count == 1 ? " field" : " fields") + ", not " + expected
                + (unfilled.isEmpty() ? "" : ", so it lacks column " + unfilled)
                + (count > expected ? ": does a value hold the separator, as a decimal comma does?" : "")
                + (count == 1 ? ": does it need the option separator?" : "");
    }
}
