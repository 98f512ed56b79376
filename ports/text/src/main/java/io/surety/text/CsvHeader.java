package io.surety.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.StringTokenizer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which column each field fills.
 *
 * @param namedFields the fields up to the last one that every row must have
 */
record CsvHeader(List<String> names, int[] columnOfField, int namedFields) {
    /** In place of a column, for a field that is joined to the time's next one. */
    static final int PART_OF_TIME = -2;
    /** In place of a column, for {@link Chunk#SET_ASIDE}. */
    static final int SET_ASIDE = -3;

    static final String LOOKS_LIKE_JSON =
            "this looks like JSON, which is read with the option format ndjson, or as application/x-ndjson";

    private static final Pattern JSON_START = Pattern.compile("\\s*(\\[\\s*)?\\{\\s*(\"|$)");
    private static final char[] OTHER_SEPARATORS = {';', '\t', '|', ' '};
    private static final Pattern QUOTED = Pattern.compile("\"[^\"]*+\"");
    private static final Pattern DECIMAL_COMMA = Pattern.compile("\\s*[+-]?\\d+,\\d+\\s*");

    /**
     * The separator at which a text's first line splits into the most names of columns; a comma wins a tie. With no
     * header, it is the one that gives as many fields as the option names.
     */
    static char separatorOf(String line, TextOptions options, RowBuilder rows) {
        if (!options.columns().isEmpty()) {
            return separatorOfRow(QUOTED.matcher(line).replaceAll("quoted"), options, rows);
        }
        char best = ',';
        for (char other : OTHER_SEPARATORS) {
            if (line.indexOf(other) >= 0 && knownNames(line, other, rows) > knownNames(line, best, rows)) {
                best = other;
            }
        }
        return best;
    }

    static boolean opensJsonObject(@Nullable String line) {
        return line != null && JSON_START.matcher(line).lookingAt();
    }

    /** The columns of the leading fields that each fill one. */
    int[] leadingColumns() {
        int count = 0;
        while (count < columnOfField.length && columnOfField[count] >= 0) {
            count++;
        }
        return Arrays.copyOf(columnOfField, count);
    }

    /** Advice for a row with too few fields, if another separator would give it as many. */
    static String otherSeparatorIn(String row, char separator) {
        for (char other : new char[] {';', '\t', '|', ','}) {
            if (other != separator && count(row, other) >= Math.max(1, count(row, separator))) {
                return ": it has " + (count(row, other) + 1) + " at " + (other == '\t' ? "tabs" : "'" + other + "'")
                        + ", so use the option separator, and name every field";
            }
        }
        return "";
    }

    private static long count(String text, char wanted) {
        return text.chars().filter(each -> each == wanted).count();
    }

    /**
     * Of those that give enough fields, if only for an older sender, the one that leaves the others in texts. A count alone
     * cannot tell, since a text may hold any number of them.
     */
    private static char separatorOfRow(String row, TextOptions options, RowBuilder rows) {
        int all = options.columns().size();
        int fewest = Math.max(2, fieldsOfOldestSender(options.columns(), rows));
        List<Character> enough = Stream.of(',', ';', '\t', '|')
                .filter(each -> each != ',' || options.decimalMark() != TextOptions.DecimalMark.COMMA)
                .filter(each -> count(row, each) + 1 >= fewest && count(row, each) < all)
                .toList();
        List<Character> fitting = enough.stream()
                .filter(each ->
                        enough.stream().allMatch(other -> mayLieInFields(other, split(row, each), options, rows)))
                .toList();
        if (fitting.size() < 2) {
            return (fitting.isEmpty() ? enough : fitting)
                    .stream()
                            .max(Comparator.comparingLong(each -> count(row, each)))
                            .orElse(',');
        } else if (fitting.contains(',')
                && count(row, ',') == all - 1
                && fitting.stream().skip(1).allMatch(other -> hasCommaInText(split(row, other)))) {
            // Among texts alone nothing could tell, and commas are the default.
            return ',';
        }
        throw new SuretyException(
                ErrorCode.BAD_REQUEST,
                "the first row " + Excerpts.quoted(row) + " " + Chunk.TWO_WAYS
                        + ", since more than one mark may separate its fields:"
                        + " use the option separator, or put the text in quotes");
    }

