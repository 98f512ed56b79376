package io.surety.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.InputStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A query that a real PostgreSQL answers gets the same answer here, or an error. */
@Timeout(900)
class AgreementTest extends Fixture {
    private static final Pattern NUMBER = Pattern.compile("\\d+(\\.\\d+)?(e[-+]?\\d{1,3}\\b)?");

    /** A quotient is a double here, as the manual says. */
    private static final MathContext DIGITS = new MathContext(11);

    private static final Map<String, List<String>> VALUES = Map.ofEntries(
            Map.entry("boolean", List.of("true", "false")),
            Map.entry("integer", List.of("0", "1", "2", "3", "11", "-2")),
            Map.entry("bigint", List.of("0", "1", "12", "-7")),
            Map.entry("numeric", List.of("0", "2.5", "-0.5", "1.005", "17")),
            Map.entry("double precision", List.of("0", "2.5", "-0.5", "0.3", "17")),
            Map.entry("text", List.of("", "a", "b+", " ab,a\\b ", "%s", "hour", "week", "century", "Asia/Tokyo")),
            Map.entry("date", List.of("2023-10-29", "2024-02-29", "2000-01-31")),
            Map.entry("time without time zone", List.of("00:00:00", "23:10:05.25")),
            Map.entry(
                    "timestamp without time zone",
                    List.of("2023-10-29 02:30:00", "2023-03-26 02:30:00", "2000-01-31 23:10:05.25")),
            Map.entry(
                    "timestamp with time zone",
                    List.of(
                            "2023-10-29 00:30:00Z",
                            "2023-10-29 01:30:00Z",
                            "2023-03-25 01:30:00Z",
                            "2000-01-31 23:10:05.25Z")),
            Map.entry("interval", List.of("1 day", "90 minutes", "-1 day 2 hours", "14 months 1.5 seconds")),
            Map.entry("integer[]", List.of("{}", "{1,2,2}", "{3,NULL}")));

    /** The queries that still differ. {@link OpenDifferencesTest} shows each kind. */
    private static final Pattern OPEN = Pattern.compile("\"(ceil|ceiling|trunc|round)\"\\(\\('-0.5'::double");

    private static @Nullable RealPostgres server;
    private Connection real;
    private final Random random = new Random(1);
    private final List<String> differences = new ArrayList<>();
    private int agreed;

    @BeforeAll
    static void startServer(@TempDir Path dir) throws Exception {
        String programs = System.getenv("SURETY_POSTGRESQL_BIN");
        assumeTrue(programs != null || System.getenv("CI") != null, "SURETY_POSTGRESQL_BIN is not set");
        server = new RealPostgres(Path.of(Objects.requireNonNull(programs, "SURETY_POSTGRESQL_BIN")), dir);
    }

    @AfterAll
    static void stopServer() throws Exception {
        if (server != null) {
            server.stop();
        }
    }

    @BeforeEach
    void load() throws SQLException {
        real = Objects.requireNonNull(server).connect();
        connection = connect("prepareThreshold=0");
        ask("set time zone 'Europe/Berlin'");
        try (Statement statement = real.createStatement()) {
            statement.execute("""
                    set time zone 'Europe/Berlin';
                    create temporary table loads as
                    select to_timestamp(1800000000 + s) as window_end, h::bigint as home, 'it''s ' || h as name,
                      (h + s * 0.001)::numeric(9,3) as load, case when h > 0 then 0.5::float8 end as share,
                      h % 2 = 1 as odd, to_timestamp(1799999999.25 + s) as seen
                    from generate_series(10, 99) s, generate_series(0, 9) h""");
        }
    }

    @AfterEach
    void leave() throws SQLException {
        real.close();
    }

    private static Optional<List<String>> answer(Connection to, String sql, List<?> parameters) {
        try (PreparedStatement statement = to.prepareStatement(sql)) {
            for (int index = 0; index < parameters.size(); index++) {
                statement.setObject(index + 1, parameters.get(index));
            }
            return Optional.of(lines(statement.executeQuery()).stream()
                    .map(line -> NUMBER.matcher(line)
                            .replaceAll(number -> new BigDecimal(number.group())
                                    .round(DIGITS)
                                    .stripTrailingZeros()
                                    .toPlainString()))
                    .toList());
        } catch (SQLException _) {
            return Optional.empty();
        }
    }

    private void compare(String sql, List<?> parameters, boolean mayRefuse) {
        Optional<List<String>> truth = answer(real, sql, parameters);
        Optional<List<String>> ours = truth.flatMap(_ -> answer(connection, sql, parameters));
        if (ours.isPresent() && ours.equals(truth)) {
            agreed++;
        } else if ((ours.isPresent() || !mayRefuse) && !OPEN.matcher(sql).find()) {
            differences.add(
                    "%s %s gives %.200s, not %.200s".formatted(sql, parameters, ours.orElse(null), truth.orElse(null)));
        }
    }

