package io.surety.server.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits CSV that is ASCII with commas, and has no quotes, padding or gaps. Opening a parser costs more than such a message. */
final class PlainCsv {
    private static final Pattern HEADER = Pattern.compile("(\\w[\\w,]*+)\\r?\\n");
    private static final int MAX_HEADER_BYTES = 1024;

    /** By byte. Quotes, other separators and a note that names one change how a text is split. */
    private static final boolean[] IN_FIELD = new boolean[256];

    static {
        for (char each = ' '; each <= '~'; each++) {
            IN_FIELD[each] = ",\";|=".indexOf(each) < 0;
        }
    }

    private final PlainRows rows;
    private final RowBuilder names;
    private final Map<MappedMessages, int[]> columnsByMapping = new HashMap<>();
    private final char[] field = new char[256];
    private byte[] lastHeader = {};
    private int[] lastColumns = {};

    PlainCsv(PlainRows rows, RowBuilder names) {
        this.rows = rows;
        this.names = names;
    }

    /** With a header. */
    boolean read(byte[] text, int from, int to) {
        int length = lastHeader.length;
        if (length == 0 || !Arrays.equals(lastHeader, 0, length, text, from, Math.min(to, from + length))) {
            Matcher header = HEADER.matcher(new String(text, from, Math.min(to - from, MAX_HEADER_BYTES), ISO_8859_1));
            if (!header.lookingAt()) {
                return false;
            }
            lastColumns = CsvHeader.of(List.of(header.group(1).split(",", -1)), names, false)
                    .columnOfField();
            lastHeader = Arrays.copyOfRange(text, from, from + header.end());
        }
        return readRows(null, lastColumns, text, from + lastHeader.length, to);
    }

    boolean read(MappedMessages mapping, byte[] text, int from, int to) {
        int[] columns = columnsByMapping.computeIfAbsent(
                mapping,
                same -> CsvHeader.of(same.csvFields(), same.newRows(same.someTopic()), true)
                        .columnOfField());
        return readRows(mapping, columns, text, from, to);
    }

    private boolean readRows(@Nullable MappedMessages mapping, int[] columns, byte[] text, int from, int to) {
        int at = from;
        while (at < to) {
            if (!rows.begin(mapping)) {
                return false;
            }
            for (int index = 0; index < columns.length; index++) {
                int length = 0;
                for (int most = Math.min(field.length, to - at);
                        length < most && IN_FIELD[text[at + length] & 0xFF];
                        length++) {
                    field[length] = (char) text[at + length];
                }
                at += length;
                boolean last = index == columns.length - 1;
                at += last && at < to && text[at] == '\r' ? 1 : 0;
                int after = at < to ? text[at++] : '\n';
                if (after != (last ? '\n' : ',')
                        || length == 0
                        || field[0] == ' '
                        || field[length - 1] == ' '
                        || columns[index] == CsvHeader.PART_OF_TIME
                        || !rows.set(columns[index], field, 0, length)) {
                    return false;
                }
            }
        }
        return true;
    }
}
