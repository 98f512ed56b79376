package io.surety.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.surety.postgres.engine.Agreed;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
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
    private static final Pattern NUMBER = Pattern.compile("\\d+(\\.\\d+)?e[-+]?\\d{1,3}\\b|\\d+\\.\\d+|\\d{12,}");

    /** A quotient is a double here, as the manual says. */
    private static final MathContext DIGITS = new MathContext(11);

    /** Calls for each entry of the list. Raise it, or change the seed, to search further. */
    private static final int DRAWS = Integer.getInteger("agreement.draws", 12);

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

    private static @Nullable RealPostgres server;
    private Connection real;
    private final Random random = new Random(Long.getLong("agreement.seed", 1));
    private final Calls calls = new Calls(random);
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
        results.hasLostResults = false;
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
                Object value = parameters.get(index);
                if (value instanceof String) {
                    statement.setObject(index + 1, value, Types.OTHER);
                } else {
                    statement.setObject(index + 1, value);
                }
            }
            ResultSet rows = statement.executeQuery();
            List<String> names = new ArrayList<>();
            for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                names.add(rows.getMetaData().getColumnLabel(column));
            }
            return Optional.of(Stream.concat(
                            Stream.of(String.join("|", names)),
                            lines(rows).stream()
                                    .map(line -> NUMBER.matcher(line)
                                            .replaceAll(number -> new BigDecimal(number.group())
                                                    .round(DIGITS)
                                                    .stripTrailingZeros()
                                                    .toPlainString())))
                    .toList());
        } catch (SQLException _) {
            return Optional.empty();
        }
    }

    /** Whether both gave an answer, and the same. */
    private boolean compare(String sql, List<?> parameters, boolean mayRefuse) {
        Optional<List<String>> truth = answer(real, sql, parameters);
        Optional<List<String>> ours = truth.flatMap(_ -> answer(connection, sql, parameters));
        if (ours.isPresent() && ours.equals(truth)) {
            agreed++;
            return true;
        } else if (ours.isPresent() || !mayRefuse) {
            differences.add(
                    "%s %s gives %.200s, not %.200s".formatted(sql, parameters, ours.orElse(null), truth.orElse(null)));
        }
        return false;
    }

    private void requireAgreement(int least) {
        assertThat(String.join("\n", differences)).isEmpty();
        assertThat(agreed).isGreaterThanOrEqualTo(least);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    @Test
    void eachEntryOfTheList() {
        Set<String> aggregates = namesOf("select proname from pg_proc where prokind = 'a'");
        Set<String> windows = namesOf("select proname from pg_proc where prokind = 'w'");
        for (Agreed.Entry entry : Agreed.LIST.entries()) {
            int before = agreed;
            for (int tries = 0, asked = 0; asked < DRAWS && tries < 20 * DRAWS; tries++) {
                Calls.Call call = calls.draw(entry);
                String sql = windows.contains(entry.name())
                        ? call.overWindow()
                        : aggregates.contains(entry.name()) || entry.name().startsWith("quantile")
                                ? call.overGroups()
                                : tries % 3 == 1 ? call.acrossSteps() : call.alone();
                if (answer(real, sql, List.of()).isPresent()) {
                    compare(sql, List.of(), true);
                    asked++;
                }
            }
            if (agreed == before) {
                differences.add(entry + " was never answered by both");
            }
        }
        requireAgreement(Agreed.LIST.entries().size() * DRAWS * 3 / 4);
    }

    private Set<String> namesOf(String sql) {
        return Set.copyOf(answer(real, sql, List.of()).orElseThrow());
    }

    /** What is about the server, is random, or is refused by Meanings has no one answer to compare. */
    @Test
    void eachNameThatBothHaveIsListedOrLeftOut() throws SQLException {
        Set<String> theirs = namesOf("select proname from pg_proc union select oprname from pg_operator");
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
            assertThat(answer(
                                    duck,
                                    "select function_name from duckdb_functions() where function_type <> 'table'",
                                    List.of())
                            .orElseThrow()
                            .stream()
                            .filter(theirs::contains)
                            .distinct()
                            .filter(name -> !Agreed.LIST.names().contains(name))
                            .filter(name -> !name.matches("(pg|has|current|inet|txid)_.*|.*_description|session_user"
                                    + "|format_type|version|(curr|next)val|now|transaction_timestamp"
                                    + "|random|setseed|gen_random_uuid|uuidv[47]|format|json_object")))
                    .isEmpty();
        }
    }

    /** As node-postgres sends them. */
    @Test
    void numbersWithNoType() {
        for (String term : List.of(
                "load > ?",
                "? < load",
                "load between ? and 5",
                "load in (?, 1)",
                "load > ?::numeric",
                "share < ?",
                "coalesce(nullif(load, 1.01), ?)",
                "greatest(load, ?)",
                "case when odd then ? else load end",
                "load * ?",
                "power(load, ?)",
                "abs(load - ?)",
                "round(?)",
                "to_timestamp(?)",
                "load <> all(array[?, 1.0])",
                "sum(home) over () > ?",
                "sum(load) over () > ?",
                "avg(load) over () > ?",
                "extract(hour from window_end) > ?",
                "(load, home) > (?, 1)",
                "nullif(load, ?)",
                "sqrt(?)",
                "count(*) over (order by load range between ? preceding and current row)",
                "(select percentile_cont(?) within group (order by load) from loads)",
                "(select percentile_disc(?) within group (order by load desc) from loads)")) {
            for (String number : List.of("1", "0.010333333333333333", "1e-1")) {
                compare("select " + term + " from loads where load % 1 < 0.012 order by load", List.of(number), false);
            }
        }
        for (String term : List.of(
                "round(load, ?)",
                "ntile(?) over (order by load)",
                "lag(load, ?) over (order by load)",
                "left(name, ?)",
                "home % ?",
                "make_date(2027, ?, 1)",
                "(select count(*) from generate_series(1, ?))",
                "(select load from loads order by 1 limit 1 offset ?)",
                "substr(name, ?)",
                "window_end + ? * interval '1 day'",
                "sum(load) over (order by load rows ? preceding)")) {
            compare("select " + term + " from loads where load % 1 < 0.012 order by load", List.of("2"), false);
        }
        requireAgreement(80);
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

    /** These four draw from PostgreSQL's signatures, and so try what the list leaves out. */
    @Test
    void sharedFunctions() throws SQLException {
        // With one argument, age depends on today's date.
        for (List<String> function : shared("select proname, oidvectortypes(proargtypes) from pg_proc"
                + " where prokind = 'f' and provolatile <> 'v' and proname !~ '^(pg_|has_|current_)'"
                + " and (proname, pronargs) <> ('age', 1)")) {
            for (int draw = 0; draw < DRAWS / 3; draw++) {
                String call = "\"" + function.getFirst() + "\"(" + argumentsOf(function, ", ") + ")";
                // The manual lists negative positions as a difference.
                compare("select " + (call.startsWith("\"substr") ? call.replace("-2", "2") : call), List.of(), true);
            }
        }
        requireAgreement(DRAWS / 3 * 1000 / 16);
    }

    @Test
    void sharedOperators() throws SQLException {
        for (List<String> operator :
                shared("select oprname, oprleft::regtype || ', ' || oprright::regtype from pg_operator")) {
            for (int draw = 0; draw < DRAWS / 3; draw++) {
                compare("select " + argumentsOf(operator, " " + operator.getFirst() + " "), List.of(), true);
            }
        }
        requireAgreement(DRAWS / 3 * 800 / 12);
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
                .forEach(to -> compare("select ('%s'::%s)::%s as v".formatted(value, from, to), List.of(), true))));
        requireAgreement(120);
    }

    @Test
    void anArrayThatIsCastFromTextIsNamedAfterItsType() {
        compare("select '{1,2}'::integer[], ('{1,2}'::integer[])::text", List.of(), false);
        requireAgreement(1);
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
                            + " as v from loads where window_end > '2027-01-15 08:01:36Z' group by home order by home",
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
