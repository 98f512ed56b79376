package io.surety.server.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Which column each field fills.
 *
 * @param namedFields the fields up to the last one with a name, which every row must have
 */
record CsvHeader(int[] columnOfField, int namedFields) {
    private static final List<Map.Entry<String, String>> SEPARATORS = List.of(
            Map.entry(";", "semicolon (and decimal-comma, if numbers are written as 1,5)"),
            Map.entry("\t", "tab"),
            Map.entry("|", "|"),
            Map.entry(",", ","),
            Map.entry(" ", "space"));

    static CsvHeader of(List<String> names, RowBuilder rows, boolean fromOption) {
        int[] columnOfField = new int[names.size()];
        Arrays.setAll(columnOfField, field -> rows.column(names.get(field)));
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
                            + ": " + advice(names, columnOfField, rows, fromOption));
        }
        int named = names.size();
        while (named > 1 && names.get(named - 1).isBlank()) {
            named--;
        }
        return new CsvHeader(columnOfField, named);
    }

    private static String advice(List<String> names, int[] columnOfField, RowBuilder rows, boolean fromOption) {
        if (fromOption || Arrays.stream(columnOfField).anyMatch(column -> column != RowBuilder.IGNORED)) {
            return "name every field with the option columns (and skip=1 to pass over a header), or give a constant with the option set";
        }
        String start = names.getFirst().toLowerCase(Locale.ROOT);
        if (start.startsWith("pk\u0003\u0004")) {
            return "this is a workbook or a zip archive, so save or unpack it as CSV";
        } else if (start.startsWith("{") || start.startsWith("[")) {
            return "this looks like JSON, which is read as the format ndjson, with one object on each line";
        } else if (start.startsWith("sep=")) {
            return "this line is a note to a spreadsheet, so use the options skip=1 and separator";
        }
        for (Map.Entry<String, String> separator : SEPARATORS) {
            long known = Pattern.compile(separator.getKey(), Pattern.LITERAL)
                    .splitAsStream(String.join(",", names).replace("\"", ""))
                    .filter(name -> rows.column(name) != RowBuilder.IGNORED)
                    .count();
            if (known > 1) {
                return "its fields have another separator, so use the option separator=" + separator.getValue();
            }
        }
        return "if this line is a title, pass over the lines above the header with the option skip;"
                + " if there is no header, name the fields with the option columns";
    }
}
