package io.surety.text;

import static io.surety.text.Excerpts.quoted;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Spaces;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects fields into rows and rows into chunks, whatever the format. */
final class RowBuilder {
    static final int IGNORED = -1;

    /** In place of a table's time, it asks for the table's clock. */
    private static final String NOW = "now";

    // After this many, details leave out the value, so that rows with one cause form one run and replies stay small.
    private static final int INVALID_ROWS_QUOTED = 1000;
    private static final int FREE_RESTARTS = 20_000;
    private static final int LINES_PER_RESTART = 100;
    private static final int CHARS_PER_RESTART = 1 << 14;

    private static final int MIN_CAPACITY = 16;
    private static final int MAX_FIRST_CAPACITY = 1 << 14;
    /** A guess that is a little low, since growing a chunk costs more than room to spare. */
    private static final int BYTES_PER_FIELD = 5;

    private final StreamSchema schema;
    private final TextOptions options;
    private final FieldParser parser;
    private final Map<String, Integer> columnsByName = new HashMap<>();
    private final char[][] constants;
    private final boolean anySupplied;
    private boolean keepText;
    /** For each column, the value of {@link #begun} when it was last filled. */
    private final long[] filledIn;

    private final KeptText kept;
    private final int timeColumn;
    private final RepeatedTimes.@Nullable Placer placer;

    /** Where constants are parsed to be checked. A device's topic brings new ones with each message. */
    private @Nullable ReadingBatch trial;

    private DecimalMarks marks;
    private boolean reusesArrays;
    private int lastChunkRows;
    private boolean takesUndated;
    private @Nullable PipeDoubts pipe;
    private long sequence;
    private long lastSequence;
    private ReadingBatch readings;
    private int[] rowOfReading;
    private long[] lineOfRow;
    private List<Verdicts.Run> invalid = new ArrayList<>();
    private List<List<String>> textOfRow = new ArrayList<>();
    private int rows;
    private long rowsBeforeChunk;
    private int reading;
    private long begun;
    private int filled;
    private boolean open;
    private @Nullable String unknownField;
    private String setAsideBefore = "";
    private @Nullable String problem;
    private int quotedValues;
    private long restarts;
    // The last detail with no value in it, which the next row often shares.
    private int lastColumn;
    private String lastPredicate = "";
    private String lastDetail = "";

    /** @param textBytes about how long the text is, or 0 if that is not known */
    RowBuilder(StreamSchema schema, TextOptions options, long textBytes) {
        this(schema, options, textBytes, new DecimalMarks(options.decimalMark(), null, schema), null);
    }

    /** For messages, each of which begins with {@link #restart}. */
    RowBuilder(StreamSchema schema, TextOptions options, @Nullable LiveHour hour) {
        this(schema, options, 0, new DecimalMarks(options.decimalMark(), null, schema), hour);
    }

