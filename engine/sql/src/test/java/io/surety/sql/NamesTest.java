package io.surety.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import io.surety.sql.manifest.Entry;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A name stands for its definition, whether it is a task's, a subquery's or a YAML anchor's. */
class NamesTest {
    private static final String WINDOW = "TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)";
    private static final String HOMES =
            "SELECT window_end, home, MAX(load) AS %s FROM " + WINDOW + " GROUP BY window_end, home";
    private static final Manifest PEAKS = Examples.VOLTLINE
            .with(declare("Peak", HOMES.replace("%s", "one"), Examples.VOLTLINE))
            .with(declare("peak", HOMES.replace("%s", "other"), Examples.VOLTLINE));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT one AS peak FROM Peak | Peak
            SELECT other FROM peak AS x | peak
            SELECT other FROM \\"peak\\" | peak
            SELECT MAX(other) AS m FROM TUMBLE(TABLE peak, DESCRIPTOR(window_time), INTERVAL '2' SECOND) GROUP BY window_end | peak
            """)
    void aTaskIsReadByItsOwnSpelling(String sql, String read) {
        assertThat(plan(sql)
                        .upstream()
                        .vertices()
                        .getFirst()
                        .inputs()
                        .getFirst()
                        .from()
                        .name())
                .isEqualTo(read);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT home FROM PEAK", "SELECT home FROM peak AS a JOIN Peak AS b USING (window_end, home)"})
    void aSpellingThatCouldMeanEitherIsRefused(String sql) {
        assertThatThrownBy(() -> plan(sql)).hasMessageContaining("differ only in case");
    }

    @ParameterizedTest
    @CsvSource({"streams, tops", "tables, tops", "streams, TOPS"})
    void aNewStreamMayTakeATasksNameUnlessThatIsRead(String section, String name) {
        Manifest unread = Examples.VOLTLINE.with(declare("tops", HOMES.replace("%s", "one"), Examples.VOLTLINE));
        Manifest read = unread.with(declare("copy", "SELECT home, one FROM tops", unread));
        String text =
                "%s: {%s: {columns: {ts: TIMESTAMP, home: BIGINT, one: BIGINT}, key: [home], time: ts, lateness: 1s}}"
                        .formatted(section, name);
        Manifest namesake = ManifestCompiler.compile(text, unread);

        assertThatThrownBy(() -> ManifestCompiler.compile(text, read))
                .hasMessageContaining("task copy reads task tops by this name");
        assertThat(ManifestCompiler.compile(text, read.with(namesake))).isEqualTo(namesake);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 11, 26})
    void joinsThatDoubleArePlanned(int levels) {
        assertThat(plan(doubling(levels)).upstream().vertices()).hasSizeBetween(levels, 4 * levels);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            window_end, MAX(load) AS window_time | window_time_ window_end window_time
            MAX(load) AS window_end, home AS window_end_ | window_end__ window_end_ window_end window_time
            window_end, home | home window_end window_time
            """)
    void aTasksOwnColumnIsNotLostToATime(String columns, String seen) {
        Manifest own = PEAKS.with(
                declare("own", "SELECT " + columns + " FROM " + WINDOW + " AS w GROUP BY w.window_end, home", PEAKS));
        Manifest copied = own.with(declare("copied", "SELECT * FROM own", own));

        assertThat(ManifestCompiler.plan("SELECT * FROM copied", copied).plan().columns())
                .extracting(column -> column.name())
                .containsExactly(seen.split(" ", -1));
    }

    @Test
    void joinsThatDoubleTooOftenAreRefused() {
        assertThatThrownBy(() -> plan(doubling(100))).hasMessageContaining("a query's plan may take");
    }

    @Test
    void aSummaryOfRowsIsStillNamedAfterAFurtherJoin() {
        String sql =
                "WITH l AS (%s) SELECT home FROM l JOIN (SELECT window_end, AVG(own) AS m FROM l GROUP BY window_end) USING (window_end) JOIN peak USING (window_end, home) WHERE own > m"
                        .formatted(HOMES.replace("%s", "own"));

        assertThat(plan(sql).plan().gather().shown()).hasSize(1);
    }

    @Test
    void aGlobalIsStillNamedAfterAFurtherJoin() {
        requireNamedAfterAFurtherJoin("MEDIAN(load)");
    }

    @Test
    void aDistinctCountIsStillNamedAfterAFurtherJoin() {
        requireNamedAfterAFurtherJoin("COUNT(DISTINCT load)");
    }

    private static void requireNamedAfterAFurtherJoin(String global) {
        String sql =
                "SELECT home FROM (%s) JOIN (SELECT window_end, %s AS m FROM %s GROUP BY window_end) USING (window_end) JOIN peak USING (window_end, home) WHERE own > m"
                        .formatted(HOMES.replace("%s", "own"), global, WINDOW);

        assertThat(plan(sql).plan().gather().shown()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {a: &x berlin, b: *x} | {a: berlin, b: berlin}
            {a: &x '1', b: &y 1, c: [*x, *y]} | {a: '1', b: 1, c: ['1', 1]}
            {a: &x [site, &y plug], b: *x, c: *y} | {a: [site, plug], b: [site, plug], c: plug}
            {a: &x 1, b: &y {c: *x}, d: *y} | {a: 1, b: {c: 1}, d: {c: 1}}
            {a: &x 1, b: &x 2, c: *x} | {a: 1, b: 2, c: 2}
            {a: &x k, *x : 2} | {a: k, k: 2}
            {a: &x {p: 1}, b: {<<: *x, q: 2}} | {a: {p: 1}, b: {p: 1, q: 2}}
            """)
    void anAliasIsWhatItStandsFor(String text, String plain) {
        assertThat(Entry.parse(text)).isEqualTo(Entry.parse(plain));
    }

    @Test
    void anEmptyValueIsAbsent() {
        assertThat(Entry.parse("tasks:\n").get("tasks").isPresent()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a: *missing", "a: &missing [*missing]"})
    void anAliasOfNothingIsRefused(String text) {
        assertThatThrownBy(() -> Entry.parse(text)).hasMessageContaining("missing");
    }

    @Test
    void aliasesThatDoubleAreRefused() {
        String text = IntStream.range(0, 60)
                .mapToObj(level -> "a%d: &a%d [*a%d, *a%d]".formatted(level + 1, level + 1, level, level))
                .collect(Collectors.joining("\n", "a0: &a0 x\n", ""));

        assertThatThrownBy(() -> Entry.parse(text)).hasMessageContaining("too many");
    }

    private static String doubling(int levels) {
        return IntStream.range(0, levels)
                .mapToObj(level ->
                        ", a%d AS (SELECT x.window_end, x.home, y.s FROM a%d x JOIN a%d y ON x.window_end = y.window_end AND x.home = y.home)"
                                .formatted(level + 1, level, level))
                .collect(Collectors.joining(
                        "", "WITH a0 AS (" + HOMES.replace("%s", "s") + ")", " SELECT home, s FROM a" + levels));
    }

    private static TaskDefinition plan(String sql) {
        return declare("t", sql, PEAKS).tasks().getFirst();
    }

    private static Manifest declare(String name, String sql, Manifest current) {
        return ManifestCompiler.compile(
                "tasks: {%s: {sql: \"%s\", contract: {ceiling: 60s}}}".formatted(name, sql), current);
    }
}
