package io.surety.simulation;

import io.surety.reference.AlertModel;
import io.surety.reference.QueryModel;
import io.surety.reference.TableModel;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws tasks over a {@link Grid} and over each other, each as SQL and as a model. */
final class RandomGraph {
    private static final List<String> AGGREGATES = List.of("SUM", "COUNT", "MIN", "MAX", "MEDIAN");
    private static final Map<String, List<String>> TABLE_VALUES =
            new TreeMap<>(Map.of("homes", List.of("feeder", "fuse"), "feeders", List.of("region")));

    /**
     * Rows with window_end, some labels, the BIGINT a and the DOUBLE d.
     *
     * @param sql a query, or what follows FROM
     * @param keys those of the labels that tell the rows apart
     */
    record Query(String sql, List<String> labels, List<String> keys, QueryModel model) {
        List<Map<String, Object>> at(long windowEnd) {
            return model.at(windowEnd).stream()
                    .map(row -> QueryModel.only(plus(labels, List.of("a", "d")), row))
                    .toList();
        }

        private Query as(String other) {
            return new Query(other, labels, keys, model);
        }
    }

    /** As a manifest's field, and as a model. */
    private record Alert(String field, AlertModel.Rule rule) {}

    /** Whether half the tasks from now on have an alert. */
    boolean withAlerts;

    final Map<String, Query> tasks = new LinkedHashMap<>();

    /** By task and window_end, the revision that the cluster says made a result. The models ask only when they are checked. */
    final Map<String, NavigableMap<Long, Integer>> madeBy = new HashMap<>();

    /** By task, from revision 1 on. */
    private final Map<String, List<Query>> revisions = new HashMap<>();

    /** The same for the tasks that have one. */
    private final Map<String, List<Alert>> alerts = new HashMap<>();

    /** Those that the query which is being drawn may read. */
    private List<String> readable = List.of();

    private final Grid grid;
    private final Random random;

