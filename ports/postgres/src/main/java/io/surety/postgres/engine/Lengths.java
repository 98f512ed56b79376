package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Cuts and pads what is cast to char(n), and rounds what is cast to timestamp(n). {@link Dialect} renames both, or the parser would drop the n. */
final class Lengths {
    private Lengths() {}

    static void applyIn(Syntax syntax) throws SQLException {
        syntax.selected()
                .filter(column ->
                        !templateOf(column).isEmpty() && text(column, "alias").isEmpty())
                .forEach(column -> ((ObjectNode) column).put("alias", nameOf(Plans.uncast(column))));
        JsonNode answer = shownBy(syntax.root().at("/statements/0/node"));
        // Outer queries come first, while the columns that they read are still casts.
        for (JsonNode query :
                Plans.within(syntax.root()).filter(Syntax::isQuery).toList()) {
            // A HAVING would read the padded column by its name.
            boolean isShown = query.equals(answer) && !query.path("having").isObject();
            List<JsonNode> padded = Stream.concat(
                            Syntax.ownParts(query).flatMap(Lengths::paddedFor),
                            isShown ? query.path("select_list").valueStream() : Stream.empty())
                    .toList();
            for (JsonNode term : padded) {
                int width = widthOf(term, query);
                if (width > 0) {
                    syntax.name(term, nameOf(term));
                    syntax.replace(term, "rpad(it, " + width + ", ' ')");
                }
            }
        }
        for (JsonNode term : syntax.terms()) {
            if (!templateOf(term).isEmpty()) {
                syntax.replace(term, templateOf(term));
            }
        }
    }

    /** The query whose columns another only passes on, or else that one. */
    private static JsonNode shownBy(JsonNode query) {
        JsonNode inner = query.at("/from_table/subquery/node");
        boolean passesOn = query.path("select_list").size() == 1
                && is(query.at("/select_list/0"), "class", "STAR")
                && !query.path("where_clause").isObject()
                && query.path("modifiers").findPath("orders").isEmpty();
        return passesOn && inner.isObject() ? shownBy(inner) : query;
    }

    /** The arguments whose padding counts. Nearly all other functions drop it. */
    private static Stream<JsonNode> paddedFor(JsonNode call) {
        String name = text(call, "function_name");
        Stream<JsonNode> arguments = call.path("children").valueStream();
        return name.matches("concat(_ws)?")
                ? arguments
                : arguments.limit(name.matches("!?~(~|~?\\*)|regexp_full_match|(not_)?i?like_escape") ? 1 : 0);
    }

    /** The n of a cast to char(n), or of such a column of the one subquery that a query reads. Otherwise 0. */
    private static int widthOf(JsonNode term, JsonNode query) {
        if (is(term.at("/cast_type/type_info"), "name", "pg_char")) {
            return lengthOf(term);
        }
        JsonNode table = query.path("from_table");
        JsonNode names = term.path("column_names");
        JsonNode inner = table.at("/subquery/node");
        if (names.isEmpty()
                || !table.path("column_name_alias").isEmpty()
                || (names.size() > 1 && !names.path(0).asString().equals(text(table, "alias")))) {
            return 0;
        }
        return inner.path("select_list")
                .valueStream()
                .filter(column -> nameOf(term).equals(is(column, "alias", "") ? nameOf(column) : text(column, "alias")))
                .mapToInt(column -> widthOf(column, inner))
                .findFirst()
                .orElse(0);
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
