package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Tells what type PostgreSQL would give one of DuckDB's doubles. It rounds a numeric's half away from zero, and a float's to even. */
final class Doubles {
    /** Where two meet, the later one wins. */
    enum Kind {
        NUMERIC,
        UNKNOWN,
        FLOAT
    }

    private static final String KEEP_NUMERICS =
            "|[-+*/%@]+|abs|avg|sum|min|max|first|greatest|least|error|(stddev|var)\\w*|mode|quantile_disc|any_value|array_extract|list_value|array_agg";

    /** These give a numeric only of a numeric. */
    private static final String WIDEN = "ceil(ing)?|floor|round|trunc|sqrt|exp|ln|log(10)?|pow(er)?|\\^";

    private static final String GIVE_FLOATS =
            "a?(sin|cos|tan)h?|atan2|cot|cbrt|degrees|radians|l?gamma|pi|random|corr|(covar|regr)_\\w+";

    private final Syntax syntax;
    private final IdentityHashMap<JsonNode, Kind> known = new IdentityHashMap<>();

    Doubles(Syntax syntax) {
        this.syntax = syntax;
    }

    Kind of(JsonNode term, Operator input) {
        Kind kind = known.get(term);
        if (kind == null) {
            kind = isIn(term) ? ofDouble(term, input) : Kind.NUMERIC;
            known.put(term, kind);
        }
        return kind;
    }

    /** Whether DuckDB gives a term a float's type, or that of an array of them. */
    static boolean isIn(JsonNode term) {
        return Plans.fullTypeOf(term).findValuesAsString("id").stream().anyMatch(type -> type.matches("DOUBLE|FLOAT"));
    }

    private Kind ofDouble(JsonNode term, Operator input) {
        if (is(term, "type", "BOUND_REF")) {
            return ofColumn(input, term.path("index").asInt(0));
        } else if (is(term, "name", Floats.MARK)) {
            return Kind.FLOAT;
        } else if (is(term, "expression_class", "BOUND_CAST")) {
            JsonNode given = term.path("child");
            if (syntax.hasCast(term) || Plans.typeOf(given).equals("VARCHAR")) {
                return Kind.FLOAT;
            }
            return of(given, input);
        } else if (text(term, "name").matches("date_part|epoch")) {
            // The second is how DuckDB spells the first.
            boolean isExtract = syntax.hasAt(term, "extract") || syntax.hasAt(term, "main.date_part");
            return isExtract ? Kind.NUMERIC : syntax.hasAt(term, "date_part") ? Kind.FLOAT : Kind.UNKNOWN;
        }
        String name = text(term, "name");
        // Of two numbers, there is only a numeric's logarithm.
        boolean ofWholes = !(name.equals("log") && term.path("children").size() == 2)
                && term.path("children")
                        .valueStream()
                        .map(part -> Plans.pgType(Plans.typeOf(syntax.asWritten(part)))
                                .name())
                        .allMatch(type -> type.matches("INT.|TEXT"));
        if (name.matches(GIVE_FLOATS)
                || text(term, "type").matches("WINDOW_(PERCENT_RANK|CUME_DIST)")
                || (name.matches(WIDEN) && ofWholes)) {
            return Kind.FLOAT;
        }
        Stream<Kind> parts = Stream.concat(term.path("children").valueStream(), Plans.outcomesOf(term))
                .map(part -> of(part, input));
        return met(Stream.concat(
                parts, Stream.of(name.matches(KEEP_NUMERICS + "|" + WIDEN) ? Kind.NUMERIC : Kind.UNKNOWN)));
    }

    private Kind ofColumn(Operator step, int index) {
        JsonNode terms = step.node().path("expressions");
        Operator input = step.child(0);
        if (step.isJoin()) {
            return ofColumn(step.child(step.sideOf(index)), step.columnAtItsSide(index));
        }
        return switch (step.type()) {
            case "GET" -> step.isScan() ? Kind.FLOAT : Kind.UNKNOWN;
            case "PROJECTION" -> of(terms.path(index), input);
            case "AGGREGATE_AND_GROUP_BY" ->
                index < step.count("groups")
                        ? of(step.node().path("groups").path(index), input)
                        : of(terms.path(index - step.count("groups")), input);
            case "WINDOW" ->
                index < input.width() ? ofColumn(input, index) : of(terms.path(index - input.width()), input);
            case "FILTER", "ORDER_BY", "DISTINCT", "LIMIT" -> ofColumn(input, index);
            case "EXPRESSION_GET" -> met(terms.valueStream().map(row -> of(row.path(index), input)));
            case "UNION", "EXCEPT", "INTERSECT" ->
                met(IntStream.range(0, step.count("children")).mapToObj(side -> ofColumn(step.child(side), index)));
            case "MATERIALIZED_CTE" -> ofColumn(step.child(1), index);
            case "DELIM_GET" ->
                step.outerColumn(index)
                        .map(outer -> of(outer.term(), outer.input()))
                        .orElse(Kind.UNKNOWN);
            case "CTE_REF" ->
                step.definition().map(query -> ofColumn(query, index)).orElse(Kind.UNKNOWN);
            default -> Kind.UNKNOWN;
        };
    }

    private static Kind met(Stream<Kind> kinds) {
        return kinds.max(Comparator.naturalOrder()).orElse(Kind.UNKNOWN);
    }
}
