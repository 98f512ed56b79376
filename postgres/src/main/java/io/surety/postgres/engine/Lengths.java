package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.text;

import java.sql.SQLException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Cuts what is cast to char(n), and rounds what is cast to timestamp(n). {@link Dialect} renames both, or the parser would drop the n. */
final class Lengths {
    private Lengths() {}

    static void applyIn(Syntax syntax) throws SQLException {
        syntax.selected()
                .filter(column ->
                        !templateOf(column).isEmpty() && text(column, "alias").isEmpty())
                .forEach(column -> ((ObjectNode) column).put("alias", nameOf(Plans.uncast(column))));
        // Nearly all other functions drop the padding.
        for (JsonNode call : syntax.terms()) {
            for (JsonNode given : call.path("children")) {
                if (text(call, "function_name").matches("concat(_ws)?")
                        && text(given.at("/cast_type/type_info"), "name").equals("pg_char")) {
                    syntax.replace(given, "rpad(it, " + lengthOf(given) + ", ' ')");
                }
            }
        }
        for (JsonNode term : syntax.terms()) {
            if (!templateOf(term).isEmpty()) {
                syntax.replace(term, templateOf(term));
            }
        }
    }

    static String nameOf(JsonNode term) {
        JsonNode names = term.path("column_names");
        return names.path(names.size() - 1).stringValue(text(term, "function_name"));
    }

    private static int lengthOf(JsonNode cast) {
        return cast.at("/cast_type/type_info/user_type_modifiers/0/value").asInt(0);
    }

    private static String templateOf(JsonNode term) {
        JsonNode type = term.at("/cast_type/type_info");
        int length = lengthOf(term);
        return switch (text(type, "name")) {
            case "pg_char" -> "left(a::text, " + length + ")";
            case "pg_timestamp" -> "make_timestamp(round(epoch_us(a::timestamp), " + (length - 6) + ")::bigint)";
            default -> "";
        };
    }
}
