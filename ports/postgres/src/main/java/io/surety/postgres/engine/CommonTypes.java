package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Repairs the places where two types of number meet, and DuckDB takes a narrower one than PostgreSQL. */
final class CommonTypes {
    private CommonTypes() {}

    static void widenIn(JsonNode plan, Syntax syntax) throws SQLException {
        Set<JsonNode> ofReals = Plans.within(plan)
                .filter(term -> text(term, "expression_class").matches("BOUND_(COMPARISON|BETWEEN)")
                        && Formula.partsOf(term).anyMatch(side -> isMadeOfExact(side, "FLOAT", syntax)))
                // A BETWEEN has no place of its own.
                .flatMap(term -> Stream.concat(Stream.of(term), Formula.partsOf(term)))
                .map(term -> term.path(Syntax.PLACE))
                .filter(JsonNode::canConvertToInt)
                .collect(Collectors.toSet());
        for (JsonNode query :
                Plans.within(syntax.root()).filter(Syntax::isQuery).toList()) {
            compareAsDoubles(ofReals, query, syntax);
        }
        Set<String> widened = Plans.within(plan)
                .flatMap(step -> step.path("conditions").valueStream())
                .flatMap(Formula::partsOf)
                .filter(side -> isMadeOfExact(side, "DOUBLE|DECIMAL", syntax))
                .map(side -> text(side.path("child"), "alias"))
                .collect(Collectors.toSet());
        for (JsonNode query :
                Plans.within(syntax.root()).filter(Syntax::isQuery).toList()) {
            for (JsonNode name : query.at("/from_table/using_columns")) {
                if (widened.contains(name.asString())) {
                    merge(name.asString(), query, syntax);
                }
            }
        }
    }

    /** With their twins, since a plan has what is grouped by only once. */
    private static void compareAsDoubles(Set<JsonNode> places, JsonNode query, Syntax syntax) throws SQLException {
        List<JsonNode> all = Syntax.ownParts(query)
                .filter(term -> text(term, "class").matches("COMPARISON|BETWEEN"))
                .toList();
        List<JsonNode> planned = all.stream()
                .filter(term -> (is(term, "class", "BETWEEN") ? Formula.partsOf(term) : Stream.of(term))
                        .anyMatch(part -> places.contains(part.path(Syntax.PLACE))))
                .toList();
        for (JsonNode side : all.reversed().stream()
                .filter(term -> planned.stream().anyMatch(other -> Syntax.areTwins(term, other)))
                .flatMap(Formula::partsOf)
                .toList()) {
            syntax.replace(side, "it::double");
        }
    }

    private static boolean isMadeOfExact(JsonNode term, String types, Syntax syntax) {
        return Plans.typeOf(term).matches(types)
                && Plans.typeOf(term.path("child")).matches("DECIMAL|.*INT(EGER)?")
                && !syntax.hasCast(term);
    }

    /** DuckDB gives the column of a USING the type that it has on one side. */
    private static void merge(String name, JsonNode query, Syntax syntax) throws SQLException {
        List<String> tables = Stream.of("left", "right")
                .map(query.path("from_table")::path)
                .map(Syntax::nameOfTable)
                .toList();
        JsonNode selected = query.path("select_list");
        if (tables.contains("")
                || selected.valueStream()
                        .anyMatch(column -> is(column, "class", "STAR")
                                || is(column, "alias", name)
                                || (column.path("column_names").size() > 1
                                        && Names.ofColumn(column).equals(name)))) {
            return;
        }
        String merged = tables.stream()
                .map(table -> Syntax.quoted(table) + "." + Syntax.quoted(name))
                .collect(Collectors.joining(", ", "coalesce(", ")"));
        for (JsonNode column : Syntax.ownParts(query).toList()) {
            if (column.path("column_names").size() == 1
                    && Names.ofColumn(column).equals(name)) {
                syntax.name(column, name);
                syntax.replace(column, "a", List.of(syntax.parse(merged)));
            }
        }
    }
}
