package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.text;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes a sum or mean of finite floats fail where DuckDB's is infinite, a sum of reals a real, and a sum of -0s a -0. */
final class Sums {
    /** A field of a call, which stays with it through other repairs. */
    private static final String TYPE = "summed_type";

    /** Of calls that cannot be told apart, and of which some add floats. */
    private static final String MIXED = "MIXED";

    private static final String FLOATS = "DOUBLE|FLOAT|" + MIXED;

    private final Syntax syntax;

    /** Comes before the other repairs, since a plan's aggregates can be told only by their operands. */
    Sums(Operator plan, Doubles doubles, Syntax syntax, boolean mayOverflow) {
        this.syntax = syntax;
        Map<String, String> types = new HashMap<>();
        plan.steps()
                .forEach(step -> step.terms()
                        .filter(call -> text(call, "name").matches("sum|avg"))
                        .forEach(call -> {
                            JsonNode operand = call.at("/children/0");
                            String type = doubles.of(operand, step.child(0)) == Doubles.Kind.FLOAT || mayOverflow
                                    ? Plans.typeOf(syntax.asWritten(operand))
                                    : "";
                            types.merge(Syntax.operandOf(call), type, Sums::merged);
                        }));
        syntax.terms().stream()
                .filter(call -> text(call, "function_name").matches("sum|avg"))
                .forEach(call -> ((ObjectNode) call).put(TYPE, types.getOrDefault(Syntax.operandOf(call), "")));
    }

    private static String merged(String one, String other) {
        return one.equals(other) ? one : one.matches(FLOATS) || other.matches(FLOATS) ? MIXED : "";
    }

    void check() throws SQLException {
        for (JsonNode term : syntax.terms()) {
            String type = text(term, TYPE);
            ObjectNode call = ((ObjectNode) term).without(TYPE);
            if (!type.matches(FLOATS)) {
                continue;
            }
            // With one function for both, DuckDB fails where they fold to the same constant.
            List<JsonNode> checks = List.of(ofAll(call, "bool_and", "isfinite(it)"), ofAll(call, "min", "signbit(it)"));
            String sum =
                    text(call, "function_name").equals("sum") ? "case when it = 0 and b then -it else it end" : "it";
            if (type.equals("DOUBLE")) {
                syntax.replace(
                        call,
                        "case when a and not isfinite(it) then error('value out of range: overflow') else " + sum
                                + " end",
                        checks);
            } else if (text(call, "function_name").equals("sum")) {
                syntax.replace(call, type.equals(MIXED) ? sum : "(" + sum + ")::real", checks);
            }
        }
    }

    /** Whether all the operands of a call pass a test. */
    private JsonNode ofAll(ObjectNode call, String function, String test) throws SQLException {
        JsonNode all =
                call.deepCopy().put("function_name", function).put("alias", "").put("distinct", false);
        all.withObject("/order_bys").putArray("orders");
        syntax.replace(all.at("/children/0"), test);
        return all;
    }
}
