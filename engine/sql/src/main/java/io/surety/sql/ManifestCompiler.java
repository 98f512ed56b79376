package io.surety.sql;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.AlertDefinition;
import io.surety.query.manifest.CatalogSize;
import io.surety.query.manifest.Contract;
import io.surety.query.manifest.Durations;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.Replanner;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Schedule;
import io.surety.sql.bind.AlertBinder;
import io.surety.sql.bind.BoundQuery;
import io.surety.sql.bind.Catalog;
import io.surety.sql.bind.Refusal;
import io.surety.sql.lower.PlannedQuery;
import io.surety.sql.manifest.AlertFields;
import io.surety.sql.manifest.ContractFields;
import io.surety.sql.manifest.Entry;
import io.surety.sql.manifest.InputContracts;
import io.surety.sql.manifest.StreamFields;
import io.surety.sql.manifest.WebhookFields;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Reads, checks and plans manifests. Thread-safe; slow when cold, so keep it off the node's loops. */
public final class ManifestCompiler {
    private static final int MAX_SQL_CHARS = 1 << 16;

    /** An inner task is shared, so it has nothing of its readers' contracts. Their priority and retention flow to it. */
    private static final Contract INNER =
            new Contract(0, Duration.ofDays(366).toMillis(), null, Integer.MIN_VALUE, true);

    private final Manifest current;
    private final Map<String, StreamDefinition> readable = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Entry root;
    private final Map<String, TaskDefinition> planned = new HashMap<>();

    /** The tasks that are being planned, each of which reads the next. */
    private final SequencedSet<String> planning = new LinkedHashSet<>();

    private long plannedBytes;

    private ManifestCompiler(Manifest current, Entry root) {
        this.root = root;
        this.current = current;
        current.streams().forEach(stream -> readable.put(stream.name(), stream));
    }

    /**
     * Compiles YAML or JSON, whose tasks may also read the streams of {@code current}. Returns what the text declares.
     *
     * @throws SuretyException naming the place and the cause
     */
    public static Manifest compile(String text, Manifest current) {
        return new ManifestCompiler(current, Entry.parse(text).withFields("streams", "tables", "tasks", "webhooks"))
                .compile();
    }

    /** Compiles a one-off query as a task with steps of its own, an inner task's contract, and results that stay until it ends. */
    public static TaskDefinition compileQuery(String sql, Manifest current, long id) {
        try {
            if (sql.length() > MAX_SQL_CHARS) {
                throw new Refusal("a query may have " + MAX_SQL_CHARS + " characters");
            }
            String name = Upstream.nameOfQuery(id);
            ManifestCompiler compiler = new ManifestCompiler(current, Entry.parse("{}"));
            PlannedQuery query = compiler.requireRoom(compiler.plan(sql, null, "_of_" + name));
            return new TaskDefinition(
                    name, sql, INNER, INNER.ceilingMs(), query.stream(), query.plan(), query.upstream());
        } catch (Refusal refusal) {
            throw new SuretyException(ErrorCode.UNSUPPORTED_QUERY, "sql, " + refusal.getMessage());
        }
    }

    /** A {@link Replanner}. A stored task stays on its stream, so this shuffles nothing. */
    public static Replanner.Replanned replan(String sql, StreamDefinition stream) {
        try {
            Names names =
                    new ManifestCompiler(new Manifest(List.of(stream), List.of()), Entry.parse("{}")).new Names("");
            return new Replanner.Replanned(
                    PlannedQuery.inPlace(BoundQuery.of(sql, names), stream).plan(), false);
        } catch (Refusal refusal) {
            return new Replanner.Replanned(null, refusal.isOfUnknownColumn());
        }
    }

    /** A {@link Replanner}. Its steps are its own, since those that run may be wrong, or lack history. */
    static @Nullable TaskDefinition planAgain(TaskDefinition stored, Manifest current) {
        Entry root = Entry.parse(render(new Manifest(List.of(), List.of(stored))));
        ManifestCompiler compiler = new ManifestCompiler(current, root);
        compiler.planning.add(stored.name());
        AlertDefinition alert = stored.alert();
        AlertBinder alerts = alert == null
                ? null
                : new AlertBinder(
                        root.get("tasks").get(stored.name()),
                        stored.revision(),
                        alert,
                        compiler.alertPlanOf(stored.name()));
        try {
            PlannedQuery query = compiler.requireRoom(
                    compiler.plan(stored.sql(), alerts, "_again_of_" + stored.name() + "_" + stored.revision()));
            return new TaskDefinition(
                    stored.name(),
                    stored.sql(),
                    stored.contract(),
                    stored.retainMs(),
                    query.stream(),
                    query.plan(),
                    query.upstream(),
                    null,
                    stored.revision(),
                    alert);
        } catch (Refusal | SuretyException refused) {
            return null;
        }
    }

