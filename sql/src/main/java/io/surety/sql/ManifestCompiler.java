package io.surety.sql;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.CatalogSize;
import io.surety.query.manifest.Contract;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.Replanner;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.QueryPlan;
import io.surety.sql.bind.BoundQuery;
import io.surety.sql.bind.Refusal;
import io.surety.sql.lower.Planner;
import io.surety.sql.manifest.ContractFields;
import io.surety.sql.manifest.Durations;
import io.surety.sql.manifest.Entry;
import io.surety.sql.manifest.StreamFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import tools.jackson.databind.node.ObjectNode;

/** Reads, checks and plans manifests. Thread-safe; slow when cold, so keep it off the node's loops. */
public final class ManifestCompiler {
    private static final int MAX_SQL_CHARS = 1 << 16;

    private final Manifest current;
    private final Map<String, StreamDefinition> readable = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private long plannedBytes;

    private ManifestCompiler(Manifest current) {
        this.current = current;
        current.streams().forEach(stream -> readable.put(stream.name(), stream));
    }

    /**
     * Compiles YAML or JSON, whose tasks may also read the streams of {@code current}. Returns what the text declares.
     *
     * @throws SuretyException naming the place and the cause
     */
    public static Manifest compile(String text, Manifest current) {
        return new ManifestCompiler(current).compile(Entry.parse(text).withFields("streams", "tasks"));
    }

    /** A {@link Replanner}. */
    public static Replanner.Replanned replan(String sql, StreamDefinition stream) {
        try {
            return new Replanner.Replanned(Planner.plan(BoundQuery.of(sql, List.of(stream))), false);
        } catch (Refusal refusal) {
            return new Replanner.Replanned(null, refusal.isOfUnknownColumn());
        }
    }

    /** The manifest as JSON that {@link #compile} reads back unchanged. */
    public static String render(Manifest manifest) {
        ObjectNode root = Json.MAPPER.createObjectNode();
        ObjectNode streams = root.putObject("streams");
        manifest.streams().forEach(stream -> StreamFields.write(stream, streams.putObject(stream.name())));
        ObjectNode tasks = root.putObject("tasks");
        for (TaskDefinition task : manifest.tasks()) {
            ObjectNode out = tasks.putObject(task.name()).put("sql", task.sql());
            ContractFields.write(task.contract(), out.putObject("contract"));
            out.put("retain", Durations.format(task.retainMs()));
        }
        return root.toPrettyString();
    }

    /** The plan as lines of text for people. */
    public static List<String> explain(TaskDefinition task, StreamSchema schema) {
        return PlanPrinter.print(task.plan(), schema);
    }

    private Manifest compile(Entry root) {
        CatalogSize.requireCounts(
                root.get("streams").entries().size(),
                root.get("tasks").entries().size());
        List<StreamDefinition> streams = new ArrayList<>();
        for (Entry entry : root.get("streams").entries()) {
            StreamDefinition stream = StreamFields.read(entry);
            StreamDefinition replaced = readable.put(stream.name(), stream);
            if (replaced != null && !replaced.name().equals(stream.name())) {
                throw entry.error("SQL ignores case, so this name is taken by stream " + replaced.name());
            }
            streams.add(stream);
        }
        List<TaskDefinition> tasks =
                root.get("tasks").entries().stream().map(this::task).toList();
        tasks.forEach(task -> checkContract(task, root));
        // A stream's new max_rate and lateness must also suit the running tasks that this manifest does not mention.
        current.tasks().stream()
                .filter(task -> !root.get("tasks").get(task.name()).isPresent() && keepsItsSchema(task.stream()))
                .forEach(task -> checkContract(task, root));
        return new Manifest(List.copyOf(streams), tasks);
    }

    private TaskDefinition task(Entry entry) {
        String name = entry.withFields("sql", "contract", "retain").checkedName();
        String sql = entry.get("sql").text();
        if (sql.length() > MAX_SQL_CHARS) {
            throw entry.get("sql").error("a query may have " + MAX_SQL_CHARS + " characters");
        }
        Contract contract = ContractFields.read(entry.get("contract"));
        long retainMs = ContractFields.retainMs(entry.get("retain"));
        // A running task keeps its plan, even if this version of the planner would make another.
        for (TaskDefinition running : current.tasks()) {
            if (running.name().equals(name)
                    && running.sql().strip().equals(sql.strip())
                    && keepsItsSchema(running.stream())) {
                return new TaskDefinition(name, running.sql(), contract, retainMs, running.stream(), running.plan());
            }
        }
        try {
            BoundQuery query = BoundQuery.of(sql, List.copyOf(readable.values()));
            return new TaskDefinition(
                    name, sql, contract, retainMs, query.stream().name(), requireRoom(Planner.plan(query)));
        } catch (Refusal refusal) {
            throw new SuretyException(
                    ErrorCode.UNSUPPORTED_QUERY, entry.get("sql").path() + ", " + refusal.getMessage());
        }
    }

    /** Measures each plan as it is made, so that too many large ones are never held or sent. */
    private QueryPlan requireRoom(QueryPlan plan) {
        long bytes = CatalogSize.bytesOf(plan, CatalogSize.MAX_PLAN_BYTES);
        if (bytes > CatalogSize.MAX_PLAN_BYTES) {
            throw new Refusal("a query's plan may take " + (CatalogSize.MAX_PLAN_BYTES >> 20)
                    + " MiB, about 10,000 terms with names replaced by their definitions");
        }
        plannedBytes += bytes;
        if (plannedBytes > CatalogSize.MAX_BYTES) {
            throw CatalogSize.tooManyBytes();
        }
        return plan;
    }

    private void checkContract(TaskDefinition task, Entry root) {
        Entry ceiling = root.get("tasks").get(task.name()).get("contract").get("ceiling");
        ContractFields.checkCanBeMet(task, stream(task.stream()), ceiling);
    }

    private boolean keepsItsSchema(String name) {
        return current.streams().stream()
                .anyMatch(before -> before.name().equals(name)
                        && before.schema().hasShapeOf(stream(name).schema()));
    }

    private StreamDefinition stream(String name) {
        return Objects.requireNonNull(readable.get(name));
    }
}