    private void requireAgreement(int least) {
        assertThat(String.join("\n", differences)).isEmpty();
        assertThat(agreed).isGreaterThanOrEqualTo(least);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private String valueOf(String type) {
        return random.nextInt(12) == 0
                ? "(null::" + type + ")"
                : "('" + pick(Objects.requireNonNull(VALUES.get(type))) + "'::" + type + ")";
    }

    /** Of PostgreSQL's functions or operators, those that DuckDB or the port has a name for. Each is a name and then types. */
    private List<List<String>> shared(String signatures) throws SQLException {
        Set<String> names;
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
            names = Set.copyOf(answer(
                            duck,
                            "select function_name from duckdb_functions() union select unnest(['date_bin',"
                                    + " 'quote_ident', 'array_lower', 'array_upper', '=', '<', '~*', '!~', '!~*'])",
                            List.of())
                    .orElseThrow());
        }
        return answer(real, signatures + " order by 1, 2", List.of()).orElseThrow().stream()
                .map(line -> List.of(line.replaceAll("any(compatible)?array", "integer[]")
                        .replaceAll("any(element|compatible|nonarray)|\"any\"", "integer")
                        .split("\\||, ")))
                .filter(words -> names.contains(words.getFirst())
                        && words.size() > 1
                        && VALUES.keySet().containsAll(words.subList(1, words.size())))
                .toList();
    }

    private String argumentsOf(List<String> signature, String between) {
        return signature.stream().skip(1).map(this::valueOf).collect(Collectors.joining(between));
    }

    @Test
    void sharedFunctions() throws SQLException {
        // With one argument, age depends on today's date.
        for (List<String> function : shared("select proname, oidvectortypes(proargtypes) from pg_proc"
                + " where prokind = 'f' and provolatile <> 'v' and proname !~ '^(pg_|has_|current_)'"
                + " and (proname, pronargs) <> ('age', 1)")) {
            for (int draw = 0; draw < 16; draw++) {
                String call = "\"" + function.getFirst() + "\"(" + argumentsOf(function, ", ") + ")";
                // The manual lists negative positions as a difference.
                compare("select " + (call.startsWith("\"substr") ? call.replace("-2", "2") : call), List.of(), true);
            }
        }
        requireAgreement(1000);
    }

    @Test
    void sharedOperators() throws SQLException {
        for (List<String> operator :
                shared("select oprname, oprleft::regtype || ', ' || oprright::regtype from pg_operator")) {
            for (int draw = 0; draw < 12; draw++) {
                compare("select " + argumentsOf(operator, " " + operator.getFirst() + " "), List.of(), true);
            }
        }
        requireAgreement(800);
    }

    @Test
    void sharedAggregates() throws SQLException {
        for (List<String> function :
                shared("select proname, oidvectortypes(proargtypes) from pg_proc where prokind = 'a'")) {
            String columns = function.size() == 2 ? "(x)" : "(x, y)";
            for (int rows : List.of(1, 1, 2, 2, 3, 7)) {
                String values = Stream.generate(() -> "(" + argumentsOf(function, ", ") + ")")
                        .limit(rows)
                        .collect(Collectors.joining(", "));
                compare(
                        "select " + function.getFirst() + columns + " from (values " + values + ") t" + columns,
                        List.of(),
                        true);
            }
        }
        requireAgreement(300);
    }

    @Test
    void casts() {
        VALUES.forEach((from, values) -> values.forEach(value -> VALUES.keySet()
                .forEach(to -> compare("select ('%s'::%s)::%s".formatted(value, from, to), List.of(), true))));
        requireAgreement(120);
    }

    @Test
    void writtenQueries() throws Exception {
        try (InputStream file = Objects.requireNonNull(getClass().getResourceAsStream("agreement.sql"))) {
            new String(file.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("--"))
                    .forEach(line -> compare(line, List.of(), line.endsWith("-- or an error")));
        }
        requireAgreement(30);
    }

    @Test
    void randomQueriesWithParameters() {
        for (int draw = 0; draw < 300; draw++) {
            List<Object> parameters = new ArrayList<>();
            compare(
                    "select " + term(3, parameters)
                            + " from loads where window_end > '2027-01-15 08:01:36Z' group by home order by home",
                    parameters,
                    true);
        }
        requireAgreement(240);
    }

    private String term(int depth, List<Object> parameters) {
        if (depth > 0 && random.nextInt(4) > 0) {
            return pick(List.of(
                            "(%s + %s)",
                            "(%s - %s)",
                            "(%s * %s)",
                            "coalesce(%s, %s)",
                            "greatest(%s, %s)",
                            "least(%s, %s)",
                            "case when home > 4 then %s else %s end",
                            "(array[%s, %s])[2]"))
                    .formatted(term(depth - 1, parameters), term(depth - 1, parameters));
        }
        String leaf = pick(List.of(
                "home",
                "sum(load)",
                "sum(home)",
                "max(load)",
                "sum(round(load, 1))",
                "count(*)",
                "2.25",
                "3",
                "?",
                "(home / ?)"));
        if (leaf.contains("?")) {
            parameters.add(pick(List.of(2, 4L, new BigDecimal(4), new BigDecimal("0.03125"))));
        }
        return leaf;
    }
}