    /** The manifest as JSON that {@link #compile} reads back unchanged. */
    public static String render(Manifest manifest) {
        ObjectNode root = Json.MAPPER.createObjectNode();
        ObjectNode streams = root.putObject("streams");
        for (StreamDefinition stream : manifest.streams()) {
            ObjectNode section = stream.schema().ofTable() ? root.withObjectProperty("tables") : streams;
            StreamFields.write(stream, section.putObject(stream.name()));
        }
        ObjectNode tasks = root.putObject("tasks");
        for (TaskDefinition task : manifest.tasks()) {
            ObjectNode out = tasks.putObject(task.name()).put("sql", task.sql());
            ContractFields.write(task.contract(), out.putObject("contract"));
            out.put("retain", Durations.format(task.retainMs()));
            if (task.alert() != null) {
                AlertFields.write(task.alert(), out.putObject("alert"));
            }
            if (task.revision() > 1) {
                out.put("revision", task.revision());
            }
        }
        manifest.webhooks()
                .forEach(webhook -> WebhookFields.write(
                        webhook, root.withObjectProperty("webhooks").putObject(webhook.name())));
        return root.toPrettyString();
    }

    /** The plan as lines of text for people. */
    public static List<String> explain(TaskDefinition task, StreamSchema schema) {
        return PlanPrinter.print(task.plan(), schema);
    }

    private Manifest compile() {
        CatalogSize.requireCounts(
                root.get("streams").entries().size()
                        + root.get("tables").entries().size(),
                root.get("tasks").entries().size());
        List<StreamDefinition> streams = new ArrayList<>();
        root.get("streams").entries().forEach(entry -> streams.add(declare(entry, StreamSchema.Kind.STREAM)));
        for (Entry entry : root.get("tables").entries()) {
            if (root.get("streams").get(entry.name()).isPresent()) {
                throw entry.error("streams and tables share their names, and a stream has this one");
            }
            streams.add(declare(entry, StreamSchema.Kind.TABLE));
        }
        List<TaskDefinition> tasks =
                root.get("tasks").entries().stream().map(this::planOnce).toList();
        List<String> taskNames = new Names("").taskNames();
        Manifest declared = new Manifest(
                List.copyOf(streams),
                tasks,
                root.get("webhooks").entries().stream()
                        .map(entry -> WebhookFields.read(entry, taskNames))
                        .toList());
        // A change to a stream or a task must also suit the running tasks that this manifest does not mention.
        Manifest all = current.with(declared);
        all.tasks().stream()
                .filter(task -> planned.containsKey(task.name()) || keepsItsSchema(task.stream()))
                .forEach(task -> checkContract(task, all));
        return declared;
    }

    private StreamDefinition declare(Entry entry, StreamSchema.Kind kind) {
        StreamDefinition stream = StreamFields.read(entry, kind);
        StreamDefinition replaced = readable.put(stream.name(), stream);
        if (replaced != null && !replaced.name().equals(stream.name())) {
            throw entry.error("SQL ignores case, so this name is taken by stream " + replaced.name());
        }
        if (replaced == null) {
            requireNoTaskIsReadAs(entry);
        }
        return stream;
    }

    /** The reader would keep its plan, so the manifest in force would no longer say what runs. */
    private void requireNoTaskIsReadAs(Entry stream) {
        for (TaskDefinition reader : current.tasks()) {
            for (String read : reader.tasksRead()) {
                if (read.equalsIgnoreCase(stream.name())) {
                    throw stream.error(
                            "task " + reader.name() + " reads task " + read + " by this name; choose another");
                }
            }
        }
    }

    private TaskDefinition planOnce(Entry entry) {
        TaskDefinition task = planned.get(entry.name());
        if (task == null) {
            planning.add(entry.name());
            task = task(entry);
            planned.put(planning.removeLast(), task);
        }
        return task;
    }

    private TaskDefinition task(Entry entry) {
        String name = entry.withFields("sql", "contract", "retain", "from", "revision", "alert")
                .checkedName();
        String sql = entry.get("sql").text();
        if (sql.length() > MAX_SQL_CHARS) {
            throw entry.get("sql").error("a query may have " + MAX_SQL_CHARS + " characters");
        }
        Contract contract = ContractFields.read(entry.get("contract"));
        long retainMs = ContractFields.retainMs(entry.get("retain"));
        int revision = ContractFields.revision(entry.get("revision"));
        AlertDefinition alert = AlertFields.read(entry, contract);
        boolean runs =
                current.tasks().stream().anyMatch(running -> running.name().equals(name));
        Long asked = ContractFields.from(entry.get("from"));
        Long from = runs ? null : asked;
        // A running task keeps its plan, even if this version of the planner would make another.
        for (TaskDefinition running : current.tasks()) {
            if (running.name().equals(name)
                    && running.sql().strip().equals(sql.strip())
                    && Objects.equals(running.alert(), alert)
                    && running.revision() >= revision
                    && keepsItsSchema(running.stream())) {
                return running.withTerms(contract, retainMs).withRevision(revision);
            }
        }
        try {
            // The steps that other tasks have began later than this one may, and must not wait for its past.
            String own = "_of_" + name + (revision == 1 ? "" : "_" + revision);
            AlertBinder alerts = alert == null ? null : new AlertBinder(entry, revision, alert, alertPlanOf(name));
            PlannedQuery query =
                    requireRoom(from == null ? planWithHistory(sql, alerts, own, runs) : plan(sql, alerts, own));
            if (from != null && !query.plan().schedule().isEnd(from)) {
                Schedule ends = query.plan().schedule();
                throw entry.get("from")
                        .error("must be a window_end of the query, such as " + ends.endThrough(from) + " or "
                                + ends.endAfter(from));
            }
            return new TaskDefinition(
                    name,
                    sql,
                    contract,
                    retainMs,
                    query.stream(),
                    query.plan(),
                    query.upstream(),
                    from,
                    revision,
                    alert);
        } catch (Refusal refusal) {
            throw new SuretyException(
                    ErrorCode.UNSUPPORTED_QUERY, entry.get("sql").path() + ", " + refusal.getMessage());
        }
    }

