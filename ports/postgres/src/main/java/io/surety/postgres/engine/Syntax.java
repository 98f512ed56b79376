package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A query as DuckDB parses it, to be changed. */
final class Syntax {
    static final String PLACE = "query_location";

    private static final String ARGUMENT = "pg_given_";

    private final Sandbox sandbox;
    private final String sql;
    /** Places count bytes. */
    private final String bytes;

    private final JsonNode original;
    private final JsonNode tree;
    /** A term that GROUP BY names by its number or alias gets that place, and DuckDB adds no cast there. */
    private final Set<JsonNode> groupPlaces;

    Syntax(String sql, Sandbox sandbox) throws SQLException {
        this.sandbox = sandbox;
        this.sql = sql;
        bytes = new String(sql.getBytes(UTF_8), ISO_8859_1);
        original = sandbox.syntax(sql);
        tree = original.deepCopy();
        groupPlaces = Plans.within(original)
                .flatMap(node -> node.path("group_expressions").valueStream())
                .map(group -> group.path(PLACE))
                .filter(JsonNode::canConvertToInt)
                .collect(Collectors.toSet());
    }

    /** Whether a plan's cast was written. One that DuckDB adds has the place of what it casts. */
    boolean hasCast(JsonNode cast) {
        return !cast.path(PLACE).equals(cast.path("child").path(PLACE))
                && (Stream.of("::", "cast(", "cast (").anyMatch(word -> hasAt(cast, word))
                        || groupPlaces.contains(cast.path(PLACE)));
    }

    /** A plan's term without a cast that DuckDB added. */
    JsonNode asWritten(JsonNode term) {
        return term.has("child") && !hasCast(term) ? term.path("child") : term;
    }

    boolean hasAt(JsonNode term, String word) {
        JsonNode place = term.path(PLACE);
        return place.canConvertToInt() && bytes.regionMatches(true, place.intValue(), word, 0, word.length());
    }

    List<JsonNode> calls(String function) {
        return calls(function, tree);
    }

    private static List<JsonNode> calls(String function, JsonNode scope) {
        return Plans.within(scope)
                .filter(node -> is(node, "function_name", function))
                .toList();
    }

    JsonNode root() {
        return tree;
    }

    /**
     * The call that a plan's term was made of, and then its twins in that SELECT: a plan has what is grouped by only once.
     *
     * @param function empty for a cast
     */
    List<JsonNode> termsBehind(JsonNode term, String function) {
        for (JsonNode select :
                Plans.within(tree).filter(Syntax::isQuery).toList().reversed()) {
            List<JsonNode> calls = ownParts(select)
                    .filter(node ->
                            function.isEmpty() ? is(node, "class", "CAST") : is(node, "function_name", function))
                    .toList();
            for (JsonNode call : calls) {
                if (isNumberedPastStar(call, term, select)
                        || placesOf(call, select).anyMatch(term.path(PLACE)::equals)) {
                    return Stream.concat(Stream.of(call), calls.stream().filter(other -> areTwins(call, other)))
                            .toList();
                }
            }
        }
        return List.of();
    }

    /** Past a *, a number in GROUP BY does not tell which call is meant, so its first operand must, if no other has it. */
    private static boolean isNumberedPastStar(JsonNode call, JsonNode term, JsonNode select) {
        JsonNode columns = select.path("select_list");
        return columns.valueStream().anyMatch(column -> is(column, "class", "STAR"))
                && columns.valueStream().anyMatch(call::equals)
                && select.path("group_expressions")
                        .valueStream()
                        .anyMatch(group -> is(group, "class", "CONSTANT")
                                && group.path(PLACE).equals(term.path(PLACE)))
                && operandOf(call).equals(operandOf(term))
                && call.path("children").size() == term.path("children").size()
                && columns.valueStream()
                        .filter(other -> other.path("class").equals(call.path("class"))
                                && other.path("children").size()
                                        == call.path("children").size()
                                && other.path("function_name").equals(call.path("function_name")))
                        .allMatch(other ->
                                areTwins(call, other) || !operandOf(other).equals(operandOf(call)));
    }

    /** Tells a call's first operand, in a plan or as parsed: by its place or, since a plan's columns have none, by its name. */
    static String operandOf(JsonNode call) {
        JsonNode operand = Plans.uncast(call.has("child") ? call : call.at("/children/0"));
        JsonNode names = operand.path("column_names");
        return Plans.text(operand, "type").endsWith("_REF")
                ? names.path(names.size() - 1)
                        .stringValue(Plans.text(operand, "alias"))
                        .toLowerCase(Locale.ROOT)
                : operand.path(PLACE).toString();
    }

    static boolean isQuery(JsonNode node) {
        return node.has("modifiers");
    }

    /** Leaves out its subqueries, where a name may be another column's. */
    static Stream<JsonNode> ownParts(JsonNode node) {
        List<JsonNode> parts = new ArrayList<>(List.of(node));
        for (int at = 0; at < parts.size(); at++) {
            parts.get(at).valueStream().filter(part -> !isQuery(part)).forEach(parts::add);
        }
        return parts.stream();
    }

    /** A plan gives a call the place of whatever stood for it: a cast that does nothing, its alias, or its number in GROUP BY. */
    private static Stream<JsonNode> placesOf(JsonNode call, JsonNode select) {
        String alias = Plans.text(call, "alias");
        Stream<JsonNode> groups = select.path("group_expressions")
                .valueStream()
                .filter(group -> group.has("column_names")
                        ? group.at("/column_names/0").asString().equalsIgnoreCase(alias)
                        : call.equals(select.path("select_list")
                                .path(Plans.valueOf(group).asInt(0) - 1)));
        return Stream.concat(
                Stream.concat(Stream.of(call), groups).map(node -> node.path(PLACE)),
                Plans.within(select)
                        .filter(node -> node.path("child").equals(call))
                        .flatMap(cast -> placesOf(cast, select)));
    }

