package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.wire.Literals;
import io.surety.postgres.wire.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Refuses a query unless each call, operator and cast in its plan is {@link Agreed}, with the types that it was written with. */
final class Signatures {
    private final Syntax syntax;
    private final Doubles doubles;
    private boolean passesInfinity;
    private boolean needsFinite;

    Signatures(Syntax syntax) {
        this.syntax = syntax;
        doubles = new Doubles(syntax);
    }

    /** Takes a plan whose constants are not folded yet. */
    void requireIn(Operator plan) {
        syntax.terms().forEach(term -> Agreed.LIST.require(text(term, "function_name")));
        plan.steps()
                .forEach(step -> step.node()
                        .propertyStream()
                        .filter(field -> !field.getKey().equals("children"))
                        .forEach(field -> require(field.getValue(), "", step)));
        if (passesInfinity && needsFinite) {
            throw SqlState.NOT_SUPPORTED.because(
                    "beside statistics and parts or differences of times, an infinity may only be compared: use a large value");
        }
    }

    /** @param caller the nearest call around it, if any */
    private void require(JsonNode term, String caller, Operator step) {
        String name = nameOf(term);
        needsFinite |= name.matches(
                        "date_part|epoch(_us)?|microsecond|age|(stddev|var|covar|regr_)\\w*|corr|quantile_cont")
                || (name.equals("-") && Plans.typeOf(term.at("/children/1")).matches("TIMESTAMP.*"));
        if (is(term, "expression_class", "BOUND_CAST")) {
            requireCast(term, caller, step);
        } else if (!name.isEmpty() && !isPassedOn(term, caller) && (!isInMacro(term) || name.equals("date_part"))) {
            List<JsonNode> arguments = Stream.concat(
                            Stream.of("left", "right", "input", "lower", "upper", "child")
                                    .filter(term::has)
                                    .map(term::path),
                            term.path("children").valueStream())
                    .toList();
            Agreed.LIST.require(name);
            Agreed.LIST.require(
                    name,
                    arguments.stream()
                            .map(argument -> typeOf(asWritten(argument), step))
                            .toList());
            if (isEqualityOfRounded(term, arguments, step)) {
                throw SqlState.NOT_SUPPORTED.because(
                        "a numeric's power, root or logarithm has no exact value: round() it to compare it");
            } else if (isNarrowed(term.path("default_expr"))) {
                throw SqlState.NOT_SUPPORTED.because(
                        name + "() would cut its default: cast its value to a type that holds both");
            } else if (name.matches("[-+*%]") && isRough(arguments, step.inputOf(term))) {
                throw SqlState.NOT_SUPPORTED.because("a numeric has at most 38 digits: cast a longer one to float8");
            }
        }
        term.forEach(part -> require(part, name.isEmpty() ? caller : name, step));
    }

    private String nameOf(JsonNode term) {
        String type = text(term, "type");
        if (term.has("comparison") || type.startsWith("COMPARE_")) {
            return "=";
        } else if (!term.has("expression_class")) {
            return "";
        }
        return switch (text(term, "name")) {
            case "" ->
                switch (type) {
                    case "OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL" -> "isnull";
                    case "BOUND_UNNEST" -> "unnest";
                    default ->
                        type.startsWith("WINDOW_")
                                ? type.substring("WINDOW_".length()).toLowerCase(Locale.ROOT)
                                : "";
                };
            case "//" -> "/";
            case "json_extract" -> syntax.hasAt(term, "json") ? "" : "->";
            case String name -> name;
        };
    }

    /** Whether a subscript leads to another, or only unwraps what {@link Nesting} has wrapped. */
    private static boolean isPassedOn(JsonNode term, String caller) {
        return is(term, "name", "array_extract")
                && (caller.equals("array_extract") || is(term.at("/children/0"), "name", "list_transform"));
    }

    /** Whether a constant that was too long for a decimal meets no float. */
    private boolean isRough(List<JsonNode> arguments, Operator input) {
        return arguments.size() == 2
                && arguments.stream()
                        .anyMatch(
                                side -> Plans.typeOfConstant(Plans.uncast(side)).equals("DOUBLE"))
                && arguments.stream().noneMatch(side -> doubles.of(side, input) == Doubles.Kind.FLOAT);
    }

    /** Such a call gives a double here, which may differ from PostgreSQL's numeric in its last digit. */
    private boolean isEqualityOfRounded(JsonNode term, List<JsonNode> sides, Operator step) {
        return text(term, "type").matches("COMPARE_((NOT)?EQUAL|(NOT_)?IN)")
                && sides.stream()
                        .anyMatch(side -> text(side, "name").matches("\\^|pow|power|sqrt|exp|ln|log(10)?")
                                && typeOf(side, step).equals("numeric"));
    }

