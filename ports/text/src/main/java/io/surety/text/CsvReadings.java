package io.surety.text;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.Spaces;
import io.surety.protocol.SuretyException;
import io.surety.text.TextOptions.Quotes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV. Fields go from the parser's buffer straight into columns, with no string in between. A line with a stray
 * quote is invalid alone: a new parser goes on from the next.
 */
final class CsvReadings implements TextReader {
    private static final int MAX_HEADER_FIELDS = 1 << 14;
    private static final String STRAY_QUOTE =
            "the row has a stray quote: a quoted field ends at its closing quote, and a quote inside it is doubled";
    private static final String QUOTED_ROWS = Chunk.TWO_WAYS
            + ", as a quoted text with readings in it or as rows between stray quotes: use the option quotes";
    private static final String ONE_LINE = "the text has no line end, and so no rows: " + Lines.ENDS_DROPPED;

    /** A first line that was a whole header, and what followed from it. */
    record Opening(String line, char separator, boolean padded, CsvHeader header) {}

    /** An earlier text's with the same stream and options, if it is set before reading. Afterwards, the latest. */
    @Nullable
    Opening opening;

    private final Lines lines;
    private final RowBuilder rows;
    private final TextOptions options;
    private final @Nullable Text whole;
    private final Fields fields = new Fields();
    private @Nullable Iterator<Boolean> records;
    private @Nullable CsvHeader header;
    private char separator;
    /** Whether the parser allows spaces around quotes, which is slower. */
    private boolean padded;

    private long linesBeforeParser;
    private long line;
    private @Nullable QuotedLines quotedLines;

    /** While it is set, it reads on from {@link #line}, and no parser has been started. */
    private @Nullable NumberLines numberLines;
    /** The lines of a record in doubt that have yet to be refused, from {@link #line} on. */
    private @Nullable Iterator<String> doubtfulLines;

    private String doubt = "";
    private boolean oneLine;

    /** The fewest fields of any row that has enough. */
    private int fewestFields = Integer.MAX_VALUE;

    private boolean widthsSurveyed;

    /** @param whole the text that the lines are of; null for a part of one */
    CsvReadings(Lines lines, RowBuilder rows, TextOptions options, @Nullable Text whole) {
        this.whole = whole;
        this.lines = lines;
        this.rows = rows;
        this.options = options;
        if (!options.columns().isEmpty()) {
            setHeader(CsvHeader.of(options.columns(), rows, true));
        }
    }

    private void setHeader(CsvHeader found) {
        header = found;
        fields.plainFields = found.leadingColumns();
        if (whole != null && whole.live() && options.quotes() != Quotes.TEXT) {
            lines.giveUpOn(this::isQuoteOpenOverRows);
        }
    }

    /** Rows from a pipe would go late while the parser waited for that quote to close. */
    private boolean isQuoteOpenOverRows(String record) {
        String later = record.substring(0, Math.max(record.lastIndexOf('\n'), record.lastIndexOf('\r')) + 1)
                .lines()
                .skip(1)
                .collect(Collectors.joining("\n"));
        return !later.isEmpty() && quotedLines().hideReading(later, null);
    }

    private QuotedLines quotedLines() {
        if (quotedLines == null) {
            RowBuilder scratch = rows.scratch();
            scratch.separatedBy(separator);
            // A line that lacks only fields that nothing reads still has a reading.
            int[] columns = Objects.requireNonNull(header).columnOfField();
            int read = columns.length;
            while (read > 0 && columns[read - 1] == RowBuilder.IGNORED) {
                read--;
            }
            CsvHeader lenient = new CsvHeader(header.names(), columns, read);
            quotedLines = new QuotedLines(text -> {
                CsvReadings reader = new CsvReadings(new Lines(text), scratch, options, null);
                reader.separator = separator;
                reader.setHeader(lenient);
                return reader;
            });
        }
        return quotedLines;
    }

