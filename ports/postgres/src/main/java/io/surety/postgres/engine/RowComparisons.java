package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Compares rows field by field, since to DuckDB a null in a row is a value like any other. */
record RowComparisons(int width) {
    private static final Map<String, String> SIGNS = Map.of(
            "COMPARE_EQUAL", "=",
            "COMPARE_NOTEQUAL", "<>",
            "COMPARE_LESSTHAN", "<",
            "COMPARE_LESSTHANOREQUALTO", "<=",
            "COMPARE_GREATERTHAN", ">",
            "COMPARE_GREATERTHANOREQUALTO", ">=",
            "COMPARE_BETWEEN", "between",
            "COMPARE_IN", "in",
            "COMPARE_NOT_IN", "not in");

    /** Those that a term compares. None unless all are rows of one width. */
    static List<JsonNode> rowsOf(JsonNode term) {
        List<JsonNode> rows = Stream.concat(
                        Stream.of("left", "right", "input", "lower", "upper")
                                .filter(term::has)
                                .map(term::path),
                        term.path("children").valueStream())
                .toList();
        boolean areAlike = rows.stream()
                .allMatch(row -> is(row, "function_name", "row")
                        && row.path("children").size()
                                == rows.getFirst().path("children").size());
        return text(term, "type").startsWith("COMPARE_") && areAlike ? rows : List.of();
    }

    /** Leaves any other term alone. */
    static void respell(JsonNode term, Syntax syntax) throws SQLException {
        String sign = SIGNS.get(text(term, "type"));
        List<JsonNode> rows = rowsOf(term);
        List<JsonNode> fields =
                rows.stream().flatMap(row -> row.path("children").valueStream()).toList();
        if (sign != null && !fields.isEmpty()) {
            syntax.replace(term, new RowComparisons(fields.size() / rows.size()).template(sign, fields), fields);
        }
    }

    private String template(String sign, List<JsonNode> fields) {
        return switch (sign) {
            case "between" -> withFirst(">=", 1) + " and " + withFirst("<=", 2);
            case "in", "not in" -> ofList(fields);
            default -> withFirst(sign, 1);
        };
    }

    /** DuckDB's own answer is right unless it should be null. A comparison for each row would take minutes to plan. */
    private String ofList(List<JsonNode> fields) {
        String hasNull = IntStream.range(0, fields.size())
                .filter(at -> at < width
                        || Plans.uncast(fields.get(at)).at("/value/is_null").asBoolean(true))
                .mapToObj(at -> Syntax.argument(at) + " is null")
                .collect(Collectors.joining(" or "));
        String rows = IntStream.range(0, fields.size() / width)
                .mapToObj(row -> IntStream.range(row * width, (row + 1) * width)
                        .mapToObj(Syntax::argument)
                        .collect(Collectors.joining(", ", "row(", ")")))
                .collect(Collectors.joining(", "));
        String equal = IntStream.rangeClosed(1, width)
                .mapToObj("pg_rows[1][%1$s] = pg_row[%1$s]"::formatted)
                .collect(Collectors.joining(" and "));
        return """
                case when if(%s, list_transform([[%s]], lambda pg_rows:
                  list_transform([list_transform(pg_rows[2:], lambda pg_row: %s)], lambda pg_all: pg_any(pg_all))[1])[1], false) is null
                then null else it end""".formatted(hasNull, rows, equal);
    }

    private String withFirst(String sign, int row) {
        String pair = switch (sign) {
            case "=" -> "(%s = %s and %s)";
            case "<>" -> "(%s <> %s or %s)";
            default -> "(%1$s " + sign.charAt(0) + " %2$s or %1$s = %2$s and %3$s)";
        };
        String template = "";
        for (int field = width - 1; field >= 0; field--) {
            String own = Syntax.argument(field);
            String other = Syntax.argument(row * width + field);
            template = template.isEmpty() ? own + " " + sign + " " + other : pair.formatted(own, other, template);
        }
        return template;
    }
}