    private void requireCast(JsonNode cast, String caller, Operator step) {
        JsonNode given = cast.path("child");
        String from = typeOf(given, step);
        String to = typeOf(cast, step);
        if (from.startsWith("text")) {
            passesInfinity |= to.matches("date|timestamp.*|float.")
                    && !caller.equals("=")
                    && Plans.valueOf(given).stringValue("").matches("(?i)\\s*([-+]?inf|nan).*");
            JsonNode type = Plans.fullTypeOf(cast);
            boolean ofItems = from.endsWith("]");
            Texts.ofType(ofItems ? type.at("/type_info/child_type") : type)
                    .filter(_ -> !cast.path("try_cast").asBoolean(false))
                    .ifPresent(kind -> (ofItems ? given.path("children").valueStream() : Stream.of(given))
                            .map(Plans::uncast)
                            .forEach(text -> kind.require(Plans.valueOf(text).stringValue(null))));
        }
        boolean joinsRows = step.type().equals("EXPRESSION_GET")
                || step.above()
                        .limit(1)
                        .anyMatch(outer -> outer.type().matches("UNION|EXCEPT|INTERSECT|RECURSIVE_CTE"));
        // PostgreSQL reads a quoted constant as what it meets. DuckDB may make text of both, or read it unchecked.
        boolean makesText = joinsRows && caller.isEmpty() && to.equals("text") && !from.matches("text|null|json");
        boolean readsText = caller.equals("=")
                && from.equals("text")
                && is(given, "type", "BOUND_REF")
                && to.matches("numeric|date|time.*|interval");
        if (caller.equals("=") && from.equals("numeric") && to.equals("float4") && !syntax.hasCast(cast)) {
            // CommonTypes has widened the plain comparisons.
            throw SqlState.NOT_SUPPORTED.because("a real meets a numeric: cast the real to float8");
        } else if ((makesText || readsText) && isAdded(cast)) {
            throw SqlState.NOT_SUPPORTED.because(
                    "text meets " + (makesText ? from : to) + ": cast one of them to the other's type");
        } else if (!isInMacro(cast) && !from.equals(to) && !from.equals("other") && !to.equals("other")) {
            Agreed.LIST.require("cast", List.of(from, to));
        }
    }

    /** Whether DuckDB added it to a client's term, and no macro has it. */
    private boolean isAdded(JsonNode cast) {
        return !syntax.hasCast(cast) && !isInMacro(cast);
    }

    /** A macro is compared as a whole. Only its outermost term takes the place of its call. */
    private static boolean isInMacro(JsonNode term) {
        return term.path(Syntax.PLACE).asInt(Integer.MAX_VALUE) < Repairs.MARGIN.length();
    }

    /** DuckDB casts the default of a lag or lead to the type of its value. {@link Repairs} makes room in a sum's. */
    private boolean isNarrowed(JsonNode fallback) {
        JsonNode given = fallback.path("child");
        return fallback.has("child")
                && isAdded(fallback)
                && Plans.typeOf(fallback).matches("DECIMAL|.*INT(EGER)?|FLOAT|DATE")
                && (Plans.typeOf(given).matches("DOUBLE|TIMESTAMP.*")
                        || (Repairs.size(given, "scale") > Repairs.size(fallback, "scale")
                                && Repairs.size(fallback, "width") < Literals.MAX_DIGITS));
    }

    /** A quoted constant has the type that it is read as. */
    private JsonNode asWritten(JsonNode term) {
        return is(term, "expression_class", "BOUND_CAST")
                        && isAdded(term)
                        && !term.path("try_cast").asBoolean(false)
                        && !Plans.typeOfConstant(term.path("child")).equals("VARCHAR")
                ? term.path("child")
                : term;
    }

    private String typeOf(JsonNode term, Operator step) {
        if (Plans.isCondition(term)) {
            return "bool";
        } else if (Plans.typeOf(term).equals("DOUBLE")) {
            return doubles.of(term, step.inputOf(term)) == Doubles.Kind.NUMERIC ? "numeric" : "float8";
        }
        return nameOfType(Plans.fullTypeOf(term));
    }

    private static String nameOfType(JsonNode type) {
        String id = text(type, "id");
        return switch (id) {
            case "NULL" -> "null";
            case "VARCHAR" -> is(type.path("type_info"), "alias", "JSON") ? "json" : "text";
            case "HUGEINT" -> "sum";
            case "STRUCT" -> is(type.at("/type_info/child_types/0"), "first", "") ? "row" : "record";
            case "LIST", "ARRAY" -> {
                String item = nameOfType(type.at("/type_info/child_type"));
                yield item.matches("null|other")
                        ? item
                        : item.matches(".*]|matrix") ? "matrix" : item.matches("int.|sum") ? "int[]" : item + "[]";
            }
            default -> Plans.pgName(id).orElse("other");
        };
    }
}