    static PlannedQuery plan(String sql, Manifest current) {
        return new ManifestCompiler(current, Entry.parse("{}")).plan(sql, null, "");
    }

    private @Nullable QueryPlan alertPlanOf(String name) {
        return current.tasks().stream()
                .filter(running -> running.name().equals(name) && running.alert() != null)
                .map(TaskDefinition::plan)
                .findFirst()
                .orElse(null);
    }

    private PlannedQuery planWithHistory(String sql, @Nullable AlertBinder alert, String ownSuffix, boolean revises) {
        PlannedQuery sharing = plan(sql, alert, "");
        SharedHistory history = new SharedHistory(current, sharing, this::stream);
        if (!history.exists()) {
            return sharing;
        }
        PlannedQuery apart = plan(sql, alert, ownSuffix);
        return history.isLostUnless(apart, revises) ? apart : sharing;
    }

    /** @param suffix goes in the names of its steps. Tasks share the steps that have one name. */
    private PlannedQuery plan(String sql, @Nullable AlertBinder alert, String suffix) {
        Names names = new Names(suffix);
        BoundQuery bound = BoundQuery.of(sql, names);
        return names.inner.planReader(alert == null ? bound : alert.bind(bound, names));
    }

    static TaskDefinition innerTaskOf(PlannedQuery query) {
        return innerTaskOf(query, "");
    }

    static TaskDefinition innerTaskOf(PlannedQuery query, String suffix) {
        return new TaskDefinition(
                Upstream.nameOf("part" + suffix, query),
                "",
                INNER,
                1_000,
                query.stream(),
                query.plan(),
                query.upstream());
    }

    /** Measures each plan as it is made, so that too many large ones are never held or sent. */
    private PlannedQuery requireRoom(PlannedQuery plan) {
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

    private void checkContract(TaskDefinition task, Manifest all) {
        Entry contract = root.get("tasks").get(task.name()).get("contract");
        if (!Upstream.isInner(task.stream())) {
            ContractFields.checkCanBeMet(task, stream(task.stream()), contract.get("ceiling"));
            return;
        }
        try {
            InputContracts.check(task, all, contract);
        } catch (SuretyException broken) {
            boolean runs =
                    current.tasks().stream().anyMatch(running -> running.name().equals(task.name()));
            throw runs
                    ? new SuretyException(
                            ErrorCode.CONFLICT, "this change would break a running task: " + broken.detail())
                    : broken;
        }
    }

    private boolean keepsItsSchema(String name) {
        return Upstream.isInner(name)
                || current.streams().stream()
                        .anyMatch(before -> before.name().equals(name)
                                && before.schema().canBecome(stream(name).schema()));
    }

    private StreamDefinition stream(String name) {
        return Objects.requireNonNull(readable.get(name));
    }

    /** The running streams and tasks, and those of the manifest. */
    private final class Names implements Catalog {
        private final InnerTasks inner;
        private final String suffix;

        Names(String suffix) {
            this.suffix = suffix;
            this.inner = new InnerTasks(suffix);
        }

        @Override
        public List<StreamDefinition> streams() {
            return readable.values().stream()
                    .filter(stream -> !Upstream.isInner(stream.name()))
                    .toList();
        }

        @Override
        public List<String> taskNames() {
            return Stream.concat(
                            current.tasks().stream().map(TaskDefinition::name),
                            root.get("tasks").entries().stream().map(Entry::name))
                    .filter(name -> !Upstream.isInner(name))
                    .distinct()
                    .toList();
        }

        @Override
        public TaskDefinition task(String name) {
            if (planning.contains(name)) {
                throw new Refusal("tasks cannot read each other in a cycle: "
                        + planning.stream()
                                .dropWhile(earlier -> !earlier.equals(name))
                                .collect(Collectors.joining(" reads "))
                        + " reads " + name);
            }
            Entry declared = root.get("tasks").get(name);
            return root.get("tasks").node().has(name)
                    ? planOnce(declared)
                    : current.tasks().stream()
                            .filter(task -> task.name().equals(name))
                            .findFirst()
                            .orElseThrow();
        }

        @Override
        public TaskDefinition innerTask(BoundQuery part) {
            return inner.add(part, requireRoom(PlannedQuery.of(part, suffix)));
        }

        @Override
        public void noteUnlikeKey() {}
    }
}