    @Override
    public Chunk read(int maxRows) throws IOException {
        if (records == null) {
            start();
        }
        while (rows.rows() < maxRows) {
            if (doubtfulLines != null) {
                refuseDoubtfulLine(doubtfulLines);
                continue;
            } else if (numberLines != null) {
                readNumbers(numberLines, maxRows - rows.rows());
                continue;
            }
            try {
                if (!Objects.requireNonNull(records).hasNext()) {
                    rows.cancel();
                    break;
                }
                records.next();
                endRecord();
            } catch (UncheckedIOException e) {
                if (!(e.getCause() instanceof Lines.RunOnException)) {
                    throw e.getCause();
                }
                passStrayQuote();
            } catch (CsvParseException e) {
                if (e.getCause() instanceof SuretyException refusal) {
                    throw refusal;
                }
                passStrayQuote();
            }
        }
        if (header == null) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "the CSV is empty: it needs at least a header");
        }
        return rows.takeChunk();
    }

    @Override
    public Chunk takeFinished() {
        return rows.takeChunk();
    }

    private void start() throws IOException {
        if (separator != 0) {
            parseFrom(1);
            return;
        } else if (opening != null && opening.line.equals(lines.get(1)) && !lines.hasNoLineEnd()) {
            separator = opening.separator;
            padded = opening.padded;
            setHeader(opening.header);
            rows.separatedBy(separator);
            parseFrom(2);
            return;
        }
        // A header alone is an empty text, but any reading that has been run into it brings a digit.
        oneLine = lines.hasNoLineEnd()
                && Objects.requireNonNull(lines.get(1)).chars().anyMatch(Character::isDigit);
        if (oneLine && options.skipLines() > 0) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, ONE_LINE);
        }
        long first = options.skipLines();
        String text;
        do {
            text = lines.get(++first);
        } while (text != null && text.isBlank());
        if (header == null && CsvHeader.opensJsonObject(text)) {
            line = first;
            throw badHeader(CsvHeader.LOOKS_LIKE_JSON);
        }
        Character stated = options.separator();
        if (text != null && text.length() == "sep=;".length() && text.startsWith("sep=")) {
            // A note for spreadsheets.
            stated = Objects.requireNonNullElse(stated, TextOptions.separator(text.substring("sep=".length())));
            first++;
        }
        separator = stated != null ? stated : CsvHeader.separatorOf(text == null ? "" : text, options, rows);
        rows.separatedBy(separator);
        parseFrom(first);
    }

    private boolean mayHaveNumberLines() {
        return header != null
                && fields.plainFields.length == header.columnOfField().length
                && NumberLines.canSplitAt(separator)
                && (whole == null || !whole.live());
    }

    private void readNumbers(NumberLines taker, int most) throws IOException {
        long first = line;
        line = lines.pass(first, most, taker);
        if (line > first) {
            fewestFields = Math.min(fewestFields, fields.plainFields.length);
        }
        if (line - first < most) {
            numberLines = null;
            if (lines.get(line) != null) {
                startParser(line);
            }
        }
    }

    private void parseFrom(long first) throws IOException {
        if (mayHaveNumberLines()) {
            numberLines = new NumberLines(rows, fields.plainFields, separator);
            records = Collections.emptyIterator();
            line = first;
        } else {
            startParser(first);
        }
    }

    private void startParser(long first) throws IOException {
        lines.rewindTo(first);
        linesBeforeParser = first - 1;
        CsvReader.CsvReaderBuilder builder = CsvReader.builder()
                .fieldSeparator(separator)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .trimWhitespacesAroundQuotes(padded)
                .allowUnclosedQuote(false);
        String rest = lines.rest();
        records = (rest == null ? builder.build(fields, lines) : builder.build(fields, rest)).iterator();
    }

    private void endRecord() throws IOException {
        if (fields.spaceBeforeQuote && !padded) {
            passStrayQuote();
        } else if (fields.lastFilled < 0) {
            rows.cancel();
        } else if (header == null) {
            rows.cancel();
            takeHeader();
            if (fields.lineEnds == 0 && mayHaveNumberLines()) {
                parseFrom(line + 1);
            }
        } else if (fields.lineEnds > 0 && options.quotes() != Quotes.TEXT) {
            endRecordOfLines(header);
        } else if (fits(header)) {
            rows.end();
        } else {
            refuseLine(shapeProblem(
                    fields.count > header.namedFields() && !options.columns().isEmpty()
                            ? options.columns().size()
                            : header.namedFields()));
        }
    }

    private void takeHeader() throws IOException {
        if (oneLine && CsvHeader.mayHoldRows(fields.names, rows)) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, ONE_LINE);
        }
        CsvHeader found = CsvHeader.of(fields.names, rows, false);
        setHeader(found);
        if (line == 1 && fields.lineEnds == 0) {
            opening = new Opening(Objects.requireNonNull(lines.get(1)), separator, padded, found);
        }
        if (fields.lineEnds > 0
                && options.quotes() != Quotes.TEXT
                && quotedLines().hideReading(lines.record(line, fields.lineEnds + 1), null)) {
            throw badHeader(options.quotes() == null ? "it " + QUOTED_ROWS : STRAY_QUOTE);
        }
    }

    private SuretyException badHeader(String cause) {
        return new SuretyException(ErrorCode.BAD_REQUEST, "cannot read the header on line " + line + ": " + cause);
    }

    private boolean fits(CsvHeader header) {
        int[] columns = header.columnOfField();
        if (fields.count < header.namedFields() || fields.lastFilled >= columns.length) {
            return false;
        }
        fewestFields = Math.min(fewestFields, fields.count);
        int last = columns[columns.length - 1];
        // If the last field may be empty, a value that holds the separator can have pushed it out.
        return fields.count <= columns.length
                || (last >= 0 && !rows.mayBeNull(last))
                || fields.count == fewestFieldsOfAll(columns.length);
    }

    private int fewestFieldsOfAll(int headerFields) {
        if (!widthsSurveyed && whole != null && !whole.live() && fewestFields > headerFields) {
            widthsSurveyed = true;
            whole.surveyUntil(rows.scratch(), reader -> {
                CsvReadings ahead = (CsvReadings) reader;
                ahead.widthsSurveyed = true;
                fewestFields = Math.min(fewestFields, ahead.fewestFields);
                return fewestFields <= headerFields;
            });
        }
        return fewestFields;
    }

    private void endRecordOfLines(CsvHeader header) throws IOException {
        if (!fits(header)) {
            passStrayQuote();
            return;
        }
        String record = lines.record(line, fields.lineEnds + 1);
        if (!fields.linesInValue && !quotedLines().hideReading(record, rows.values())) {
            rows.end();
        } else if (fields.linesInValue || options.quotes() == Quotes.ROWS) {
            passStrayQuote();
        } else {
            rows.cancel();
            doubt = "lines " + line + " to " + (line + fields.lineEnds) + " " + QUOTED_ROWS;
            doubtfulLines = record.lines().iterator();
        }
    }

    private void refuseDoubtfulLine(Iterator<String> left) {
        String text = left.next();
        doubtfulLines = left.hasNext() ? left : null;
        if (!text.isBlank()) {
            rows.begin(line);
            rows.refuseRow(doubt, text);
            rows.end();
        }
        line++;
    }

    private void passStrayQuote() throws IOException {
        rows.cancel();
        if (!padded) {
            padded = true;
            parseFrom(line);
            return;
        } else if (header == null) {
            throw badHeader(STRAY_QUOTE);
        }
        String cause = CsvHeader.opensJsonObject(lines.get(line)) ? CsvHeader.LOOKS_LIKE_JSON : STRAY_QUOTE;
        rows.countRestart(line, lines.charsReadFrom(line), cause);
        rows.begin(line);
        refuseLine(cause);
        parseFrom(line + 1);
    }

    private void refuseLine(String cause) throws IOException {
        rows.refuseRow(cause, options.keepText() ? Objects.requireNonNullElse(lines.get(line), "") : "");
        rows.end();
    }

    private String shapeProblem(int expected) throws IOException {
        int count = fields.count;
        String unfilled = rows.unfilled();
        String other = count < expected
                ? CsvHeader.otherSeparatorIn(Objects.requireNonNullElse(lines.get(line), ""), separator)
                : "";
        return "the row has " + count + (count == 1 ? " field" : " fields") + ", not " + expected
                + (unfilled.isEmpty() ? "" : ", so it lacks column " + unfilled)
                + (count > expected ? ": does a value hold the separator, as a decimal comma does?" : "")
                + (oneLine && count >= 2 * expected - 1 ? " Or " + Lines.ENDS_DROPPED : "")
                + (count == 1 && other.isEmpty() ? ": does it need the option separator?" : other);
    }

    /** Takes each record's fields from the parser. */
    private final class Fields extends CsvCallbackHandler<Boolean> {
        final List<String> names = new ArrayList<>();
        int[] plainFields = {};

        int count;
        int lastFilled;
        boolean spaceBeforeQuote;
        int lineEnds;
        /** Whether a number or a time spans lines, which only a stray quote explains. */
        boolean linesInValue;

        private final StringBuilder timeParts = new StringBuilder();

        @Override
        protected void beginRecord(long startingLine) {
            line = linesBeforeParser + startingLine;
            lines.keepFrom(line);
            rows.begin(line);
            timeParts.setLength(0);
            count = 0;
            lastFilled = -1;
            spaceBeforeQuote = false;
            lineEnds = 0;
            linesInValue = false;
        }

        @Override
        protected void addField(char[] text, int offset, int length, boolean quoted) {
            int to = offset + length;
            if (count < plainFields.length && length > 0 && !quoted && isPlain(text[offset]) && isPlain(text[to - 1])) {
                lastFilled = count;
                rows.set(plainFields[count++], text, offset, to);
            } else {
                addAnyField(text, offset, length, quoted);
            }
        }

        /** Whether it is surely no space, quote or guard, nor the start of an export's null. */
        private static boolean isPlain(char character) {
            return (char) (character - '#') < 0x80 - '#' && character != '\\' && character != '\'';
        }

        private void addAnyField(char[] text, int offset, int length, boolean quoted) {
            int from = Spaces.skipSpaces(text, offset, offset + length);
            int to = Spaces.trimSpaces(text, from, offset + length);
            if (quoted) {
                int ends = countLineEnds(text, offset, offset + length);
                lineEnds += ends;
                linesInValue |= ends > 0 && isValue() && countLineEnds(text, from, to) > 0;
            } else if (from == to && separator == ' ') {
                return;
            }
            if (from < to) {
                lastFilled = count;
                spaceBeforeQuote |= !quoted && text[from] == '"';
            }
            if (header == null) {
                addName(new String(text, from, to - from));
            } else {
                addValue(header, text, options.guarded() ? FormulaGuard.skip(text, from, to) : from, to);
                if (!quoted && to - from == 2 && text[from] == '\\' && text[from + 1] == 'N') {
                    rows.doubtExportedNull(columnIn(header));
                }
            }
            count++;
        }

        private static int countLineEnds(char[] text, int from, int to) {
            int ends = 0;
            for (int at = from; at < to; at++) {
                ends += Lines.endsLine(text, from, at) ? 1 : 0;
            }
            return ends;
        }

        private boolean isValue() {
            int column = header == null ? RowBuilder.IGNORED : columnIn(header);
            return column == CsvHeader.PART_OF_TIME || (column >= 0 && !rows.takesAnyText(column));
        }

        private int columnIn(CsvHeader header) {
            return count < header.columnOfField().length ? header.columnOfField()[count] : RowBuilder.IGNORED;
        }

        private void addName(String name) {
            if (count == 0) {
                names.clear();
            } else if (count == MAX_HEADER_FIELDS) {
                throw new SuretyException(ErrorCode.TOO_LARGE, "the header has over " + MAX_HEADER_FIELDS + " fields");
            }
            names.add(name);
        }

        private void addValue(CsvHeader header, char[] text, int from, int to) {
            int column = columnIn(header);
            if (column == CsvHeader.PART_OF_TIME) {
                timeParts.append(text, from, to - from).append(' ');
            } else if (column == rows.timeColumn() && !timeParts.isEmpty()) {
                char[] joined =
                        timeParts.append(text, from, to - from).toString().toCharArray();
                rows.set(column, joined, 0, joined.length);
            } else if (column == CsvHeader.SET_ASIDE) {
                rows.takeSetAside(new String(text, from, to - from));
            } else if (column != RowBuilder.IGNORED) {
                rows.set(column, text, from, to);
            } else if (count < header.names().size()
                    && (from < to || count < header.namedFields())
                    && rows.mayBeUndated(rows.timeColumn())) {
                rows.passOverField(header.names().get(count));
                if (rows.keepsText()) {
                    rows.mention(new String(text, from, to - from));
                }
            }
        }

        @Override
        protected Boolean buildRecord() {
            return true;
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
    }
}