    RowBuilder(
            StreamSchema schema,
            TextOptions options,
            long textBytes,
            DecimalMarks marks,
            RepeatedTimes.@Nullable Placer placer) {
        this.schema = schema;
        this.options = options;
        int columns = schema.columns().size();
        parser = new FieldParser(schema, options, marks, placer != null);
        makeRoom((int) Math.min(textBytes / BYTES_PER_FIELD / columns, MAX_FIRST_CAPACITY));
        filledIn = new long[columns];
        kept = new KeptText(columns);
        keepText = options.keepText();
        timeColumn = schema.timeColumn();
        this.marks = marks;
        this.placer = placer;
        constants = new char[columns][];
        for (int column = 0; column < columns; column++) {
            columnsByName.put(name(column).toLowerCase(Locale.ROOT), column);
        }
        if (options.autoSequence() && schema.sequenceColumn() < 0) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "auto-sequence needs a stream with a sequence column");
        }
        options.constants().forEach(this::setConstant);
        anySupplied = options.autoSequence() || !options.constants().isEmpty();
    }

    /** The column that a field of this name fills, or {@link #IGNORED}. Case and outer spaces do not matter. */
    int column(String name) {
        Integer column = columnsByName.get(name);
        return column != null ? column : columnsByName.getOrDefault(name.strip().toLowerCase(Locale.ROOT), IGNORED);
    }

    /** Whether a field of this name is not limited to a number or a time. */
    boolean takesAnyText(String name) {
        return takesAnyText(column(name));
    }

    boolean takesAnyText(int column) {
        return column == IGNORED || schema.columns().get(column).type().equals(ColumnType.VARCHAR);
    }

    String name(int column) {
        return schema.columns().get(column).name();
    }

    int timeColumn() {
        return timeColumn;
    }

    /** See {@link DecimalMarks#separatedBy}. */
    void separatedBy(char separator) {
        marks.separatedBy(separator);
    }

    /** Another for the same stream and options, on which lines can be tried. */
    RowBuilder scratch() {
        return new RowBuilder(schema, options, 0).takingUndated(takesUndated);
    }

    /** Those of the row that has been begun; empty if it is invalid. */
    List<Object> values() {
        return problem != null || !unfilled().isEmpty()
                ? List.of()
                : readings.valuesOf(reading, IntStream.range(0, columnCount()));
    }

    int columnCount() {
        return filledIn.length;
    }

    /** Whether the options fill this column, so that the rows must not. */
    boolean supplied(int column) {
        return constants[column] != null || (options.autoSequence() && column == schema.sequenceColumn());
    }

    /** Whether rows with no time get {@link Chunk#UNDATED}. */
    RowBuilder takingUndated(boolean takes) {
        takesUndated = takes;
        return this;
    }

    /** Has {@link #end} fail at a row that contradicts how the earlier ones were read. */
    RowBuilder ofPipe() {
        pipe = new PipeDoubts(schema, options, marks);
        return this;
    }

    boolean mayBeUndated(int column) {
        return column == timeColumn && takesUndated;
    }

    int rows() {
        return rows;
    }

    /** Begins another text, which must be taken as one chunk. That overwrites the arrays of the last. */
    void restart(DecimalMarks ofNextText) {
        marks = ofNextText;
        parser.restart(marks);
        reusesArrays = true;
        readings.truncate(0);
        invalid.clear();
        textOfRow.clear();
        rows = 0;
        open = false;
        quotedValues = 0;
        restarts = 0;
        lastSequence = 0;
    }

    void begin(long line) {
        if (lineOfRow.length == 0) {
            makeRoom(Math.max(MIN_CAPACITY, lastChunkRows));
        } else if (rows == lineOfRow.length) {
            lineOfRow = Arrays.copyOf(lineOfRow, 2 * rows);
            rowOfReading = Arrays.copyOf(rowOfReading, lineOfRow.length);
        }
        begun++;
        open = true;
        lineOfRow[rows] = line;
        reading = readings.addRow();
        rowOfReading[reading] = rows;
        problem = null;
        filled = 0;
        unknownField = null;
        if (keepText) {
            kept.clear();
        }
        setAsideBefore = "";
        if (anySupplied) {
            setSupplied(line);
        }
    }

    private void setSupplied(long line) {
        for (int column = 0; column < constants.length; column++) {
            if (constants[column] != null) {
                set(column, constants[column], 0, constants[column].length);
            }
        }
        if (options.autoSequence()) {
            // An array may have many rows on one line.
            sequence = Math.max(line, lastSequence + 1);
            char[] number = Long.toString(sequence).toCharArray();
            set(schema.sequenceColumn(), number, 0, number.length);
        }
    }

    void set(int column, char[] text, int from, int to) {
        String cause = parser.parse(text, from, to, readings, reading, column);
        if (cause != null && mayBeUndated(column) && NOW.equals(new String(text, from, to - from))) {
            readings.longs(timeColumn)[reading] = Chunk.UNDATED;
            cause = null;
        } else if (cause == null && mayBeUndated(column) && readings.longs(column)[reading] == Chunk.UNDATED) {
            cause = "is out of range";
        }
        if (cause != null || filledIn[column] == begun || keepText) {
            note(column, text, from, to, cause);
        }
        filledIn[column] = begun;
        filled++;
    }

    /** As {@link #set}, for a text that is known to have nothing but a sign, digits and a point. See {@link Numbers#parsePlain}. */
    void setNumber(int column, char[] text, int from, int to, long digits, int markAt) {
        if (keepText
                || filledIn[column] == begun
                || !parser.parsePlain(text, from, to, digits, markAt, readings.longs(column), reading, column)) {
            set(column, text, from, to);
        } else {
            filledIn[column] = begun;
            filled++;
        }
    }

    /** If not, a row that leaves it out has null there, whatever else it has: its sender may be older than the column. */
    boolean requires(int column) {
        return column < schema.requiredColumns();
    }

    boolean mayBeNull(int column) {
        return column != IGNORED && schema.mayBeNull(column);
    }

    void setNull(int column) {
        set(column, new char[0], 0, 0);
    }

    /** The field was {@code \N} with no quotes. Database exports write null so, but to other programs it is text. */
    void doubtExportedNull(int column) {
        if (column >= 0 && mayBeNull(column)) {
            fail(
                    column,
                    "\\N " + Chunk.TWO_WAYS
                            + ", as a database's null or as text: empty the field for a null, or put it in double quotes");
        }
    }

    /** Notes a field that names no column. It may be one under another name, so no null or time is then assumed. */
    void passOverField(String name) {
        unknownField = name;
    }

    boolean keepsText() {
        return keepText;
    }

    /** See {@link KeptText#mention}. */
    void mention(String text) {
        kept.mention(text);
    }

    /** The text is a file of refused rows. */
    void expectSetAside() {
        keepText = true;
    }

    /** Takes what an earlier load set aside from this row. */
    void takeSetAside(String text) {
        setAsideBefore = text;
    }

    private void checkAgainstSetAside() {
        kept.setAside(setAsideBefore);
        for (int column = 0; column < columnCount(); column++) {
            String text = kept.get(column);
            if (text.isEmpty() && mayBeNull(column)) {
                fail(
                        column,
                        "is empty beside " + Chunk.SET_ASIDE + ": fill it in, or empty that too if it has no value");
            } else if (!takesAnyText(column) && marks.needsContext(text) && setAsideBefore.contains(text)) {
                fail(column, quoted(text) + " " + DecimalMarks.TWO_WAYS);
            }
        }
    }

    private void note(int column, char[] text, int from, int to, @Nullable String cause) {
        boolean twice = filledIn[column] == begun;
        if (keepText) {
            keep(column, new String(text, from, to - from), twice, cause);
        }
        if (twice) {
            fail(column, "is given twice");
        } else if (cause != null && problem == null) {
            boolean quote = from < to && quotedValues < INVALID_ROWS_QUOTED;
            quotedValues += quote ? 1 : 0;
            fail(column, quote ? quoted(new String(text, from, to - from)) + " " + cause : cause);
        }
    }

    private void keep(int column, String text, boolean twice, @Nullable String cause) {
        if (twice || Decoding.lostBytes(text)) {
            kept.mention(kept.get(column));
            kept.setAside(text);
            kept.put(column, "");
        } else {
            kept.put(column, takesAnyText(column) ? text : marks.ungrouped(text));
            if (DecimalMarks.TWO_WAYS.equals(cause)) {
                kept.setAside(text);
            }
        }
    }

    /** Makes the row invalid for a field that has no text to put in its column. */
    void refuse(int column, String predicate) {
        filledIn[column] = begun;
        kept.setAside("");
        fail(column, predicate);
    }

    /** Makes the row invalid, unless it already is. */
    private void fail(int column, String predicate) {
        if (problem == null) {
            if (column != lastColumn || !predicate.equals(lastPredicate)) {
                lastColumn = column;
                lastPredicate = predicate;
                lastDetail = "column " + name(column) + ": " + predicate;
            }
            problem = lastDetail;
        }
    }

    /** Makes the row invalid for its shape, which explains any bad field too. Its fields mean nothing, so its line is kept. */
    void refuseRow(String cause, String line) {
        problem = cause;
        kept.clear();
        kept.setAside(line);
    }

    /**
     * Counts a line after which a new parser must start, which costs as much as a hundred rows. Past an allowance, a text
     * with more than one in a hundred is refused whole.
     */
    void countRestart(long line, int charsReread, String cause) {
        restarts += 1 + charsReread / CHARS_PER_RESTART;
        if (restarts > FREE_RESTARTS + line / LINES_PER_RESTART) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST, "cannot read on from line " + line + ", which is one of many: " + cause);
        }
    }

    /** The names of the required columns that the row has not filled so far, with commas between them. */
    String unfilled() {
        StringJoiner names = new StringJoiner(", ");
        for (int column = 0; column < schema.requiredColumns(); column++) {
            if (filledIn[column] != begun) {
                names.add(name(column));
            }
        }
        return names.toString();
    }

    void end() {
        if (!setAsideBefore.isEmpty()) {
            checkAgainstSetAside();
        }
        for (int column = 0; filled < columnCount() && requires(column); column++) {
            if (filledIn[column] != begun) {
                fillMissing(column);
            }
        }
        String doubt = problem == null && placer != null
                ? placer.place(readings, reading, rowsBeforeChunk + rows, parser.times.repeatMs())
                : null;
        if (doubt != null) {
            fail(timeColumn, doubt);
        }
        if (pipe != null) {
            pipe.checkMarks(lineOfRow[rows]);
            if (problem == null && placer != null && parser.times.repeatMs() != 0) {
                pipe.checkOrder(lineOfRow[rows], readings, reading);
            }
        }
        if (problem != null) {
            readings.truncate(reading);
            invalid.add(new Verdicts.Run(rows, rows, Verdict.INVALID, problem));
        }
        if (options.keepText()) {
            textOfRow.add(kept.toList());
        }
        lastSequence = sequence;
        open = false;
        rows++;
    }

    private void fillMissing(int column) {
        if (mayBeUndated(column) && unknownField != null) {
            refuse(
                    column,
                    "is missing beside the field " + quoted(unknownField) + ", which names no column, so the row "
                            + Chunk.TWO_WAYS + ": if a field holds its time, name that " + name(column)
                            + ", and otherwise use the option set " + name(column) + "=" + NOW);
        } else if (mayBeUndated(column)) {
            readings.longs(timeColumn)[reading] = Chunk.UNDATED;
            kept.put(column, NOW);
            filled++;
        } else if (!mayBeNull(column)) {
            fail(column, "is missing");
        } else if (unknownField != null) {
            refuse(column, "is missing beside a field that names no column; write null if it has no value");
        } else {
            setNull(column);
        }
    }

    /** Drops the row that has been begun, if any. */
    void cancel() {
        if (open) {
            readings.truncate(reading);
            open = false;
        }
    }

    /** A row that has been begun moves to the next chunk. */
    Chunk takeChunk() {
        Chunk chunk = new Chunk(readings, rowOfReading, invalid, lineOfRow, textOfRow);
        if (open) {
            makeRoom(Math.max(MIN_CAPACITY, rows));
            readings.addRow(chunk.readings(), reading);
            chunk.readings().truncate(reading);
            lineOfRow[0] = chunk.lineOfRow()[rows];
            reading = 0;
        } else if (!reusesArrays) {
            makeRoom(0);
        }
        lastChunkRows = rows;
        invalid = new ArrayList<>();
        textOfRow = new ArrayList<>();
        rowsBeforeChunk += rows;
        rows = 0;
        return chunk;
    }

    private void makeRoom(int capacity) {
        readings = new ReadingBatch(schema, capacity);
        rowOfReading = new int[capacity];
        lineOfRow = new long[capacity];
    }

    void setConstant(String name, String given) {
        String value = Spaces.strip(given);
        int column = column(name);
        if (column == IGNORED) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "the stream has no column " + quoted(name) + " to set");
        }
        constants[column] = value.toCharArray();
        if (schema.ofTable() && column == timeColumn && value.equals(NOW)) {
            return;
        }
        // It comes from a topic, an address or a command line.
        trial = trial != null ? trial : new ReadingBatch(schema, 1);
        String cause = Decoding.mayHaveLostBytes(value)
                ? "has U+FFFD, which here may stand for bytes that are not text"
                : parser.parse(value.toCharArray(), 0, value.length(), trial, 0, column);
        if (cause != null) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "column " + name + ": " + quoted(value) + " " + cause);
        }
    }
}
