package io.surety.protocol;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.protocol.bytes.PackedStrings;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Readings of one stream, column by column. Not thread-safe. */
public final class ReadingBatch {
    /** The most readings in one encoded batch. */
    public static final int MAX_ROWS = 1 << 17;

    /** The longest VARCHAR, in UTF-8 bytes. */
    public static final int MAX_TEXT_BYTES = 256;

    /** The first byte of a batch with ids in place of keys. Its numbers of rows and columns follow, as in the others. */
    public static final int NUMBERED_VERSION = 3;

    private static final int FORMAT_VERSION = 1;

    /** Of a table's batch in which some row has a rank. The ranks follow the columns. */
    private static final int RANKED_VERSION = 2;

    /** The digest of a null number. Unlike 0, it is not a likely value. */
    private static final long NULL_DIGEST = 0x9E3779B97F4A7C15L;

    /** One partition's share of a batch: its row i is row {@code sourceRows[i]} of the whole. */
    public record Part(int partition, ReadingBatch readings, int[] sourceRows) {}

    private final StreamSchema schema;
    private final int routingColumn;
    private final int requiredColumns;
    private final boolean[] isText;
    private final long[][] longs;
    private final String[][] strings;

    /** Of a table's rows, a bit for each number that is null. A null text is empty. */
    private long[] nulls = {};

    /** Empty until a row is given one. */
    private @Nullable Rank[] ranks = {};

    private int capacity;
    private int size;

    public ReadingBatch(StreamSchema schema, int expectedRows) {
        this.schema = schema;
        routingColumn = schema.keyColumns().getFirst();
        requiredColumns = schema.requiredColumns();
        int columns = schema.columns().size();
        isText = new boolean[columns];
        for (int column = 0; column < columns; column++) {
            isText[column] = schema.columns().get(column).type().kind() == ColumnType.Kind.VARCHAR;
        }
        // An array of two dimensions would be a slow call into the JVM.
        longs = new long[columns][];
        strings = new String[columns][];
        Arrays.fill(longs, new long[0]);
        Arrays.fill(strings, new String[0]);
        grow(expectedRows);
    }

    /** Why a batch cannot carry a text, completing a sentence that starts with it; null if it can. */
    public static @Nullable String problemWithText(String text) {
        if (text.length() > MAX_TEXT_BYTES / 3 && text.getBytes(StandardCharsets.UTF_8).length > MAX_TEXT_BYTES) {
            return "is longer than " + MAX_TEXT_BYTES + " bytes";
        }
        // UTF-8 would hold a question mark for it, which would merge different keys.
        for (int at = 0, code; at < text.length(); at += Character.charCount(code)) {
            code = text.codePointAt(at);
            if (code >= Character.MIN_SURROGATE && code <= Character.MAX_SURROGATE) {
                return "has half of a surrogate pair, which is not text";
            }
        }
        return null;
    }

    public StreamSchema schema() {
        return schema;
    }

    /** A row's key columns, boxed, for use in a map. */
    public List<Object> keyOf(int row) {
        return valuesOf(row, schema().keyColumns().stream().mapToInt(Integer::intValue));
    }

    public List<Object> valuesOf(int row, IntStream columns) {
        return columns.<Object>mapToObj(
                        column -> schema().columns().get(column).type().equals(ColumnType.VARCHAR)
                                ? strings(column)[row]
                                : longs(column)[row])
                .toList();
    }

    /** The time of its latest row, or Long.MIN_VALUE. */
    public long latestMs() {
        long[] timesMs = longs(schema.timeColumn());
        long latestMs = Long.MIN_VALUE;
        for (int row = 0; row < size; row++) {
            latestMs = Math.max(latestMs, timesMs[row]);
        }
        return latestMs;
    }

    /** The slides of its rows, each once. */
    public List<Long> slides() {
        return slidesOf(longs(schema.timeColumn()), size);
    }

    /** The {@link #slides} of an encoded batch. It decodes no column past the time, and so does not check them. */
    public static List<Long> slidesOf(StreamSchema schema, byte[] encoded) {
        ByteReader in = new ByteReader(encoded);
        long[] timesMs = new long[readRowCount(in)];
        var _ = in.getVarint();
        for (int column = 0; column <= schema.timeColumn(); column++) {
            if (schema.columns().get(column).type().kind() == ColumnType.Kind.VARCHAR) {
                PackedStrings.read(in, new String[timesMs.length], timesMs.length);
                continue;
            }
            for (int left = schema.isTableValue(column) ? 2 : 1; left > 0; left--) {
                PackedLongs.read(in, timesMs, 0, timesMs.length);
            }
        }
        return slidesOf(timesMs, timesMs.length);
    }