    static boolean areTwins(JsonNode one, JsonNode other) {
        if (one.has("column_names") && other.has("column_names")) {
            // Either may leave out its table's name.
            JsonNode names = one.path("column_names");
            JsonNode others = other.path("column_names");
            return IntStream.rangeClosed(1, Math.min(names.size(), others.size()))
                    .allMatch(back -> names.path(names.size() - back)
                            .asString()
                            .equalsIgnoreCase(others.path(others.size() - back).asString()));
        } else if (one.isEmpty() || one.size() != other.size()) {
            return one.equals(other);
        } else if (one.isArray()) {
            return IntStream.range(0, one.size()).allMatch(at -> areTwins(one.path(at), other.path(at)));
        }
        for (String field : one.propertyNames()) {
            if (!field.equals(PLACE) && !field.equals("alias") && !areTwins(one.path(field), other.path(field))) {
                return false;
            }
        }
        return true;
    }

    /** Has a term read one of its parts as a lambda's parameter. */
    void computeOnce(JsonNode part, JsonNode term, String parameter) throws SQLException {
        JsonNode value = part.deepCopy();
        replace(part, parameter);
        replace(term, "list_transform([a], lambda " + parameter + ": it)[1]", List.of(value));
    }

    /** Puts some SQL in a term's place. There {@code it} is that term, and {@code a} and {@code b} are its first arguments. */
    void replace(JsonNode term, String template) throws SQLException {
        replace(
                term,
                template,
                term.has("child")
                        ? List.of(term.path("child"))
                        : List.copyOf(term.path("children").values()));
    }

    void replace(JsonNode term, String template, List<JsonNode> arguments) throws SQLException {
        ObjectNode node = (ObjectNode) term;
        ObjectNode made = parse(template);
        String alias = Plans.text(node, "alias");
        node.put("alias", "");
        Plans.within(made)
                .filter(part -> part.at("/column_names/0").asString("").matches("it|[a-z]|" + ARGUMENT + "\\d+"))
                .toList()
                .forEach(part -> {
                    String name = part.at("/column_names/0").asString();
                    JsonNode given = name.equals("it")
                            ? node
                            : arguments.get(
                                    name.length() == 1
                                            ? name.charAt(0) - 'a'
                                            : Integer.parseInt(name.substring(ARGUMENT.length())));
                    ((ObjectNode) part).removeAll().setAll((ObjectNode) given);
                });
        node.removeAll().setAll(made).put("alias", alias);
    }

    ObjectNode parse(String term) throws SQLException {
        return (ObjectNode) sandbox.syntax("select " + term).at("/statements/0/node/select_list/0");
    }

    /** Leaves alone a name that a common table has. */
    void renameTables(Map<String, String> names) {
        Set<String> common = Plans.within(tree)
                .flatMap(query -> query.at("/cte_map/map").valueStream())
                .map(entry -> Plans.text(entry, "key"))
                .collect(Collectors.toSet());
        Plans.within(tree).filter(table -> is(table, "type", "BASE_TABLE")).forEach(table -> {
            String name = Plans.text(table, "table_name");
            if (names.containsKey(name) && !common.contains(name)) {
                ((ObjectNode) table).put("alias", nameOfTable(table)).put("table_name", names.get(name));
            }
        });
    }

    static String nameOfTable(JsonNode table) {
        return Plans.text(table, is(table, "alias", "") ? "table_name" : "alias");
    }

    /** Names the column that a term gives, if it is selected with no name. */
    @SuppressWarnings("ReferenceEquality")
    void name(JsonNode term, String name) {
        if (is(term, "alias", "") && selected().anyMatch(column -> column == term)) {
            ((ObjectNode) term).put("alias", name);
        }
    }

    Stream<JsonNode> selected() {
        return Plans.within(tree).flatMap(node -> node.path("select_list").valueStream());
    }

    static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    /** How a template names an argument where letters might run out. */
    static String argument(int index) {
        return ARGUMENT + index;
    }

    /** Inner terms come before those that hold them, which is the order to replace them in. */
    List<JsonNode> terms() {
        return Plans.within(tree).filter(node -> node.has("class")).toList().reversed();
    }

    List<JsonNode> tableFunctions() {
        return Plans.within(tree)
                .filter(node -> is(node, "type", "TABLE_FUNCTION"))
                .map(node -> node.path("function"))
                .toList();
    }

    static String spell(JsonNode term, Sandbox sandbox) throws SQLException {
        JsonNode query = sandbox.syntax("select 0");
        query.withArray("/statements/0/node/select_list").set(0, term);
        return sandbox.spell(query).substring("select ".length());
    }

    String spell() throws SQLException {
        if (tree.equals(original)) {
            return sql;
        }
        // DuckDB spells a constant without its type, so 7. would become an integer, and 1e9 a decimal.
        JsonNode typed = tree.deepCopy();
        for (JsonNode constant : Plans.within(typed)
                .filter(node -> is(node, "class", "CONSTANT"))
                .toList()) {
            JsonNode type = constant.at("/value/type");
            if (is(type, "id", "DOUBLE")) {
                // So spelt, hasCast does not take it for the client's.
                replace(constant, "try_cast(it as double)");
            } else if (is(type, "id", "DECIMAL") && type.at("/type_info/scale").asInt(0) == 0) {
                replace(constant, "it::decimal(" + type.at("/type_info/width").asInt() + ", 0)");
            }
        }
        return sandbox.spell(typed);
    }
}
