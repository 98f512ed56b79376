package io.surety.postgres.engine;

import io.surety.postgres.link.TaskTable;
import io.surety.postgres.wire.SqlFailure;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Settles what a query reads, and refuses one that needs results which have expired. */
final class Expiry {
    private static final Pattern COMMON_QUERY =
            Pattern.compile("\\bas ?(?:materialized ?)?(?=\\([( ]*+(?:select|with|values|from|table)\\b)");
    private final Sandbox sandbox;
    private final Catalog catalog;
    private final Picks picks = new Picks();
    private final Frames frames = new Frames();
    private final Compared compared = new Compared();
    private final Kept kept = new Kept();

    Expiry(Sandbox sandbox, Catalog catalog) throws SQLException {
        this.sandbox = sandbox;
        this.catalog = catalog;
        picks.register(sandbox.connection());
        frames.register(sandbox.connection());
        compared.register(sandbox.connection());
        kept.register(sandbox.connection());
    }

    int answer(String query, Reading reads, Map<String, String> settings, Sandbox.Use<Integer> use)
            throws SQLException {
        String sql = query;
        List<JsonNode> plans = plansOf(SqlText.of(sql));
        Map<String, List<Box>> wanted = wanted(plans, reads, Evidence.NONE);
        wanted.forEach((task, boxes) -> reads.want(table(task), boxes));
        boolean inDoubt = doubt(wanted, reads).isPresent();
        if (inDoubt) {
            String marked = compared.markedIn(sql, sandbox);
            String numbered = Frames.numberedIn(marked, sandbox);
            plans = numbered.equals(sql) ? plans : plansOf(SqlText.of(numbered));
            plans.forEach(Compared::unwrapIn);
            List<Operator> steps = plans.stream()
                    .flatMap(plan -> new Operator(plan, null, tasks(reads), Evidence.NONE).steps())
                    .toList();
            kept.expect(steps.stream().flatMap(Latest::of).toList());
            sql = picks.notedIn(frames.notedIn(marked, steps, sandbox), Ranks.lastKeptIn(plans), sandbox);
        }
        int rows = sandbox.prepared(sql, use);
        if (inDoubt) {
            doubt(wanted(plans, reads, new Trials(sandbox, picks, frames, compared, kept, reads)), reads)
                    .ifPresent(refusal -> {
                        throw refusal;
                    });
        }
        return rows;
    }

    /** Plans that read the same rows as the query, and show what it asks of them. */
    private List<JsonNode> plansOf(SqlText query) throws SQLException {
        // DuckDB makes an aggregate of a filter on row_number, where Ranks cannot find it.
        String ranked = query.code().replaceAll("\\brow_number ?\\( ?\\)", "rank()");
        List<JsonNode> plans =
                new ArrayList<>(sandbox.plans(query.spell(ranked), true).values());
        // A common table that is used twice runs once, which hides the range that each use asks for.
        String inlined = COMMON_QUERY.matcher(ranked).replaceAll("as not materialized ");
        if (!inlined.equals(ranked)) {
            plans.addAll(sandbox.plans(query.spell(inlined), true).values());
        }
        return plans;
    }

    private TaskTable table(String task) {
        return catalog.table(task).orElseThrow();
    }

    private Map<String, List<Box>> wanted(List<JsonNode> plans, Reading reads, Evidence evidence) {
        return PlanFilters.wanted(plans, tasks(reads), evidence);
    }

    private Operator.Tasks tasks(Reading reads) {
        return new Operator.Tasks(
                task -> reads.newestWithRows(table(task)),
                reads::oldestRead,
                task -> table(task).key());
    }

    private Optional<SqlFailure> doubt(Map<String, List<Box>> wanted, Reading reads) {
        return wanted.entrySet().stream()
                .flatMap(task -> reads.doubt(table(task.getKey()), task.getValue()).stream())
                .findFirst();
    }
}
