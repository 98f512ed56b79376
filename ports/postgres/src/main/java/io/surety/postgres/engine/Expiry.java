package io.surety.postgres.engine;

import io.surety.postgres.link.SqlTable;
import io.surety.postgres.wire.SqlState;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Settles what a query reads, and refuses it if expired results could change its answer. Once a task has lost results,
 * each scan of it needs a start: a filter that no expired second passes. Without one, only {@link PlainForms} are answered.
 * A stream always needs one.
 */
record Expiry(Sandbox sandbox, Catalog catalog) {
    private static final Pattern COMMON_QUERY =
            Pattern.compile("\\bas ?(?:materialized ?)?(?=\\([( ]*+(?:select|with|values|from|table)\\b)");

    /** It would make each ORDER BY look as if it had a LIMIT. */
    private static final Pattern ROW_LIMIT = Pattern.compile("(?i) limit " + (Database.MAX_ROWS + 1) + "\\z");

    /** Runs a client's query, which must be in a transaction. {@code use} returns how many rows it gave. */
    int answer(String sql, Reading reads, Map<String, String> settings, Sandbox.Use<Integer> use) throws SQLException {
        boolean allRetained = Catalog.RETAINED.equals(settings.get("database"));
        Query query = new Query(sql, reads, allRetained);
        if (query.streamWithoutStart().isPresent()
                || (query.loss.isPresent()
                        && PlainForms.objection(query.plan, catalog).isPresent())) {
            String settled = new Subqueries(sandbox, catalog, part -> new Query(part, reads, allRetained)).runIn(sql);
            query = settled.equals(sql) ? query : new Query(settled, reads, allRetained);
        }
        if (query.loss.isPresent()) {
            query.refuseFor(PlainForms.objection(query.plan, catalog));
        }
        int rows = query.run(use);
        if (rows == 0 && query.loss.isPresent() && PlainForms.skipsRows(query.plan)) {
            query.refuseFor(Optional.of("an OFFSET past the last row"));
        }
        return rows;
    }

    /** What one scan lets through to the rest of its query. */
    private record Scanned(SqlTable table, boolean retained, List<Box> boxes) {
        boolean hasStart() {
            return boxes.stream().allMatch(Box::hasStart);
        }
    }

    /** A query, planned. */
    final class Query {
        final Operator plan;
        /** What a task has lost, if a scan of it needs a start and has none. */
        final Optional<String> loss;

        private final String sql;
        private final Reading reads;
        private final List<SqlTable> open;
        private final List<Scanned> scans;
        /** Those of the plan that runs too. */
        private final List<Scanned> allScans;

        Query(String sql, Reading reads, boolean allRetained) throws SQLException {
            this.sql = sql;
            this.reads = reads;
            SqlText text = SqlText.of(ROW_LIMIT.matcher(sql).replaceFirst(""));
            // DuckDB makes an aggregate of a filter on row_number. With rank, the same filters reach the scans.
            String ranked = text.code().replaceAll("\\brow_number ?\\( ?\\)", "rank()");
            // A common table that is used twice runs once, which hides the range that each use asks for.
            String inlined = COMMON_QUERY.matcher(ranked).replaceAll("as not materialized ");
            plan = planOf(text.spell(inlined));
            scans = scansOf(plan);
            allScans = inlined.equals(ranked)
                    ? scans
                    : Stream.concat(scans.stream(), scansOf(planOf(text.spell(ranked))).stream())
                            .toList();
            open = scans.stream()
                    .filter(scan -> !allRetained && !scan.retained && !scan.hasStart())
                    .map(Scanned::table)
                    .distinct()
                    .toList();
            loss = lossNow();
        }

        private Optional<String> lossNow() {
            return open.stream()
                    .filter(table -> table.kind() == SqlTable.Kind.TASK)
                    .flatMap(task -> reads.loss(task).stream())
                    .findFirst();
        }

        private Optional<SqlTable> streamWithoutStart() {
            return open.stream()
                    .filter(table -> table.kind() == SqlTable.Kind.STREAM)
                    .findFirst();
        }

        private Operator planOf(String spelled) throws SQLException {
            return new Operator(sandbox.plans(spelled, true).path(0));
        }

        private List<Scanned> scansOf(Operator root) throws SQLException {
            List<Scanned> found = new ArrayList<>();
            for (Operator scan : root.steps().filter(Operator::isScan).toList()) {
                SqlTable table = catalog.table(scan.task()).orElseThrow();
                found.add(
                        new Scanned(table, scan.isRetained(), PlanFilters.of(scan, new Rising(sandbox, reads, table))));
            }
            return found;
        }

        <T> T run(Sandbox.Use<T> use) throws SQLException {
            streamWithoutStart().ifPresent(stream -> {
                throw SqlState.GONE.because("a query of the stream " + stream.name() + " needs a start: add "
                        + stream.columns().get(stream.time()).name()
                        + " >= now() - interval '1 minute', or another time,"
                        + " where it is read");
            });
            byTask(scans).forEach(reads::requireEnds);
            byTask(allScans).forEach(reads::want);
            byTask(scans).forEach(reads::requireStarts);
            T answer = sandbox.prepared(sql, use);
            // A scan that began at whatever was oldest may have begun later than was judged.
            byTask(scans).forEach((task, boxes) -> {
                if (reads.beganAtOldest(task)) {
                    reads.requireStarts(task, boxes);
                }
            });
            if (loss.isEmpty()
                    && lossNow().isPresent()
                    && PlainForms.objection(plan, catalog).isPresent()) {
                throw SqlState.GONE.because("a task's first results expired while the query ran: ask again");
            }
            return answer;
        }

        private static Map<SqlTable, List<Box>> byTask(List<Scanned> some) {
            return some.stream()
                    .collect(Collectors.groupingBy(
                            Scanned::table, Collectors.flatMapping(scan -> scan.boxes.stream(), Collectors.toList())));
        }

        private void refuseFor(Optional<String> objection) {
            if (objection.isPresent()) {
                throw SqlState.GONE.because(
                        loss.orElseThrow() + ", so " + objection.get() + " needs a start:"
                                + " add window_end >= '...' where the task is read, or read retained.TASK for only what is there");
            }
        }
    }
}
