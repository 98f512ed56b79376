package io.surety.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.surety.sql.bind.Refusal;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Short texts that stand for vast queries. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeQueryTest {
    private static final String WINDOW = "TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND)";
    private static final String HOMES =
            "SELECT window_end, home, MAX(load) AS s FROM " + WINDOW + " GROUP BY window_end, home";

    /** Each makes a query of any size. */
    enum Shape {
        SWITCHED_CASES(size -> sumOf(nested(size, "CASE $ " + list(10, " ", n -> "WHEN " + n + " THEN 1") + " END"))),
        JOINED_STARS(size -> chain(size, "SELECT * FROM $ a JOIN $ b USING (window_end, home)")),
        REPEATED_STARS(size -> chain(size, "SELECT *, *, * FROM $")),
        DOUBLED_NAMES(size -> chain(size, "SELECT window_end, home, s + s AS s FROM $")),
        SELF_JOINS(size -> chain(size, "SELECT a.window_end, a.home, b.s FROM $ a JOIN $ b USING (window_end, home)")),
        CUBE(size -> "SELECT COUNT(*) FROM " + WINDOW + " GROUP BY window_end, CUBE("
                + list(size, ",", n -> "plug+" + n) + ")"),
        ROLLUPS(size -> "SELECT COUNT(*) FROM " + WINDOW + " GROUP BY window_end, "
                + list(size, ",", n -> "ROLLUP(plug+" + n + ")")),
        NULLIFS(size -> sumOf(nested(size, "NULLIF($, 1)"))),
        FUNCTIONS(size -> sumOf(nested(size, "ROUND(ABS($))"))),
        COALESCES(size -> sumOf(nested(size, "COALESCE($, 1)"))),
        BETWEENS(size -> sumOf(nested(size, "CASE WHEN $ BETWEEN 1 AND 2 THEN 1 END"))),
        CASTS(size -> sumOf(nested(size, "CAST($ AS BIGINT)"))),
        PARENTHESES(size -> sumOf(nested(size, "($)"))),
        LISTS(size -> sumOf(nested(size, "CASE WHEN $ IN (home, plug, home + 1) THEN 1 END"))),
        SUBQUERIES(size -> nested(size, "SELECT * FROM ($)").replace("plug", HOMES)),
        JOINS(size -> "WITH t AS (" + HOMES + ") SELECT t.home FROM t" + list(size, "", n -> ",t t" + n)),
        ORDERED_NAMES(size -> "SELECT home, " + sum(11, "s") + " AS x FROM (" + HOMES + ") ORDER BY "
                + list(size, ",", _ -> "x") + " LIMIT 1"),
        SELECTED_NAMES(size -> "WITH t AS (SELECT window_end, home, " + sum(11, "s") + " AS x FROM (" + HOMES
                + ")) SELECT " + list(size, ",", _ -> "x") + " FROM t GROUP BY window_end, x"),
        JOINED_NAMES(size -> "WITH t AS (SELECT window_end, home, " + sum(11, "s") + " AS x FROM (" + HOMES
                + ")), u AS (SELECT window_end, home, " + list(size, ",", n -> "x x" + n)
                + " FROM t) SELECT u.home FROM u JOIN u v USING (window_end, home)"),
        AGGREGATES(size ->
                "SELECT " + list(size, ",", n -> "MAX(load+" + n + ")") + " FROM " + WINDOW + " GROUP BY window_end");

        @SuppressWarnings("ImmutableEnumChecker")
        final IntFunction<String> sql;

        Shape(IntFunction<String> sql) {
            this.sql = sql;
        }
    }

    @ParameterizedTest
    @EnumSource
    void everySizeIsPlannedOrRefused(Shape shape) {
        for (int size : new int[] {1, 4, 9, 20, 45, 300, 3_000, 25_000}) {
            String sql = shape.sql.apply(size);
            if (sql.length() > 65_536) {
                return;
            }
            Throwable thrown = catchThrowable(() -> plan(sql));
            if (thrown != null) {
                assertThat(thrown).as("size %d", size).isInstanceOf(Refusal.class);
            }
        }
    }

    @Test
    void aRefusalNamesTheLimit() {
        assertThatThrownBy(() -> plan(Shape.SWITCHED_CASES.sql.apply(7))).hasMessageContaining("100000 terms");
        assertThatThrownBy(() -> plan(Shape.JOINED_STARS.sql.apply(19))).hasMessageContaining("64 columns");
        assertThatThrownBy(() -> plan(Shape.JOINED_NAMES.sql.apply(3_000))).hasMessageContaining("100000 terms");
    }

    @Test
    void theLongestListsThatTheTextHoldsAreStillPlanned() {
        plan("SELECT "
                + list(2, ",", n -> "COUNT(*) FILTER (WHERE home IN (" + list(4_900, ",", v -> "" + (v + n)) + "))")
                + " FROM " + WINDOW + " GROUP BY window_end");
    }

    @Test
    void anInterruptEndsACompilation() {
        plan(HOMES);
        Thread.currentThread().interrupt();
        Throwable thrown = catchThrowable(() -> plan(HOMES));

        assertThat(Thread.interrupted()).isTrue();
        assertThat(thrown).isInstanceOf(Refusal.class).hasMessageContaining("too long to compile");
    }

    private static void plan(String sql) {
        var _ = ManifestCompiler.plan(sql, Examples.VOLTLINE);
    }

    private static String sumOf(String value) {
        return "SELECT home, SUM(" + value + ") AS s FROM " + WINDOW + " GROUP BY window_end, home";
    }

    private static String nested(int depth, String form) {
        int at = form.indexOf('$');
        return form.substring(0, at).repeat(depth) + "plug"
                + form.substring(at + 1).repeat(depth);
    }

    private static String sum(int depth, String name) {
        return depth == 0 ? name : "(" + sum(depth - 1, name) + "+" + sum(depth - 1, name) + ")";
    }

    private static String chain(int steps, String step) {
        return "WITH t0 AS (" + HOMES + ")"
                + list(steps, "", n -> ", t" + (n + 1) + " AS (" + step.replace("$", "t" + n) + ")")
                + " SELECT home, s FROM t" + steps;
    }

    private static String list(int count, String separator, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(separator));
    }
}