    RandomGraph(Grid grid, long seed) {
        this.grid = grid;
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    /** Returns its manifest. */
    String addTask() {
        readable = List.copyOf(tasks.keySet());
        Query query = query(2);
        String name = "t" + tasks.size();
        revisions.put(name, new ArrayList<>(List.of(query)));
        QueryModel model = QueryModel.revised(query.model.slideSeconds(), end -> revisionAt(name, end).model);
        if (!withAlerts || query.labels.contains("since") || (!alerts.isEmpty() && random.nextBoolean())) {
            tasks.put(name, new Query(query.sql, query.labels, query.keys, model));
            return manifestOf(name, query, 1);
        }
        List<Alert> own = new ArrayList<>(List.of(alertOn(query)));
        alerts.put(name, own);
        QueryModel firing = AlertModel.over(
                model, query.keys, () -> madeBy.get(name).firstKey(), end -> own.get(numberAt(name, end) - 1).rule);
        tasks.put(name, new Query(query.sql, plus(query.labels, List.of("since")), query.keys, firing));
        return manifestOf(name, query, 1);
    }

    /** Remainders, since they are true now and then whatever the values' scale. One of seven makes a condition null. */
    private Alert alertOn(Query query) {
        long slide = query.model.slideSeconds();
        long fires = 1L + random.nextInt(4);
        long clears = random.nextInt(4);
        long forSeconds = slide * random.nextInt(4);
        long clearForSeconds = slide * random.nextInt(4);
        long forgetSeconds = random.nextBoolean() ? 1 + random.nextInt(8) : 86_400;
        Function<Map<String, Object>, Optional<Long>> told =
                row -> Optional.ofNullable((Long) row.get("a")).map(Math::abs).filter(a -> a % 7 != 6);
        String value = "CASE WHEN MOD(ABS(a), 7) <> 6 THEN ABS(a) END";
        return new Alert(
                ", alert: {when: 'MOD(%s, 5) < %d', for: %ds, %sclear_for: %ds, forget: %ds}"
                        .formatted(
                                value,
                                fires,
                                forSeconds,
                                clears == 0 ? "" : "clear: 'MOD(ABS(a), 4) < %d', ".formatted(clears),
                                clearForSeconds,
                                forgetSeconds),
                new AlertModel.Rule(
                        row -> told.apply(row).map(a -> a % 5 < fires),
                        forSeconds,
                        row -> clears == 0
                                ? told.apply(row).map(a -> a % 5 >= fires)
                                : Optional.ofNullable((Long) row.get("a")).map(a -> Math.abs(a) % 4 < clears),
                        clearForSeconds,
                        forgetSeconds));
    }

    /** Gives some task an unrelated query of the same shape, or if the cluster takes none of those, a variant of its own. */
    String revise(Predicate<String> apply) {
        String name = pick(tasks.keySet());
        List<Query> earlier = revisions.get(name);
        Query old = earlier.getLast();
        Optional.ofNullable(alerts.get(name)).ifPresent(own -> own.add(alertOn(old)));
        readable =
                tasks.keySet().stream().takeWhile(other -> !other.equals(name)).toList();
        Query variant = selected(
                new Query(
                        "(" + old.sql + ") AS x",
                        old.labels,
                        old.keys,
                        old.model.then(all -> all.map(
                                row -> with(row, "a", row.get("a") instanceof Long a ? (Object) (a + 1) : null)))),
                "a + 1",
                "");
        Iterator<Query> candidates = Stream.concat(
                        Stream.generate(() -> query(2))
                                .limit(200)
                                .filter(other -> other.labels.equals(old.labels)
                                        && other.keys.equals(old.keys)
                                        && other.model.slideSeconds() == old.model.slideSeconds())
                                .limit(3)
                                .toList()
                                .stream(),
                        Stream.of(variant, old))
                .iterator();
        Query taken = candidates.next();
        while (!apply.test(manifestOf(name, taken, earlier.size() + 1))) {
            taken = candidates.next();
        }
        earlier.add(taken);
        return name;
    }

    int newestRevisionOf(String task) {
        return revisions.get(task).size();
    }

    Query revisionAt(String task, long windowEnd) {
        return revisions.get(task).get(numberAt(task, windowEnd) - 1);
    }

    private int numberAt(String task, long windowEnd) {
        if (newestRevisionOf(task) == 1) {
            return 1;
        }
        Map.Entry<Long, Integer> known = madeBy.get(task).floorEntry(windowEnd);
        return (known == null ? madeBy.get(task).firstEntry() : known).getValue();
    }

    private String manifestOf(String name, Query query, int revision) {
        return "tasks: {%s: {sql: \"%s\", contract: {ceiling: 6s}, revision: %d%s}}"
                .formatted(
                        name,
                        query.sql,
                        revision,
                        alerts.containsKey(name) ? alerts.get(name).getLast().field : "");
    }

    private Query query(int depth) {
        return switch (depth == 0 ? 0 : random.nextInt(8)) {
            case 0 -> grouped(readings());
            case 1 -> readable.isEmpty() ? grouped(readings()) : grouped(windowOverTask());
            case 2 -> {
                Query rows = input(depth);
                yield rows.keys.isEmpty() ? filtered(rows) : grouped(rows);
            }
            case 3 -> filtered(input(depth));
            case 4 -> selected(withTable(input(depth), "window_end"), "a", "");
            case 5 -> top(input(depth));
            default -> joined(input(depth), depth);
        };
    }

    /** A task or a subquery. */
    private Query input(int depth) {
        if (readable.isEmpty() || random.nextBoolean()) {
            Query inner = query(depth - 1);
            return inner.as("(" + inner.sql + ") AS x");
        }
        String task = pick(readable);
        return tasks.get(task).as(task + " AS x");
    }

    private Query readings() {
        String stream = random.nextInt(4) == 0 ? "meters" : "readings";
        long slide = random.nextInt(5) == 0 ? 3 : 1;
        long size = slide + random.nextInt(6);
        Query rows = new Query(
                hop(stream, "ts", slide, size),
                stream.equals("meters") ? List.of("feeder") : List.of("home", "plug"),
                List.of(),
                QueryModel.hop(grid.streams.get(stream), slide, size));
        for (int tables = random.nextInt(3); tables > 0; tables--) {
            rows = withTable(rows, "ts");
        }
        return rows;
    }

    private Query windowOverTask() {
        String name = pick(readable);
        long slide = 1L + random.nextInt(3);
        long size = slide + random.nextInt(6);
        return new Query(
                hop(name, "window_time", slide, size),
                tasks.get(name).labels,
                List.of(),
                tasks.get(name).model.hopOverRows(slide, size));
    }

    private static String hop(String table, String time, long slide, long size) {
        return "HOP(TABLE %s, DESCRIPTOR(%s), INTERVAL '%d' SECOND, INTERVAL '%d' SECOND) AS x"
                .formatted(table, time, slide, size);
    }

    /** Unchanged if no table has anything to add. */
    private Query withTable(Query rows, String time) {
        for (Map.Entry<String, List<String>> table : TABLE_VALUES.entrySet()) {
            TableModel model = grid.tables.get(table.getKey());
            if (rows.labels.contains(model.keyColumn()) && Collections.disjoint(rows.labels, table.getValue())) {
                boolean outer = random.nextBoolean();
                if (outer && table.getKey().equals("homes") && random.nextBoolean()) {
                    return withFusedHomes(rows, time);
                }
                return new Query(
                        "%s %s JOIN %s FOR SYSTEM_TIME AS OF x.%s USING (%s)"
                                .formatted(rows.sql, outer ? "LEFT" : "", table.getKey(), time, model.keyColumn()),
                        plus(rows.labels, table.getValue()),
                        rows.keys,
                        rows.model.joinAsOf(model, outer, _ -> true));
            }
        }
        return rows;
    }

    /** Both sides then have a home, which {@link #listed} allows for. */
    private Query withFusedHomes(Query rows, String time) {
        return new Query(
                rows.sql + " LEFT JOIN homes FOR SYSTEM_TIME AS OF x." + time + " AS h ON x.home = h.home AND fuse > 0",
                plus(rows.labels, TABLE_VALUES.get("homes")),
                rows.keys,
                rows.model.joinAsOf(
                        grid.tables.get("homes"), true, row -> row.get("fuse") instanceof Long fuse && fuse > 0));
    }

    private static String listed(List<String> labels) {
        return String.join(", ", plus(List.of("x.window_end"), labels)).replace("home", "x.home");
    }

    private Query grouped(Query rows) {
        List<String> keys = new ArrayList<>(rows.labels);
        keys.removeIf(_ -> random.nextInt(5) < 2);
        Collections.shuffle(keys, random);
        String function = pick(AGGREGATES);
        String ofDoubles = rows.sql.matches("HOP.TABLE \\w+, DESCRIPTOR.ts.*") || random.nextInt(4) == 0
                ? "AVG"
                : pick(List.of("MIN", "MAX", "MEDIAN", "SUM"));
        String argument = ofDoubles.equals("AVG") ? "a" : "d";
        String columns = listed(keys);
        return new Query(
                "SELECT %s, %s(a) AS a, %s(%s) AS d FROM %s GROUP BY %s"
                        .formatted(columns, function, ofDoubles, argument, rows.sql, columns),
                keys,
                keys,
                rows.model.groupBy(
                        keys,
                        group -> with(
                                with(Map.of(), "a", aggregate(function, "a", group)),
                                "d",
                                aggregate(ofDoubles, argument, group))));
    }

    private static Object aggregate(String function, String column, List<Map<String, Object>> rows) {
        List<Number> values = rows.stream()
                .map(row -> (Number) row.get(column))
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingDouble(Number::doubleValue))
                .toList();
        if (function.equals("COUNT") || values.isEmpty()) {
            return function.equals("COUNT") ? (Object) (long) values.size() : null;
        }
        BigDecimal sum = values.stream()
                .map(value -> new BigDecimal(value.doubleValue()))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        return switch (function) {
            case "MIN" -> values.getFirst();
            case "MAX" -> values.getLast();
            case "MEDIAN" -> values.get((values.size() - 1) / 2);
            case "AVG" -> sum.doubleValue() / values.size();
            default -> column.equals("d") ? (Object) sum.doubleValue() : (Object) sum.longValueExact();
        };
    }

