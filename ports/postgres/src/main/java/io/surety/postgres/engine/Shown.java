package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.engine.Operator.Read;
import io.surety.postgres.wire.SqlState;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Follows each double that a client is shown back to where it was made, for two differences that matter only in print. */
final class Shown {
    /** For a numeric, PostgreSQL gives these to more digits than a double has. */
    private static final String INEXACT = "\\^|pow|power|sqrt|exp|ln|log(10)?|(stddev|var)\\w*";

    /** These drop the last digits, or give a double in any case, as the manual says. */
    private static final String HIDE_DIGITS = "round|trunc|floor|ceil(ing)?|sign|avg|//?";

    private static final String MAKE_MINUS_ZERO = "\\*|//?|round|trunc|ceil(ing)?|\\^|pow|power";

    private final Syntax syntax;
    private final Doubles doubles;
    private final Set<JsonNode> sortedZeros = Collections.newSetFromMap(new IdentityHashMap<>());

    /** A column may be read many times over, at each of many steps. */
    private final IdentityHashMap<JsonNode, Integer> visited = new IdentityHashMap<>();

    /** Throws if the digits of an inexact numeric would be shown. */
    Shown(Operator plan, Doubles doubles, Syntax syntax) {
        this.syntax = syntax;
        this.doubles = doubles;
        IntStream.range(0, plan.width()).forEach(column -> follow(Read.ofColumn(plan, column), true, false));
        plan.steps()
                .forEach(step -> step.terms()
                        .filter(term -> is(term, "expression_class", "BOUND_CAST")
                                && Plans.typeOf(term).equals("VARCHAR"))
                        .forEach(cast -> follow(new Read(cast.path("child"), step.inputOf(cast)), true, false)));
    }

    /** Adds a check to a term's repair, if it may give a -0 that is then sorted by. DuckDB's sort would make 0 of that. */
    @Nullable
    String checked(JsonNode term, @Nullable String repair) {
        if (!sortedZeros.contains(term)) {
            return repair;
        }
        String value = repair == null ? "it" : repair;
        boolean isReal = Plans.fullTypeOf(term).findValuesAsString("id").contains("FLOAT");
        String check = Floats.SORTED + "((%s)::double)" + (isReal ? "::real" : "");
        return Plans.typeOf(term).equals("LIST")
                ? "list_transform(" + value + ", lambda pg_item: " + check.formatted("pg_item") + ")"
                : check.formatted(value);
    }

    private void follow(Read read, boolean showsDigits, boolean isSorted) {
        JsonNode term = read.term();
        if (is(term, "type", "BOUND_REF")) {
            boolean isKey = isSorted || isKeyOf(read.input(), read.index());
            read.makers().forEach(maker -> follow(maker, showsDigits, isKey));
            return;
        }
        int state = 1 << ((showsDigits ? 2 : 0) + (isSorted ? 1 : 0));
        int before = visited.getOrDefault(term, 0);
        visited.put(term, before | state);
        if ((before & state) != 0 || !Doubles.isIn(term)) {
            return;
        }
        String name = text(term, "name");
        boolean isFloat = doubles.of(term, read.input()) == Doubles.Kind.FLOAT;
        if (showsDigits
                && !isFloat
                && name.matches(INEXACT)
                && partsOf(term).noneMatch(part -> isQuotient(part, read))) {
            throw SqlState.NOT_SUPPORTED.because("a numeric's " + name
                    + " has only a float's digits here: round() it, or cast its argument to float8");
        }
        boolean isSum = name.matches("[-+]") && term.path("children").size() == 2;
        boolean readsText =
                Plans.fullTypeOf(term.path("child")).findValuesAsString("id").contains("VARCHAR");
        if (isSorted && isFloat && (name.matches(MAKE_MINUS_ZERO) || (name.equals("-") && !isSum) || readsText)) {
            sortedZeros.add(term);
        }
        boolean keepsZero =
                !name.matches("abs|@|exp|avg") && !(isSum && partsOf(term).anyMatch(Shown::isConstant));
        // An aggregate's key must stay the twin of its argument.
        List<JsonNode> twins = term.at("/order_bys/orders")
                .valueStream()
                .map(order -> order.path("expression"))
                .filter(key -> Syntax.areTwins(key, term.at("/children/0")))
                .toList();
        // DuckDB's aggregates keep an array as its sort key.
        boolean sorts = !twins.isEmpty()
                || (text(term, "type").endsWith("_AGGREGATE")
                        && Plans.typeOf(term.at("/children/0")).equals("LIST"));
        Stream.concat(partsOf(term), twins.stream())
                .forEach(part -> follow(
                        new Read(part, read.input()),
                        showsDigits && !isFloat && !name.matches(HIDE_DIGITS),
                        sorts || (isSorted && keepsZero)));
    }

    /** Whether it is a double already, by a mean or a division. */
    private boolean isQuotient(JsonNode part, Read whole) {
        JsonNode written = syntax.asWritten(part);
        return Doubles.isIn(written)
                && !text(new Read(written, whole.input()).definition(), "name").matches(INEXACT);
    }

    private static boolean isConstant(JsonNode term) {
        return is(Plans.uncast(term), "type", "VALUE_CONSTANT");
    }

    private static Stream<JsonNode> partsOf(JsonNode term) {
        return Stream.of(term.path("children").valueStream(), Plans.outcomesOf(term), Stream.of(term.path("child")))
                .flatMap(parts -> parts)
                .filter(JsonNode::isObject);
    }

    private static boolean isKeyOf(Operator step, int column) {
        Stream<JsonNode> sorts = switch (step.type()) {
            case "ORDER_BY" -> Stream.of(step.node());
            case "WINDOW" -> step.node().path("expressions").valueStream();
            case "DISTINCT" -> Stream.of(step.node().path("order_by"));
            default -> Stream.empty();
        };
        return sorts.flatMap(sort -> Stream.concat(
                        sort.path("partitions").valueStream(),
                        sort.path("orders").valueStream().map(order -> order.path("expression"))))
                .anyMatch(
                        key -> is(key, "type", "BOUND_REF") && key.path("index").asInt(0) == column);
    }
}
