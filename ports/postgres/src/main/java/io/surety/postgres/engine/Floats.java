package io.surety.postgres.engine;

import io.surety.postgres.wire.Cells;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Locale;
import java.util.stream.Stream;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import org.jspecify.annotations.Nullable;

/** Arithmetic that fails where PostgreSQL's does, and DuckDB's gives infinity, NaN or zero. A macro would compute each operand thrice. */
enum Floats {
    PLUS("\\+"),
    MINUS("-"),
    TIMES("\\*"),
    OVER("//"),
    POWER("\\^|pow|power"),
    EXP("exp");

    /** Gives its argument. Unlike a cast of a double to a double, it shows in a plan. */
    static final String MARK = "pg_float";

    /** Gives its argument, unless that is -0. */
    static final String SORTED = "pg_sorted";

    private final String signature;

    Floats(String names) {
        signature = "(" + names + ") FLOAT8" + (names.equals("exp") ? "" : " FLOAT8");
    }

    static void register(Connection connection) throws SQLException {
        for (Floats operation : values()) {
            try (var builder = DuckDBFunctions.scalarFunction()) {
                builder.withName(operation.function())
                        .withParameters(Double.class, Double.class)
                        .withReturnType(Double.class)
                        .withDoubleFunction(operation::checked)
                        .register(connection);
            }
        }
        try (var builder = DuckDBFunctions.scalarFunction()) {
            builder.withName("pg_float_text")
                    .withParameters(Double.class, Boolean.class)
                    .withReturnType(String.class)
                    .withNullInNullOut()
                    .withFunction(Floats::text)
                    .register(connection);
        }
        try (var builder = DuckDBFunctions.scalarFunction()) {
            builder.withName("pg_numeric_text")
                    .withParameter(Double.class)
                    .withReturnType(String.class)
                    .withFunction(Floats::numericText)
                    .register(connection);
        }
        try (var builder = DuckDBFunctions.scalarFunction()) {
            builder.withName(MARK)
                    .withParameter(Double.class)
                    .withReturnType(Double.class)
                    .withDoubleFunction(number -> number)
                    .register(connection);
        }
        try (var builder = DuckDBFunctions.scalarFunction()) {
            builder.withName(SORTED)
                    .withParameter(Double.class)
                    .withReturnType(Double.class)
                    .withDoubleFunction(Floats::sorted)
                    .register(connection);
        }
        Texts.register(connection);
        DuckDBDriver.clearFunctionsRegistry();
    }

    private static double sorted(double number) {
        if (Double.compare(number, -0.0) == 0) {
            throw new ArithmeticException("a float's -0 cannot be both sorted by and selected: add 0 to it");
        }
        return number;
    }

    private static @Nullable String numericText(@Nullable Double number) {
        return number == null || !Double.isFinite(number)
                ? text(number, false)
                : BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }

    private static @Nullable String text(@Nullable Double number, Boolean single) {
        if (number == null) {
            return null;
        }
        return single ? Cells.floatText(number.floatValue()) : Cells.floatText(number);
    }

    /** The template that replaces a call of doubles with this name and these types. */
    static @Nullable String repairOf(String call) {
        return Stream.of(values())
                .filter(operation -> call.matches(operation.signature))
                .map(Floats::template)
                .findFirst()
                .orElse(null);
    }

    /** DuckDB reorders conditions unless it knows that one can fail, as pg_divisor and a subscript can. */
    private String template() {
        return function()
                + switch (this) {
                    case OVER -> "(a::double, pg_divisor(b)::double)";
                    case POWER -> "([a::double][1], b::double)";
                    case EXP -> "([a::double][1], 0)";
                    default -> "(a::double, b::double)";
                };
    }

    private String function() {
        return "pg_" + name().toLowerCase(Locale.ROOT);
    }

    private double checked(double a, double b) {
        double result = switch (this) {
            case PLUS -> a + b;
            case MINUS -> a - b;
            case TIMES -> a * b;
            case OVER -> a / b;
            // Java alone makes NaN of these.
            case POWER -> a == 1 || (a == -1 && Double.isInfinite(b)) ? 1 : Math.pow(a, b);
            case EXP -> Math.exp(a);
        };
        if (!Double.isFinite(a) || !Double.isFinite(b)) {
            return result;
        } else if (Double.isNaN(result)) {
            throw new ArithmeticException("a negative number has only whole powers");
        } else if (Double.isInfinite(result)) {
            throw new ArithmeticException("overflow past 1e308: bound an exponent with least()");
        } else if (result == 0 && !isZero(a, b)) {
            throw new ArithmeticException("underflow below 1e-308: bound an exponent with greatest()");
        }
        return result;
    }

    /** Whether a result of 0 stands. */
    private boolean isZero(double a, double b) {
        return switch (this) {
            case PLUS, MINUS -> true;
            case TIMES -> a == 0 || b == 0;
            case OVER, POWER -> a == 0;
            case EXP -> false;
        };
    }
}
