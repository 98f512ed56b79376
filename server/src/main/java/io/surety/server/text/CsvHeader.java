package io.surety.server.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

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
        int[] columnOfField = names.stream().mapToInt(rows::column).toArray();
        String source = fromOption ? "the option columns" : "the header";
        List<String> missing = new ArrayList<>();
        for (int column = 0; column < rows.columnCount(); column++) {
            int wanted = column;
            long count = Arrays.stream(columnOfField)
                            .filter(found -> found == wanted)
                            .count()
                    + (rows.supplied(column) ? 1 : 0);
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
        int named = IntStream.range(0, names.size())
                        .filter(field -> !names.get(field).isBlank())
                        .max()
                        .orElse(0)
                + 1;
        return new CsvHeader(columnOfField, named);
    }

    private static String advice(List<String> names, int[] columnOfField, RowBuilder rows, boolean fromOption) {
        if (fromOption || Arrays.stream(columnOfField).anyMatch(column -> column != RowBuilder.IGNORED)) {
            return "name every field with the option columns (and skip=1 to pass over a header), or give a constant with the option set";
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