    private static List<String> split(String row, char separator) {
        return Stream.of(row.split(Pattern.quote(String.valueOf(separator)), -1))
                .map(String::strip)
                .toList();
    }

    private static boolean mayLieInFields(char mark, List<String> fields, TextOptions options, RowBuilder rows) {
        boolean mayBeDecimal = mark == ',' && options.decimalMark() != TextOptions.DecimalMark.POINT;
        return IntStream.range(0, fields.size())
                .allMatch(field -> fields.get(field).indexOf(mark) < 0
                        || rows.takesAnyText(options.columns().get(field))
                        || (mayBeDecimal
                                && DECIMAL_COMMA.matcher(fields.get(field)).matches()));
    }

    private static boolean hasCommaInText(List<String> fields) {
        return fields.stream()
                .anyMatch(field ->
                        field.contains(",") && !DECIMAL_COMMA.matcher(field).matches());
    }

    private static int knownNames(String line, char separator, RowBuilder rows) {
        int known = 0;
        for (StringTokenizer names = new StringTokenizer(line.replace("\"", ""), String.valueOf(separator));
                names.hasMoreTokens(); ) {
            known += rows.column(names.nextToken()) == RowBuilder.IGNORED ? 0 : 1;
        }
        // A title may hold a name among its words.
        return separator == ' ' && known < 2 ? 0 : known;
    }

    /** Whether a line has names of columns, and digits outside them, as a header does that rows have been run into. */
    static boolean mayHoldRows(List<String> names, RowBuilder rows) {
        return names.stream().anyMatch(name -> rows.column(name) != RowBuilder.IGNORED)
                && names.stream()
                        .anyMatch(name -> rows.column(name) == RowBuilder.IGNORED
                                && name.chars().anyMatch(Character::isDigit));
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
            } else if (count == 0 && rows.requires(column) && !rows.mayBeUndated(column)) {
                missing.add(rows.name(column));
            }
        }
        if (!missing.isEmpty()) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    source + " " + Excerpts.quoted(String.join(",", names)) + " lacks " + String.join(", ", missing)
                            + ": " + advice(names, columnOfField, fromOption));
        }
        int aside = names.lastIndexOf(Chunk.SET_ASIDE);
        if (aside >= 0 && columnOfField[aside] == RowBuilder.IGNORED) {
            columnOfField[aside] = SET_ASIDE;
            rows.expectSetAside();
        }
        int named = fromOption ? fieldsOfOldestSender(names, rows) : names.size();
        while (named > 1 && names.get(named - 1).isBlank()) {
            named--;
        }
        return new CsvHeader(List.copyOf(names), columnOfField, named);
    }

    /** Without the last ones that fill appended columns. */
    private static int fieldsOfOldestSender(List<String> names, RowBuilder rows) {
        int count = names.size();
        while (count > 1 && !rows.requires(rows.column(names.get(count - 1)))) {
            count--;
        }
        return count;
    }

    private static String advice(List<String> names, int[] columnOfField, boolean fromOption) {
        if (fromOption && names.size() == 1 && names.getFirst().strip().matches(".*[;|\\s].*")) {
            return "put commas between its names, whatever separates the fields";
        } else if (fromOption || Arrays.stream(columnOfField).anyMatch(column -> column != RowBuilder.IGNORED)) {
            return "name every field with the option columns (and skip=1 to pass over a header), or give a constant with the option set";
        }
        String start = names.getFirst().toLowerCase(Locale.ROOT);
        if (start.startsWith("pk\u0003\u0004")) {
            return "this is a workbook or a zip archive, so save or unpack it as CSV";
        } else if (start.startsWith("\u001f") && Decoding.lostBytes(start)) {
            return Gzip.NOT_INFLATED;
        } else if (start.startsWith("{") || start.startsWith("[")) {
            return LOOKS_LIKE_JSON;
        }
        return "if this line is a title, pass over the lines above the header with the option skip;"
                + " if there is no header, name the fields with the option columns;"
                + " if its fields have an unusual separator, give that with the option separator";
    }
}
