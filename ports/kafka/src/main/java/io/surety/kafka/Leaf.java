package io.surety.kafka;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One value of a record's own JSON, and what JsonConverter makes of it.
 *
 * @param field the name of the innermost field around it; empty if there is none
 * @param schema missing if it has none
 * @param replace puts another value in its place
 */
record Leaf(String field, JsonNode schema, JsonNode sent, Consumer<JsonNode> replace) {
    private static final Pattern WHOLE = Pattern.compile("-?\\d+");

    boolean isPresent() {
        return !sent.isNull() && !sent.isMissingNode();
    }

    /** As it was spelt. Null unless it is a text or a number. */
    @Nullable
    String text() {
        return sent.isString() ? sent.asString() : OwnJson.spellingOf(sent);
    }

    /** The converter casts, and takes a value of another kind for 0, false or null. */
    @Nullable
    Object made() {
        String spelling = OwnJson.spellingOf(sent);
        BigDecimal number = spelling == null ? BigDecimal.ZERO : new BigDecimal(spelling);
        String natural = spelling == null ? "" : WHOLE.matcher(spelling).matches() ? "int64" : "double";
        return switch (schema.path("type").asString(natural)) {
            case "int8" -> number.byteValue();
            case "int16" -> number.shortValue();
            case "int32" -> number.intValue();
            case "int64" -> number.longValue();
            case "float" -> number.floatValue();
            case "double" -> number.doubleValue();
            case "boolean" -> sent.isBoolean() ? sent : false;
            case "string" -> sent.isString() ? sent : null;
            default -> sent;
        };
    }

    /** Whether the converter keeps even its spelling, as a text column does. */
    boolean isKept() {
        Object made = made();
        return !isPresent()
                || (made instanceof Number ? made.toString().equals(OwnJson.spellingOf(sent)) : sent.equals(made));
    }

    /** Whether the converter keeps its value. */
    boolean fits() {
        String spelling = OwnJson.spellingOf(sent);
        if (spelling == null || !(made() instanceof Number made) || !Double.isFinite(made.doubleValue())) {
            return isKept();
        }
        BigDecimal number = new BigDecimal(spelling);
        // A float's fraction may be printed with more digits than it needs. SentDigits puts those back.
        return new BigDecimal(made.toString()).compareTo(number) == 0
                || (number.stripTrailingZeros().scale() > 0
                        && new BigDecimal(made.doubleValue(), new MathContext(number.precision())).compareTo(number)
                                == 0);
    }
}