    /** Those of an encoded column of times. */
    public static List<Long> slidesOfColumn(ByteReader in, int rows) {
        long[] timesMs = new long[rows];
        PackedLongs.read(in, timesMs, 0, rows);
        return slidesOf(timesMs, rows);
    }

    private static List<Long> slidesOf(long[] timesMs, int rows) {
        Set<Long> slides = new LinkedHashSet<>();
        long last = Long.MIN_VALUE;
        for (int row = 0; row < rows; row++) {
            long slide = StreamSchema.slideOf(timesMs[row]);
            if (slide != last) {
                slides.add(slide);
                last = slide;
            }
        }
        return List.copyOf(slides);
    }

    public int size() {
        return size;
    }

    /** Adds a row, whose every required column the caller then sets, and returns its index. */
    public int addRow() {
        if (size == capacity) {
            grow(Math.max(16, Math.multiplyExact(capacity, 2)));
        }
        if (schema.ofTable()) {
            nulls[size] = 0;
        }
        fillWithNulls(size, size + 1);
        return size++;
    }

    /** In the columns that a sender may leave out. */
    private void fillWithNulls(int fromRow, int toRow) {
        for (int column = requiredColumns; column < isText.length; column++) {
            Arrays.fill(longs[column], fromRow, toRow, streamsNull());
        }
    }

    private long streamsNull() {
        return schema.kind() == StreamSchema.Kind.CODED ? 0 : NullCodes.NULL;
    }

    private boolean isSentInCodes(int column) {
        return column >= requiredColumns && schema.kind() != StreamSchema.Kind.CODED;
    }

    /** Adds a copy of another batch's row. */
    public void addRow(ReadingBatch from, int row) {
        int added = addRow();
        for (int column = 0; column < isText.length; column++) {
            copyCell(added, column, from, row);
        }
        if (from.hasRanks()) {
            setRank(added, from.rankOf(row));
        }
    }

    public void addRows(ReadingBatch from) {
        makeRoomFor(from.size);
        for (int column = 0; column < isText.length; column++) {
            if (isText[column]) {
                System.arraycopy(from.strings[column], 0, strings[column], size, from.size);
            }
            if (hasLongs(column)) {
                System.arraycopy(from.longs[column], 0, longs[column], size, from.size);
            }
        }
        if (schema.ofTable()) {
            System.arraycopy(from.nulls, 0, nulls, size, from.size);
        }
        for (int row = 0; from.hasRanks() && row < from.size; row++) {
            setRank(size + row, from.rankOf(row));
        }
        size += from.size;
    }

    /** Adds copies of the rows that {@code rows[first, first + count)} name, a column at a time. */
    public void addRows(ReadingBatch from, int[] rows, int first, int count) {
        makeRoomFor(count);
        for (int column = 0; column < isText.length; column++) {
            for (int index = 0; isText[column] && index < count; index++) {
                strings[column][size + index] = from.strings[column][rows[first + index]];
            }
            if (hasLongs(column)) {
                gather(from.longs[column], rows, first, count, longs[column], size);
            }
        }
        if (schema.ofTable()) {
            gather(from.nulls, rows, first, count, nulls, size);
        }
        for (int index = 0; from.hasRanks() && index < count; index++) {
            setRank(size + index, from.rankOf(rows[first + index]));
        }
        size += count;
    }

    private static void gather(long[] from, int[] rows, int first, int count, long[] to, int at) {
        for (int index = 0; index < count; index++) {
            to[at + index] = from[rows[first + index]];
        }
    }

    /** Sets a column's row i to row {@code rows[i]} of a column of another batch. Neither may be a table's. */
    public void fillColumn(int column, ReadingBatch from, int fromColumn, int[] rows) {
        if (isText[column]) {
            for (int row = 0; row < size; row++) {
                strings[column][row] = from.strings[fromColumn][rows[row]];
            }
        } else {
            for (int row = 0; row < size; row++) {
                longs[column][row] = from.longs[fromColumn][rows[row]];
            }
        }
    }

    /** Sets one value to that of another batch's row. */
    public void copyCell(int row, int column, ReadingBatch from, int fromRow) {
        if (isText[column]) {
            strings[column][row] = from.strings[column][fromRow];
        } else {
            longs[column][row] = from.longs[column][fromRow];
        }
        if (schema.isTableValue(column)) {
            longs[column][row] = from.longs[column][fromRow];
            markNull(row, column, from.nulls[fromRow] >>> column);
        }
    }

