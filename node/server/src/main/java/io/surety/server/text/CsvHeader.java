package io.surety.server.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.StringTokenizer;

/**
 * Which column each field fills.
 *
 * @param namedFields the fields up to the last one with a name, which every row must have
 */
record CsvHeader(int[] columnOfField, int namedFields) {
    /** In place of a column, for a field that is joined to the time's next one. */
    static final int PART_OF_TIME = -2;

    private static final String OTHER_SEPARATORS = ";\t| ";

    /**
     * The separator at which a text's first line splits into the most names of columns. With no header, it is the one
     * that gives as many fields as the option names. A comma wins a tie.
     */
    static char separatorOf(String line, List<String> columns, RowBuilder rows) {
        char best = ',';
        for (int index = 0; index < OTHER_SEPARATORS.length(); index++) {
            char other = OTHER_SEPARATORS.charAt(index);
            if (line.indexOf(other) >= 0 && fit(line, other, columns, rows) > fit(line, best, columns, rows)) {
                best = other;
            }
        }
        return best;
    }

    private static int fit(String line, char separator, List<String> columns, RowBuilder rows) {
        if (columns.isEmpty()) {
            return knownNames(line, separator, rows);
        }
        return separator != ' '
                        && line.chars().filter(each -> each == separator).count() + 1 == columns.size()
                ? 1
                : 0;
    }

    private static int knownNames(String line, char separator, RowBuilder rows) {
        int known = 0;
        for (StringTokenizer names = new StringTokenizer(line, separator + "\""); names.hasMoreTokens(); ) {
            known += rows.column(names.nextToken()) == RowBuilder.IGNORED ? 0 : 1;
        }
        // A title may hold a name among its words.
        return separator == ' ' && known < 2 ? 0 : known;
    }

    static CsvHeader of(List<String> names, RowBuilder rows, boolean fromOption) {
        int[] columnOfField = new int[names.size()];
        Arrays.setAll(columnOfField, field -> rows.column(names.get(field)));
        for (int field = 0, previous = -1; fromOption && field < columnOfField.length; field++) {
            if (columnOfField[field] == rows.timeColumn()) {
                if (previous >= 0) {
                    columnOfField[previous] = PART_OF_TIME;
                }
                previous = field;
            }
        }
        String source = fromOption ? "the option columns" : "the header";
        List<String> missing = new ArrayList<>();
        for (int column = 0; column < rows.columnCount(); column++) {
            int count = rows.supplied(column) ? 1 : 0;
            for (int found : columnOfField) {
                count += found == column ? 1 : 0;
            }
            if (count > 1) {
                throw new SuretyException(
                        ErrorCode.BAD_REQUEST,
                        "column " + rows.name(column)
                                + (rows.supplied(column)
                                        ? " is filled by an option, but is also in "
                                        : " appears twice in ")
                                + source);
            } else if (count == 0) {
                missing.add(rows.name(column));
            }
        }
        if (!missing.isEmpty()) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    source + " " + RowBuilder.quoted(String.join(",", names)) + " lacks " + String.join(", ", missing)
                            + ": " + advice(names, columnOfField, fromOption));
        }
        int named = names.size();
        while (named > 1 && names.get(named - 1).isBlank()) {
            named--;
        }
        return new CsvHeader(columnOfField, named);
    }

    private static String advice(List<String> names, int[] columnOfField, boolean fromOption) {
        if (fromOption || Arrays.stream(columnOfField).anyMatch(column -> column != RowBuilder.IGNORED)) {
            return "name every field with the option columns (and skip=1 to pass over a header), or give a constant with the option set";
        }
        String start = names.getFirst().toLowerCase(Locale.ROOT);
        if (start.startsWith("pk\u0003\u0004")) {
            return "this is a workbook or a zip archive, so save or unpack it as CSV";
        } else if (start.startsWith("{") || start.startsWith("[")) {
            return "this looks like JSON, which is read as the format ndjson";
        }
        return "if this line is a title, pass over the lines above the header with the option skip;"
                + " if there is no header, name the fields with the option columns;"
                + " if its fields have an unusual separator, give that with the option separator";
    }
}