    private Query filtered(Query rows) {
        long remainder = random.nextInt(3);
        return selected(
                new Query(
                        rows.sql,
                        rows.labels,
                        rows.keys,
                        rows.model.then(
                                all -> all.filter(row -> row.get("a") instanceof Long a && a % 3 != remainder))),
                "a",
                " WHERE MOD(a, 3) <> " + remainder);
    }

    private Query top(Query rows) {
        List<String> columns = plus(List.of("a"), rows.keys);
        Comparator<Object> values = (one, other) ->
                one instanceof Long number ? number.compareTo((Long) other) : ((String) one).compareTo((String) other);
        Comparator<Map<String, Object>> order = columns.stream()
                .map(column -> Comparator.comparing(
                        (Map<String, Object> row) -> row.get(column), Comparator.nullsLast(values)))
                .reduce(Comparator::thenComparing)
                .orElseThrow();
        return selected(
                new Query(
                        rows.sql,
                        rows.labels,
                        rows.keys,
                        rows.model.then(all -> all.sorted(order).limit(4))),
                "a",
                " ORDER BY " + String.join(", ", columns) + " LIMIT 4");
    }

    /** The right side is drawn until it fits. Its a is called b, and is taken from the left's. */
    private Query joined(Query left, int depth) {
        Query right = Stream.generate(() -> input(depth))
                .limit(50)
                .filter(other -> other.model.slideSeconds() == left.model.slideSeconds()
                        && left.labels.containsAll(other.keys)
                        && (!other.keys.isEmpty() || random.nextInt(4) == 0))
                .findFirst()
                .orElse(left);
        boolean outer = random.nextBoolean();
        boolean picky = random.nextInt(3) == 0;
        List<String> shared = plus(List.of("window_end"), right.keys);
        String from = "%s %s JOIN (SELECT %s, a AS b FROM %s) AS y ON %s%s"
                .formatted(
                        left.sql,
                        outer ? "LEFT" : "",
                        shared.stream().map(name -> name + " AS y_" + name).collect(Collectors.joining(", ")),
                        right.sql,
                        shared.stream().map(name -> name + " = y_" + name).collect(Collectors.joining(" AND ")),
                        picky ? " AND a <= b" : "");
        QueryModel model = left.model
                .join(
                        right.model.then(
                                all -> all.map(row -> with(QueryModel.only(right.keys, row), "b", row.get("a")))),
                        right.keys,
                        outer,
                        row -> !picky || (row.get("a") instanceof Long a && row.get("b") instanceof Long b && a <= b))
                .then(all -> all.map(row -> with(
                        with(row, "b", null),
                        "a",
                        row.get("a") instanceof Long a ? (Object) (a - (Long) row.getOrDefault("b", 7L)) : null)));
        return selected(new Query(from, left.labels, left.keys, model), "a - COALESCE(b, 7)", "");
    }

    private static Query selected(Query rows, String a, String clauses) {
        return rows.as("SELECT %s, %s AS a, d FROM %s%s".formatted(listed(rows.labels), a, rows.sql, clauses));
    }

    private static Map<String, Object> with(Map<String, Object> row, String column, Object value) {
        Map<String, Object> changed = new HashMap<>(row);
        changed.compute(column, (_, _) -> value);
        return changed;
    }

    private static List<String> plus(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private String pick(Collection<String> choices) {
        return List.copyOf(choices).get(random.nextInt(choices.size()));
    }
}