    /** Makes a value null. A text is also null if it is empty. */
    public void setNull(int row, int column) {
        if (!schema.mayBeNull(column)) {
            throw new IllegalArgumentException(
                    "only a table's values, and columns that are declared NULL, may be null");
        }
        if (column >= requiredColumns) {
            longs[column][row] = streamsNull();
        } else if (isText[column]) {
            strings[column][row] = "";
        } else {
            longs[column][row] = NULL_DIGEST;
            markNull(row, column, 1);
        }
    }

    public boolean isNull(int row, int column) {
        if (column >= requiredColumns) {
            return longs[column][row] == streamsNull();
        }
        return schema.ofTable()
                && (isText[column]
                        ? strings[column][row].isEmpty()
                        : (nulls[row] >>> column & 1) != 0 && longs[column][row] == NULL_DIGEST);
    }

    /** Whether it is a table's row whose values are all null. */
    public boolean deletesKey(int row) {
        for (int column = 0; column < isText.length; column++) {
            // In this order, since a logged batch may lack its keys.
            if (schema.isTableValue(column) && !isNull(row, column)) {
                return false;
            }
        }
        return schema.ofTable();
    }

    /** False is sure: no row has a rank. */
    public boolean hasRanks() {
        return ranks.length > 0;
    }

    public @Nullable Rank rankOf(int row) {
        return hasRanks() ? ranks[row] : null;
    }

    public boolean isVoid(int row) {
        Rank rank = rankOf(row);
        return rank != null && rank.isVoid();
    }

    /** Only a table's rows have ranks. Copies of the row keep it. */
    public void setRank(int row, @Nullable Rank rank) {
        if (rank != null && !hasRanks()) {
            if (!schema.ofTable()) {
                throw new IllegalArgumentException("only a table's rows have ranks");
            }
            ranks = new Rank[capacity];
        }
        if (hasRanks()) {
            ranks[row] = rank;
        }
    }

    /** A copy of the rows that are not void, without their ranks. */
    public ReadingBatch inEffect() {
        ReadingBatch rows =
                select(IntStream.range(0, size).filter(row -> !isVoid(row)).toArray());
        rows.ranks = new Rank[0];
        return rows;
    }

    private boolean anyRanked() {
        return hasRanks() && Arrays.stream(ranks, 0, size).anyMatch(Objects::nonNull);
    }

    /** Writes nothing if no row has one. */
    public void writeRanks(ByteWriter out) {
        if (anyRanked()) {
            Rank.writeAll(out, ranks, size);
        }
    }

    /** Replaces a table's ranks by what {@link #writeRanks} wrote last of all. */
    public void readRanks(ByteReader in) {
        if (schema.ofTable()) {
            ranks = new Rank[in.remaining() > 0 ? capacity : 0];
            if (hasRanks()) {
                Rank.readAll(in, ranks, size);
            }
        }
    }

    private void markNull(int row, int column, long lowestBit) {
        nulls[row] = (nulls[row] & ~(1L << column)) | ((lowestBit & 1) << column);
    }

    /** Sets the number of rows, whose columns the caller then sets or reads. */
    public void resize(int rows) {
        if (rows > capacity) {
            grow(Math.max(rows, Math.min(MAX_ROWS, capacity * 2)));
        }
        int before = size;
        size = Objects.checkIndex(rows, capacity + 1);
        fillWithNulls(Math.min(before, size), size);
        dropRanksThrough(before);
    }

    /** Drops the rows from {@code size} on. */
    public void truncate(int size) {
        int before = this.size;
        this.size = Objects.checkIndex(size, before + 1);
        dropRanksThrough(before);
    }

    /** Drops all rows but some, which ascend. */
    public void keep(int[] rows) {
        int before = size;
        size = 0;
        addRows(this, rows, 0, rows.length);
        dropRanksThrough(before);
    }

    /** So that no row that is added finds a rank in its place. */
    private void dropRanksThrough(int oldSize) {
        if (hasRanks() && size < oldSize) {
            Arrays.fill(ranks, size, oldSize, null);
        }
    }

    /**
     * The live array behind a column that is not VARCHAR. It may be longer than the batch; adding a row may replace it. Once
     * decoded, a table's texts and nulls have digests here, by which a partition tells a duplicate from a conflict.
     * A stream's null is {@link NullCodes#NULL}.
     */
    public long[] longs(int column) {
        return longs[column];
    }

    /** The live array behind a VARCHAR column. */
    public String[] strings(int column) {
        return strings[column];
    }

