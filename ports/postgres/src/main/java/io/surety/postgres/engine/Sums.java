package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.text;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes a sum or mean of finite floats fail where DuckDB's is infinite, and a sum of reals a real. */
final class Sums {
    /** A field of a call, which stays with it through other repairs. */
    private static final String TYPE = "summed_type";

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
                            types.merge(Syntax.operandOf(call), type, (one, other) -> one.equals(other) ? one : "");
                        }));
        syntax.terms().stream()
                .filter(call -> text(call, "function_name").matches("sum|avg"))
                .forEach(call -> ((ObjectNode) call).put(TYPE, types.getOrDefault(Syntax.operandOf(call), "")));
    }

    void check() throws SQLException {
        for (JsonNode term : syntax.terms()) {
            String type = text(term, TYPE);
            ObjectNode call = ((ObjectNode) term).without(TYPE);
            if (type.equals("DOUBLE")) {
                JsonNode finite = call.deepCopy()
                        .put("function_name", "bool_and")
                        .put("alias", "")
                        .put("distinct", false);
                finite.withObject("/order_bys").putArray("orders");
                syntax.replace(finite.at("/children/0"), "isfinite(it)");
                syntax.replace(
                        call,
                        "case when a and not isfinite(it) then error('value out of range: overflow') else it end",
                        List.of(finite));
            } else if (type.equals("FLOAT") && text(call, "function_name").equals("sum")) {
                syntax.replace(call, "it::real");
            }
        }
    }
}