    /** A row's sequence, or 0 if the stream has none. */
    public long sequenceOf(int row) {
        return schema.sequenceColumn() < 0 ? 0 : longs[schema.sequenceColumn()][row];
    }

    /** The hash that decides a row's partition. */
    public long hashOf(int row) {
        return isText[routingColumn]
                ? Routing.hashOf(strings[routingColumn][row])
                : Routing.hashOf(longs[routingColumn][row]);
    }

    /** The partition that a row belongs to, of so many equal ones. */
    public int partitionOf(int row, int partitionCount) {
        return Routing.equalRangeOf(hashOf(row), partitionCount);
    }

    /** Shares out the rows among so many equal partitions. */
    public List<Part> split(int partitionCount) {
        return split(IntStream.range(0, partitionCount).boxed().toList(), row -> partitionOf(row, partitionCount));
    }

    /**
     * Shares out the rows, in order, among the partitions that have any. See {@link Verdicts.Builder#scatter}.
     *
     * @param indexOfRow gives the index in {@code numbers} of a row's partition
     */
    public List<Part> split(List<Integer> numbers, IntUnaryOperator indexOfRow) {
        int partitionCount = numbers.size();
        int[] partitions = new int[size];
        int[] counts = new int[partitionCount];
        for (int row = 0; row < size; row++) {
            partitions[row] = indexOfRow.applyAsInt(row);
            counts[partitions[row]]++;
        }
        int[][] rows = new int[partitionCount][];
        Arrays.setAll(rows, partition -> new int[counts[partition]]);
        for (int row = size - 1; row >= 0; row--) {
            rows[partitions[row]][--counts[partitions[row]]] = row;
        }
        List<Part> parts = new ArrayList<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            if (rows[partition].length > 0) {
                parts.add(new Part(numbers.get(partition), select(rows[partition]), rows[partition]));
            }
        }
        return parts;
    }

    /** A copy of some rows. */
    public ReadingBatch select(int[] rows) {
        ReadingBatch selected = new ReadingBatch(schema, rows.length);
        selected.addRows(this, rows, 0, rows.length);
        return selected;
    }

    /** A copy with its rows in the order of time and sequence. */
    public ReadingBatch inTimeOrder() {
        long[] timesMs = longs(schema.timeColumn());
        return select(IntStream.range(0, size)
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(row -> timesMs[row]).thenComparingLong(this::sequenceOf))
                .mapToInt(Integer::intValue)
                .toArray());
    }

    /** Its rows as batches of at most {@link #MAX_ROWS}; none if it is empty. */
    public List<byte[]> encodeInParts() {
        return IntStream.iterate(0, from -> from < size, from -> from + MAX_ROWS)
                .mapToObj(from -> select(IntStream.range(from, Math.min(size, from + MAX_ROWS))
                                .toArray())
                        .encode())
                .toList();
    }

    /** The form in which readings travel to their partition. */
    public byte[] encode() {
        if (size > MAX_ROWS) {
            throw new IllegalStateException("a batch holds at most " + MAX_ROWS + " readings, not " + size);
        }
        ByteWriter out = new ByteWriter(64 + size * 5);
        out.putByte(anyRanked() ? RANKED_VERSION : FORMAT_VERSION)
                .putVarint(size)
                .putVarint(isText.length);
        for (int column = 0; column < isText.length; column++) {
            writeColumn(out, column);
        }
        writeRanks(out);
        return out.toBytes();
    }

    public void writeColumn(ByteWriter out, int column) {
        if (isText[column]) {
            PackedStrings.write(out, strings[column], size);
        } else if (schema.isTableValue(column)) {
            long[] values = new long[size];
            Arrays.setAll(values, row -> isNull(row, column) ? 0 : longs[column][row]);
            PackedLongs.write(out, values, 0, size);
            Arrays.setAll(values, row -> isNull(row, column) ? 1 : 0);
            PackedLongs.write(out, values, 0, size);
        } else {
            writeNumbers(out, column, 0, size);
        }
    }

    /** Some rows of a column that is neither text nor a table's value. */
    public void writeNumbers(ByteWriter out, int column, int from, int count) {
        if (isSentInCodes(column)) {
            long[] codes = new long[count];
            Arrays.setAll(codes, row -> NullCodes.codeOf(longs[column][from + row]));
            PackedLongs.write(out, codes, 0, count);
        } else {
            PackedLongs.write(out, longs[column], from, count);
        }
    }

    /** Replaces a column by what {@link #writeColumn} wrote for a batch of this size. One that may be left out is null if no bytes are left. */
    public void readColumn(ByteReader in, int column) {
        if (isText[column]) {
            PackedStrings.read(in, strings[column], size);
        } else {
            readNumbers(in, column, 0, size);
        }
        if (schema.isTableValue(column) && isText[column]) {
            for (int row = 0; row < size; row++) {
                longs[column][row] = Routing.digestOf(strings[column][row]);
            }
        } else if (schema.isTableValue(column)) {
            readNulls(in, column);
        }
    }

    /** Likewise undoes {@link #writeNumbers}. */
    public void readNumbers(ByteReader in, int column, int from, int count) {
        if (column >= requiredColumns && in.remaining() == 0) {
            Arrays.fill(longs[column], from, from + count, streamsNull());
            return;
        }
        PackedLongs.read(in, longs[column], from, count);
        for (int row = from; isSentInCodes(column) && row < from + count; row++) {
            longs[column][row] = NullCodes.valueOf(longs[column][row]);
        }
    }

    private void readNulls(ByteReader in, int column) {
        long[] flags = new long[size];
        PackedLongs.read(in, flags, 0, size);
        for (int row = 0; row < size; row++) {
            markNull(row, column, 0);
            if (flags[row] != 0) {
                setNull(row, column);
            }
        }
    }

    /** Throws {@link MalformedBytesException} unless the bytes are a batch of this schema. Values are not checked. */
    public static ReadingBatch decode(StreamSchema schema, byte[] encoded) {
        ReadingBatch batch = new ReadingBatch(schema, 0);
        batch.load(encoded);
        return batch;
    }

    /** Like {@link #decode}, but replaces this batch's rows and reuses its arrays. They mean nothing if it throws. */
    public void load(byte[] encoded) {
        ByteReader in = new ByteReader(encoded);
        int rows = readRowCount(in);
        long columns = in.getVarint();
        if (encoded[0] == NUMBERED_VERSION) {
            throw new MalformedBytesException("it has ids in place of keys");
        } else if (columns < requiredColumns || columns > isText.length) {
            throw new MalformedBytesException("it has " + columns + " columns, but the stream has " + isText.length);
        }
        resize(rows);
        for (int column = 0; column < isText.length; column++) {
            if (column >= requiredColumns && rows > 0 && (column < columns) != (in.remaining() > 0)) {
                throw new MalformedBytesException("its bytes are not those of " + columns + " columns");
            }
            readColumn(in, column);
        }
        if (encoded[0] == RANKED_VERSION && (!schema.ofTable() || in.remaining() == 0)) {
            throw new MalformedBytesException("only a table's batch with ranks has format version " + RANKED_VERSION);
        } else if (encoded[0] == RANKED_VERSION || in.remaining() == 0) {
            readRanks(in);
        }
        if (in.remaining() > 0) {
            throw new MalformedBytesException(in.remaining() + " bytes follow its last column");
        }
    }

    /** How many readings an encoded batch declares, without decoding them. */
    public static int rowCount(byte[] encoded) {
        return readRowCount(new ByteReader(encoded));
    }

    /** How many columns an encoded batch declares, or 0 if its first bytes are malformed. */
    public static long columnCount(byte[] encoded) {
        try {
            ByteReader in = new ByteReader(encoded);
            var _ = readRowCount(in);
            return in.getVarint();
        } catch (MalformedBytesException _) {
            return 0;
        }
    }

    private static int readRowCount(ByteReader in) {
        int version = in.getByte();
        if (version < FORMAT_VERSION || version > NUMBERED_VERSION) {
            throw new MalformedBytesException(
                    "its format version is " + version + ", not " + FORMAT_VERSION + " to " + NUMBERED_VERSION);
        }
        return in.getCount(MAX_ROWS);
    }

    private void makeRoomFor(int moreRows) {
        if (size + moreRows > capacity) {
            grow(Math.max(size + moreRows, Math.multiplyExact(capacity, 2)));
        }
    }

    private void grow(int newCapacity) {
        for (int column = 0; column < isText.length; column++) {
            if (isText[column]) {
                strings[column] = Arrays.copyOf(strings[column], newCapacity);
            }
            if (hasLongs(column)) {
                longs[column] = Arrays.copyOf(longs[column], newCapacity);
            }
        }
        nulls = schema.ofTable() ? Arrays.copyOf(nulls, newCapacity) : nulls;
        ranks = hasRanks() ? Arrays.copyOf(ranks, newCapacity) : ranks;
        capacity = newCapacity;
    }

    private boolean hasLongs(int column) {
        return !isText[column] || schema.isTableValue(column);
    }
}
